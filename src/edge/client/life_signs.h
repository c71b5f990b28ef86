// A pool's signs of life, from which the relays know what is dark. wire/survey.h has the messages.
//
// 1. It has no timer. A sign rides on each poll that goes straight to a relay. The first two relays
//    to get it pass it on to those that are out of reach.
// 2. With no relay in reach, a sign goes at each review by the way in use, and by another in turn,
//    since any one relay or neighbour may drop it.
// 3. A pool that has had no answer for kDeafAfter is *deaf*, and sends its signs wherever it would
//    push a block blindly: to each address of each relay, and to each relay by each neighbour. A
//    block that is being pushed has those ways to itself.
// 4. A hijacker may pass polls and drop blocks. So a pool that is answered says that it is cut off
//    all the same, while it lacks a block or cannot get one out.
#pragma once

#include "client/neighbour_side.h"

namespace tessera::client {

class LifeSigns {
 public:
  LifeSigns(Context& context, const std::deque<Contact>& contacts, const NeighbourSide& neighbours,
            Instant now)
      : context_(context),
        contacts_(contacts),
        neighbours_(neighbours),
        started_(now),
        run_(Reader(ledger::sha256({context.options.randomness, bytes_of_text("run")}).bytes)
                 .get<uint32_t>()) {}

  void set_time(Instant now, WallTime wall);
  void ride(const Contact& contact, transfer::Source& path, wire::WaitingRiders& riders,
            Instant now);
  struct Blocks {
    bool are_submitted = false;
    bool are_stuck = false;  // either way
  };
  void review(const Blocks& blocks, Instant now);
  void leave(Instant now);

 private:
  bool speaks() const { return context_.options.pool_key && context_.options.follow; }
  const wire::SignedLife& sign(wire::Life::State state, Instant now);
  uint64_t out_of_reach(Instant now) const;
  void send(const Contact& contact, const std::optional<wire::Path>& carrier,
            const wire::SignedLife& life);
  void send_by_detours(const wire::SignedLife& life, Instant now);
  void send_blindly(const wire::SignedLife& life);

  Context& context_;
  const std::deque<Contact>& contacts_;
  const NeighbourSide& neighbours_;
  Instant started_;
  uint32_t run_;
  uint32_t counter_ = run_;       // Its own, since a client behind a proxy has no path to a relay.
  wire::Life::State standing_{};  // by rule 4
  Duration clock_{};              // what it signs as the time, less the monotonic clock
  wire::Life::State state_{};
  wire::SignedLife last_{};
  Instant signed_ = kLongAgo;
  int passers_ = 0;  // of that one
  uint64_t turn_ = 0;
  Instant sent_ = kLongAgo;  // by rule 2 or 3
};

}  // namespace tessera::client
