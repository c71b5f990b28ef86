// Sets of moments. The rules about who was live and reachable are set algebra over these.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <optional>
#include <vector>

#include "base/time.h"

namespace tessera::scenario {

// Beyond any run, yet safe to add to.
inline constexpr Duration kForever = 24h * 365;

// From `begin` up to but not including `end`.
struct Span {
  Duration begin{};
  Duration end = kForever;

  Duration length() const { return end - begin; }
  bool contains(Duration moment) const { return begin <= moment && moment < end; }
  auto operator<=>(const Span&) const = default;
};
inline constexpr Span kAlways{-kForever, kForever};

// Iterates over its longest unbroken spans, in order.
class Spans {
 public:
  Spans() = default;
  Spans(Span span) {  // Implicit: a span is a set of moments.
    if (span.begin < span.end) spans_.push_back(span);
  }

  Spans& operator|=(const Spans& other);
  friend Spans operator|(Spans a, const Spans& b) { return a |= b; }
  friend Spans operator&(const Spans& a, const Spans& b);
  Spans operator~() const;
  bool operator==(const Spans&) const = default;
  auto operator<=>(const Spans& other) const {
    return std::lexicographical_compare_three_way(begin(), end(), other.begin(), other.end());
  }

  // Each span begins `delay` later, and vanishes if it is no longer than that.
  Spans settled(Duration delay) const;
  // The unbroken span that holds the moment.
  std::optional<Span> around(Duration moment) const;
  bool contains(Duration moment) const { return around(moment).has_value(); }
  bool covers(Span span) const;
  bool includes(const Spans& other) const {
    return std::ranges::all_of(other, [&](const Span& span) { return covers(span); });
  }

  bool empty() const { return spans_.empty(); }
  const Span* begin() const { return spans_.data(); }
  const Span* end() const { return begin() + spans_.size(); }

 private:
  // Most are one span, and a large run has tens of millions of them.
  boost::container::small_vector<Span, 1> spans_;
};

// The moments that are in `count` or more of the sets.
Spans at_least(size_t count, const std::vector<Spans>& sets);

}  // namespace tessera::scenario
