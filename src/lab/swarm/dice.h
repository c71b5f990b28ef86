// Cheap seeded chance (SplitMix64): 8 bytes of state, so that every link can have its own.
#pragma once

#include <cstdint>

namespace tessera::swarm {

constexpr uint64_t scramble(uint64_t word) {
  word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
  word = (word ^ word >> 27) * 0x94d049bb133111eb;
  return word ^ word >> 31;
}

// An event of fixed probability, decided by a uniformly drawn word.
class Chance {
 public:
  explicit Chance(double probability) : limit_(static_cast<uint64_t>(probability * 0x1p53)) {}

  bool possible() const { return limit_ > 0; }
  bool happens(uint64_t word) const { return word >> 11 < limit_; }

 private:
  uint64_t limit_;
};

class Dice {
 public:
  // Different streams of one seed are independent.
  Dice(uint64_t seed, uint64_t stream) : state_(scramble(scramble(seed) + stream)) {}

  uint64_t roll() { return scramble(state_ += 0x9e3779b97f4a7c15); }
  uint64_t below(uint64_t limit) { return roll() % limit; }

 private:
  uint64_t state_;
};

}  // namespace tessera::swarm
