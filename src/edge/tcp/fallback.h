// Which of the listed servers a client uses, and when. No I/O.
//
// 1. It turns to them once it has had no way to the relays for kGrace, and turns back once another
//    way has worked for kSteady. A way that brings no blocks counts as none (see Supply).
// 2. It uses kServers at a time, so that one may fail or lie at no cost. It goes round the list in
//    an order of its own, so that clients spread over the servers.
// 3. Many may be silent or lead nowhere. So while there is still no way, it uses twice as many
// after
//    each kWidening. Once there has been one for half a trial, the best kServers of them stay.
// 4. One that has failed gives way to the next. So does, in each kTrial for which the client is not
//    fresh, each connected one but that which has carried most; and that too, if there is no way. A
//    client that is catching up thus keeps its supplier, and no server can keep it from the others.
#pragma once

#include <deque>
#include <random>
#include <span>
#include <vector>

#include "base/time.h"
#include "wire/host_port.h"

namespace tessera::tcp {

class Fallback {
 public:
  static constexpr size_t kServers = 2;
  static constexpr size_t kPlaces = 16;
  // A search among the UDP neighbours takes half of this. A relay's last proof lasts 2.3 s longer
  // than its way, which leaves time to connect.
  static constexpr Duration kGrace = 1s;
  // Most servers have answered by then, and the last places are in use 2 s before a block is late.
  static constexpr Duration kWidening = 650ms;
  static constexpr Duration kSteady = 10s;
  // A greeting, a proof, headers and a block, at Tor's round trip.
  static constexpr Duration kTrial = 6s;

  // One that is `slow` makes it turn to the servers, but to no more than kServers.
  enum class Way : uint8_t { none, slow, listed, other };
  // Of the server in one place.
  struct Record {
    bool failed = false;
    Instant connected = kNever;
    uint64_t bytes = 0;   // in both directions, since then
    bool guides = false;  // It is the client's way to the relays.
  };
  using Records = std::span<const Record, kPlaces>;
  using Choice = std::array<std::optional<wire::HostPort>, kPlaces>;

  // `alone`: it can have no other way, so there is nothing to wait for.
  Fallback(uint64_t seed, bool alone, Instant now)
      : random_(seed), since_(alone ? now - kGrace : now) {}

  void set_listed(std::span<const wire::HostPort> listed);
  // Returns when it must be called again, if nothing else happens.
  Instant update(Way way, bool fresh, Records records, Instant now);
  const Choice& choice() const { return choice_; }

 private:
  void release(size_t place);
  void end_trial(Records records, Instant now);
  void narrow(Records records);

  std::mt19937_64 random_;
  std::deque<wire::HostPort> waiting_;
  Choice choice_;
  size_t width_ = 0;  // the servers to use at a time
  Instant widened_ = kLongAgo;
  Way way_ = Way::none;
  Instant since_;  // of `way_`
  Instant trial_began_ = kLongAgo;
  std::array<uint64_t, kPlaces> bytes_before_{};  // the trial
};

}  // namespace tessera::tcp
