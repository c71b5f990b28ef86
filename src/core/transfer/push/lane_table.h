// Who holds which lanes at one parent.
//
// 1. There are as many lanes as the uplink fills with a usual stripe each in kMostLoad. They are
//    divided by network, as Places are.
// 2. Each holder is told its place, which is the load of the lanes that are no newer than its own.
//    Newcomers never worsen it. So when clients leave a busy parent only its newest do, and the
//    load evens out between blocks with nothing that could oscillate.
//
// Invariant: each holder has one place for each of its lanes, and at least one.
#pragma once

#include "transfer/push/cargo.h"
#include "transfer/serve/places.h"

namespace tessera::transfer {

class LaneTable {
 public:
  // With the largest blocks that is 2.7 s, which leaves a repair the rest of P2's 5 s.
  static constexpr Duration kMostLoad = 1s;
  // Each change walks the table, which at this size takes about 0.1 ms. One relay in eight gives
  // 150,000 clients 4,700 lanes.
  static constexpr size_t kMostLanes = 8192;

  struct Holder {
    wire::Channel channel;
    wire::HoldLanes held;  // with the lanes that it was granted
    Instant expires;
    // When each stripe's lane is free. The objects of a run follow each other on it.
    using Clocks = std::array<Instant, wire::kCodedStripes>;
    std::shared_ptr<Clocks> clocks{};
  };

  LaneTable(double most_bytes_per_s, Duration life);

  // The channel is to a proven address. Unless it is `welcome`, it is granted nothing.
  void on_hold(const wire::Channel& channel, const wire::HoldLanes& hold, bool welcome,
               Instant now);
  void set_rate(double bytes_per_s) { lane_time_ = from_seconds(kUsualStripeBytes / bytes_per_s); }
  void set_hops(uint8_t hops, Instant now);

  // They last until the next call of this or of the above.
  std::span<Holder> holders(Instant now);
  Holder* find(const wire::Endpoint& address);
  size_t lanes() const { return places_.size(); }
  size_t most_lanes() const { return most_lanes_; }
  void check() const;

 private:
  struct Place {
    struct {
      wire::Path path;
    } channel;
  };

  void keep_places(const wire::Endpoint& address, size_t count);
  void answer(Holder& holder, bool welcome = true) const;

  size_t most_lanes_;
  Places<Place> places_;
  std::vector<Holder> holders_;  // the oldest first
  Duration life_;
  Duration lane_time_{};
  uint8_t hops_ = 0;
};

}  // namespace tessera::transfer
