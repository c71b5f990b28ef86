// Each influx of tickets starts a generation, and a later generation waits behind the earlier ones.
// So a crowd gains nothing by keeping quiet until it is senior. It is plain memory, with one
// writer.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace tessera::fastpath {

class Generations {
 public:
  static constexpr uint32_t kMost = 16;

  // Times are on the admission clock. 0 is the earliest generation.
  uint32_t of(uint32_t admitted) const {
    uint32_t generation = 0;
    while (generation < later_ && admitted >= starts_[generation]) ++generation;
    return generation;
  }
  // Not for generation 0, which has no start.
  uint32_t start_of(uint32_t generation) const { return starts_[generation - 1]; }

  // If there is no room, the two earliest generations become one, provided that the second began
  // before `merge_before`. Otherwise the latest generation goes on.
  void begin(uint32_t start, uint32_t merge_before) {
    if (later_ < starts_.size()) {
      starts_[later_] = start;
      ++later_;
    } else if (starts_.front() < merge_before) {
      for (size_t i = 1; i < starts_.size(); ++i) starts_[i - 1] = starts_[i].load();
      starts_.back() = start;
    }
  }

 private:
  std::array<std::atomic<uint32_t>, kMost - 1> starts_{};
  std::atomic<uint32_t> later_{0};
};

}  // namespace tessera::fastpath
