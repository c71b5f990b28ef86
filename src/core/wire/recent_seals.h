// Knows a sealed datagram that has come lately. Clients send a spare of some requests, and whoever
// reads a request could repeat it to draw its answer again. A relay's gate drops repeats too, but a
// relay may have none, and a serving port never has.
//
// Give it room for twice what can come while one datagram stays valid. A seal is then seldom
// forgotten in that time, and nobody who lacks the key can tell which.
#pragma once

#include <atomic>
#include <vector>

#include "wire/channel.h"

namespace tessera::wire {

// Any thread may use it. A new seal takes the place of the oldest in its line.
class RecentSeals {
 public:
  // A seal takes 4 bytes.
  RecentSeals(size_t capacity, const Secret& key) : lines_(capacity / kWays), key_(key) {}

  // The datagram must be authentic. A copy that is answered from another local address, which a NAT
  // would not let in, does not make the original a repeat. Nor does one with another `salt`.
  bool repeats(const Sealed& sealed, const Path& path = {}, uint64_t salt = 0) {
    return repeats(Reader(sealed.whole.last(kMacBytes)).get<uint64_t>() ^ salt, path);
  }

  // For a datagram with no seal, which `mark` stands for.
  bool repeats(uint64_t mark, const Path& path) {
    const uint64_t hash = siphash({key_.k0 ^ mark, key_.k1 ^ path.local}, bytes_of(path.source));
    const uint32_t tag = static_cast<uint32_t>(hash >> 32) | 1;
    Line& line = lines_[static_cast<uint32_t>(hash) % lines_.size()];
    for (const std::atomic<uint32_t>& known : line) {
      if (known.load(std::memory_order_relaxed) == tag) return true;
    }
    uint32_t moved = line.front().exchange(tag, std::memory_order_relaxed);
    if (moved == tag) return true;
    for (std::atomic<uint32_t>& later : std::span(line).subspan(1))
      moved = later.exchange(moved, std::memory_order_relaxed);
    return false;
  }

 private:
  static constexpr size_t kWays = 16;
  using Line = std::array<std::atomic<uint32_t>, kWays>;

  std::vector<Line> lines_;
  Secret key_;
};

}  // namespace tessera::wire
