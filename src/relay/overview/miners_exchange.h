// Gathers what the peers know of the pools, for a relay that has started or has long been cut off.
// Its own record may be old or gone, so it says nothing of dark mining until it has caught up.
//
// 1. It asks every peer that it hears. One that has not caught up itself gives what it had stored.
// 2. It has caught up with Mining::kEnough current tables, its own among them, or once every peer
//    that it hears has answered or had kPatience. Mining::adopt() weighs them.
// 3. With fewer, it asks on for Mining::kCurrent, and weighs them anew with each that comes.
//
// It does no I/O and reads no clock.
#pragma once

#include "overview/messages.h"
#include "overview/mining.h"

namespace tessera::overview {

class MinersExchange {
 public:
  // Twice what the pages of 500 pools take from the farthest peer.
  static constexpr Duration kPatience = 10s;

  explicit MinersExchange(Mining& mining) : mining_(mining) {}

  Miners answer(const AskMiners& ask, Instant now) const;
  // `sent` is when it left the peer.
  void on_answer(wire::RelayId peer, const Miners& page, Instant sent);
  // Call it while the relay listens. Returns what to ask of whom.
  std::map<wire::RelayId, AskMiners> advance(std::span<const wire::RelayId> heard, size_t peers,
                                             Instant now);

 private:
  struct Answer {
    Mining::Table table;
    AskMiners next;
    Instant ask_at = kLongAgo;  // kNever once it is whole
  };

  Mining& mining_;
  std::map<wire::RelayId, Answer> answers_;
  Mining::Table own_;
  size_t weighed_ = 0;      // tables
  Instant began_ = kNever;  // kNever once it is over
  Instant listened_ = kLongAgo;
};

}  // namespace tessera::overview
