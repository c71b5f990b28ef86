// All seeded chance in the simulator and the lab. The draws are the same with every compiler and
// standard library, which <random>'s distributions are not, so separate hosts draw the same plan.
// Compilers evaluate a call's arguments in different orders, so no two arguments may both draw.
#pragma once

#include <cmath>
#include <random>

#include "base/bytes.h"
#include "base/time.h"

namespace tessera::model {

// A plain number has both ends equal.
struct Range {
  double low = 0;
  double high = 0;
};

// An event of fixed probability, decided by a uniformly drawn word.
class Chance {
 public:
  explicit Chance(double probability) : limit_(static_cast<uint64_t>(probability * 0x1p53)) {}

  bool possible() const { return limit_ > 0; }
  bool happens(uint64_t word) const { return word >> 11 < limit_; }

 private:
  uint64_t limit_;
};

template <class Engine>
class BasicDice {
 public:
  template <class... Seeds>
  explicit BasicDice(uint64_t seed, Seeds... more) : engine_(seed, more...) {}

  uint64_t roll() { return engine_(); }
  template <std::integral Count>
  Count below(Count limit) {
    return static_cast<Count>(roll() % static_cast<uint64_t>(limit));
  }
  bool chance(double probability) { return Chance(probability).happens(roll()); }
  // In [0, 1).
  double unit() { return static_cast<double>(roll() >> 11) * 0x1p-53; }
  double within(Range range) { return range.low + unit() * (range.high - range.low); }
  double exponential() { return -std::log1p(-unit()); }

  // Both ends are included.
  uint64_t between(uint64_t least, uint64_t most) { return least + below(most - least + 1); }
  Duration between(Duration least, Duration most) {
    return least + Duration(below((most - least).count() + 1));
  }

  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  template <class List>
  auto one_of(const List& choices) {
    return choices[below(choices.size())];
  }
  void shuffle(std::vector<uint32_t>& list) {
    for (size_t left = list.size(); left > 1; --left) std::swap(list[left - 1], list[below(left)]);
  }

  void fill(ByteSpan bytes) {
    for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(roll());
  }
  std::array<uint8_t, 32> seed() {
    std::array<uint8_t, 32> bytes{};
    fill(bytes);
    return bytes;
  }

 private:
  Engine engine_;
};

// Recorded seeds depend on this engine and on how it is seeded.
struct Twister : std::mt19937_64 {
  explicit Twister(uint64_t word) : std::mt19937_64(word) {}
  // Each purpose, and each index of it, has a stream of its own.
  template <class Purpose>
  // NOLINTNEXTLINE(bugprone-random-generator-seed): it is seeded below.
  Twister(uint64_t word, Purpose purpose, uint32_t index = 0) {
    std::seed_seq words{static_cast<uint32_t>(word), static_cast<uint32_t>(word >> 32),
                        static_cast<uint32_t>(purpose), index};
    seed(words);
  }
};

constexpr uint64_t scramble(uint64_t word) {
  word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
  word = (word ^ word >> 27) * 0x94d049bb133111eb;
  return word ^ word >> 31;
}

class SplitMix {
 public:
  // Different streams of one seed are independent.
  SplitMix(uint64_t seed, uint64_t stream) : state_(scramble(scramble(seed) + stream)) {}

  uint64_t operator()() { return scramble(state_ += 0x9e3779b97f4a7c15); }

 private:
  uint64_t state_;
};

using Dice = BasicDice<Twister>;
// 8 bytes of state for 2,500, so that every link of a swarm can have its own.
using SmallDice = BasicDice<SplitMix>;

}  // namespace tessera::model
