// Knows a sealed datagram that has come lately. Clients send a spare of some requests, and whoever
// reads a request could repeat it to draw its answer again. A relay's gate drops repeats too, but a
// relay may have none, and a serving port never has.
#pragma once

#include <atomic>

#include "wire/channel.h"

namespace tessera::wire {

// Any thread may use it. A new seal takes the place of one old one.
class RecentSeals {
 public:
  // The datagram must be authentic.
  bool repeats(const Sealed& sealed) {
    const auto mac = Reader(sealed.whole.last(kMacBytes)).get<uint64_t>();
    return macs_[mac % macs_.size()].exchange(mac, std::memory_order_relaxed) == mac;
  }

 private:
  std::array<std::atomic<uint64_t>, 1024> macs_{};
};

}  // namespace tessera::wire
