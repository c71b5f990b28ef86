// What a network does to datagrams when nobody attacks it. Nothing here reads a clock.
#pragma once

#include "model/dice.h"

namespace tessera::model {

inline constexpr Duration kQueueTime = 100ms;
inline constexpr Duration kReorderDelay = 30ms;

// One direction of a machine's own line. It queues kQueueTime of traffic, and drops the rest.
class Bottleneck {
 public:
  // 0: no cap.
  explicit Bottleneck(double mbit) { set_rate(mbit); }
  void set_rate(double mbit) {
    ps_per_byte_ = mbit > 0 ? static_cast<uint64_t>(std::ceil(8e6 / mbit)) : 0;
  }

  // When the last bit of a packet that enters at `at` comes out; kNever if it does not. Packets
  // must be offered in the order in which they enter.
  Instant carry(size_t bytes, Instant at) {
    if (ps_per_byte_ == 0) return at;
    if (free_at_ - at > kQueueTime) return kNever;
    return free_at_ = std::max(free_at_, at) + time_for(bytes);
  }
  Duration time_for(size_t bytes) const { return Duration((bytes * ps_per_byte_ + 999) / 1000); }

 private:
  uint64_t ps_per_byte_ = 0;
  Instant free_at_ = kLongAgo;
};

// A limit on packets, with no queue: a token bucket that drops the excess.
class Policer {
 public:
  Policer(double packets_per_s, double burst) : per_s_(packets_per_s), burst_(burst) {}

  // Packets must be offered in order of time.
  bool passes(double packets, Instant at) {
    used_ = std::max(0.0, used_ - per_s_ * to_seconds(at - last_));
    last_ = at;
    if (used_ + packets > burst_) return false;
    used_ += packets;
    return true;
  }

 private:
  double per_s_;
  double burst_;
  double used_ = 0;
  Instant last_ = kLongAgo;
};

// A relay's port lets a millisecond's worth through at once, and at least a few trains.
inline double port_burst_packets(double packets_per_s) {
  return std::max(packets_per_s / 1000, 256.0);
}

// The way between two machines, the same in both directions.
struct Link {
  Duration delay = 10ms;
  Duration jitter{};
  double loss = 0;
  double duplication = 0;
  double reordering = 0;  // the share of datagrams held back by up to kReorderDelay

  // How many copies of a datagram arrive: 0, 1 or 2.
  int copies(Dice& dice) const { return dice.chance(loss) ? 0 : dice.chance(duplication) ? 2 : 1; }
  // How long one of them takes.
  Duration transit(Dice& dice) const {
    const Duration time = delay + dice.between(0ns, jitter);
    return dice.chance(reordering) ? time + dice.between(0ns, kReorderDelay) : time;
  }
};

}  // namespace tessera::model
