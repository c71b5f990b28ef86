// One direction of a line as providers build it: a rate behind a queue or a token bucket, and then
// what loses, reorders and delays. It stands in for the host's own line, and for the link's losses.
#pragma once

#include "sim/network.h"

namespace tessera::sim {

class World;

struct WayShape {
  double mbit = 0;                     // with Ethernet's framing; 0 is no cap
  Duration queue = model::kQueueTime;  // With none it is a policer.
  size_t burst_bytes = 0;              // of saved credit, which pass at 1 Gbit/s
  double loss = 0;
  double loss_run = 1;    // So many datagrams are lost in a row, on average.
  Duration reordering{};  // Each datagram is held for up to this long.
  // From `growth_began` on, a delay grows by a second each second, up to this. It keeps the order.
  Duration growth{};
  bool rival = false;  // A transfer that behaves as TCP Reno does shares the queue.
};

class ShapedWay {
 public:
  // `at_sender`: it lies before the link's delay, and not behind it.
  ShapedWay(World& world, Hosts from, Hosts to, const WayShape& shape, bool at_sender);
  ShapedWay(const ShapedWay&) = delete;

  // Of all datagrams that were sent into it.
  size_t offered_bytes() const { return offered_bytes_; }

  Time growth_began = kForever;

 private:
  // When it has passed the rate limit, if it does.
  std::optional<Time> admit(size_t bytes);
  bool loses();
  void carry(Packet packet, Duration rest);
  void run_rival();

  World& world_;
  WayShape shape_;
  Dice dice_;
  size_t offered_bytes_ = 0;
  Time free_at_{};
  Time wire_free_at_{};
  Time last_grown_{};
  bool losing_ = false;
  struct Rival {
    double window = 10;  // in packets
    double threshold = HUGE_VAL;
    int in_flight = 0;
    Time cut{};
  } rival_;
};

}  // namespace tessera::sim
