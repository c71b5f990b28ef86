// What the rules find in a history.
#pragma once

#include <fmt/format.h>

#include <bitset>

#include "check/duties.h"

namespace tessera::check {

inline constexpr int kPromises = 8;
// In place of a promise's number: a program crashed, whatever came of it.
inline constexpr int kCrash = 0;
// Likewise: a client did not take a signed roster in time.
inline constexpr int kRoster = -1;
// Or a pool gave its second address away.
inline constexpr int kPrivacy = -2;

// One rule, broken once or more in the same way.
struct Violation {
  int promise = 0;
  std::string rule;
  Duration at{};        // Of the first case.
  std::string example;  // The first case.
  size_t count = 0;
  Duration late_by{};  // At worst. kForever unless every case met its deadline in the end.
  bool wrong = false;  // Something false was said or kept. Otherwise something true was late.

  std::string promise_name() const {
    if (promise == kRoster) return "roster";
    if (promise == kPrivacy) return "privacy";
    return promise == kCrash ? "crash" : fmt::format("P{}", promise);
  }
};

struct Findings {
  // Counts one case. `done` is when the duty was met, if it had the deadline `at`.
  template <class... Args>
  void missed(int promise, const std::string& rule, Duration at, Duration done,
              fmt::format_string<Args...> example, Args&&... args) {
    Violation& violation = find(promise, rule);
    violation.late_by = std::max(violation.late_by, done < kForever ? done - at : kForever);
    if (violation.count++ > 0 && violation.at <= at) return;
    violation.at = at;
    violation.example = fmt::format(example, std::forward<Args>(args)...);
  }
  template <class... Args>
  void broke(int promise, const std::string& rule, Duration at, fmt::format_string<Args...> example,
             Args&&... args) {
    missed(promise, rule, at, kForever, example, std::forward<Args>(args)...);
    mark_wrong(promise, rule);
  }
  void mark_wrong(int promise, const std::string& rule) { find(promise, rule).wrong = true; }

  void sort() { std::ranges::stable_sort(violations, {}, &Violation::at); }

  std::vector<Violation> violations;
  // By promise: the run held what it is about, such as a restart for P4.
  std::bitset<kPromises + 1> tested;
  // The longest waits from when a deadline started, which after a fault is not the first byte.
  Duration relay_wait{};
  Duration client_wait{};
  Duration stale_wait{};

 private:
  Violation& find(int promise, const std::string& rule);
};

// For the examples: "at 1.250 s" or "never"; and a deadline with when it was met.
std::string when(Duration moment);
std::string lateness(Span due, Duration done);
std::string client_name(const Conditions& conditions, uint32_t client);
// The first moment of `spans` from `moment` on.
Duration first_from(const Spans& spans, Duration moment);

}  // namespace tessera::check
