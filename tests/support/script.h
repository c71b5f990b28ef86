// What model-based tests share. A model reads its choices from a script, and throws at the first
// rule that is broken. Unit tests draw scripts from seeds, and fuzzers evolve them.
#pragma once

#include <algorithm>
#include <map>
#include <random>
#include <stdexcept>
#include <string>
#include <utility>

#include "base/bytes.h"

namespace tessera {

// Past its end every choice is 0, which models make the harmless one.
class Script {
 public:
  explicit Script(ByteView bytes) : rest_(bytes) {}

  bool over() const { return rest_.empty(); }
  // `count` is at most 256.
  uint32_t below(size_t count) {
    if (over()) return 0;
    return std::exchange(rest_, rest_.subspan(1)).front() % count;
  }
  bool one_in(size_t count) { return below(count) == count - 1; }
  template <class Value>
  Value pick(std::initializer_list<Value> values) {
    return values.begin()[below(values.size())];
  }

 private:
  ByteView rest_;
};

inline void require(bool holds, const char* rule) {
  if (!holds) throw std::logic_error(rule);
}

// How often a model has met each case, so that a test can tell that its scripts reach them.
using Tally = std::map<std::string_view, size_t>;

// Plays each seed's script on a new model, and adds up their tallies.
template <class Model>
Tally play_seeds(uint32_t seeds, size_t script_bytes) {
  Tally sum;
  for (uint32_t seed = 0; seed < seeds; ++seed) {
    std::mt19937 dice(seed);
    Bytes bytes(script_bytes);
    std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(dice()); });
    Model model{Script(bytes)};
    try {
      model.run();
    } catch (const std::logic_error& broken) {
      throw std::logic_error("seed " + std::to_string(seed) + " breaks the rule: " + broken.what());
    }
    for (const auto& [name, count] : model.tally) sum[name] += count;
  }
  return sum;
}

}  // namespace tessera
