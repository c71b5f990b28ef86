// Draws that are the same with every compiler and standard library, which <random>'s
// distributions are not.
#pragma once

#include <initializer_list>
#include <random>

#include "base/bytes.h"
#include "base/time.h"

namespace tessera::sim {

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t next() { return engine_(); }
  uint64_t below(uint64_t limit) { return next() % limit; }
  bool chance(double probability) { return static_cast<double>(next()) < probability * 0x1p64; }

  // Both ends are included.
  uint64_t between(uint64_t least, uint64_t most) { return least + below(most - least + 1); }
  Duration between(Duration least, Duration most) {
    return least + Duration(below((most - least).count() + 1));
  }

  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  template <class T>
  const T& one_of(const std::vector<T>& choices) {
    return choices[below(choices.size())];
  }

  void fill(ByteSpan bytes) {
    for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(next());
  }
  std::array<uint8_t, 32> seed() {
    std::array<uint8_t, 32> bytes{};
    fill(bytes);
    return bytes;
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tessera::sim
