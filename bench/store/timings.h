// Named times, and a table of them.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/time.h"

namespace tessera {

class Timings {
 public:
  // `body` returns whether its result was right.
  template <class Body>
  void time(const std::string& name, const Body& body) {
    const Instant start = monotonic_now();
    const bool right = body();
    milliseconds_[name].push_back(1000 * to_seconds(monotonic_now() - start));
    if (!right) throw std::runtime_error(name + " gave a wrong result");
  }

  void add(Timings& other) { milliseconds_.merge(other.milliseconds_); }

  void print() {
    fmt::print("{:<46}{:>6}{:>10}{:>10}{:>10}\n", "ms", "runs", "best", "median", "worst");
    for (auto& [name, values] : milliseconds_) {
      std::ranges::sort(values);
      fmt::print("{:<46}{:>6}{:>10.2f}{:>10.2f}{:>10.2f}\n", name, values.size(), values.front(),
                 values[values.size() / 2], values.back());
    }
  }

 private:
  std::map<std::string, std::vector<double>> milliseconds_;
};

}  // namespace tessera
