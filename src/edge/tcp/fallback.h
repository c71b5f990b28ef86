// Which of the listed servers a client uses, and when. No I/O.
//
// 1. It turns to them once it has had no way to the relays for kGrace, and turns back once another
//    way has worked for kSteady.
// 2. It uses kServers at a time, so that one may fail or lie at no cost. It goes round the list in
//    an order of its own, so that clients spread over the servers.
// 3. One that has failed gives way to the next. So does, in each kTrial for which the client is not
//    fresh, the connected one that has carried least; or each connected one, if none led to a
//    relay. A client that is catching up thus keeps its supplier, and no server can keep it from
//    the others.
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
  // A search among the UDP neighbours takes half of this. A relay's last proof lasts 2.3 s longer
  // than its way, which leaves time to connect.
  static constexpr Duration kGrace = 1s;
  static constexpr Duration kSteady = 10s;
  // A greeting, a proof, headers and a block, at Tor's round trip.
  static constexpr Duration kTrial = 6s;

  enum class Way : uint8_t { none, listed, other };
  // Of the server in one place.
  struct Record {
    bool failed = false;
    Instant connected = kNever;
    uint64_t bytes = 0;  // in both directions, since then
  };
  using Choice = std::array<std::optional<wire::HostPort>, kServers>;

  // `alone`: it can have no other way, so there is nothing to wait for.
  Fallback(uint64_t seed, bool alone, Instant now)
      : random_(seed), since_(alone ? kLongAgo : now) {}

  void set_listed(std::span<const wire::HostPort> listed);
  // Returns when it must be called again, if nothing else happens.
  Instant update(Way way, bool fresh, std::span<const Record, kServers> records, Instant now);
  const Choice& choice() const { return choice_; }

 private:
  void replace(size_t place);
  void end_trial(std::span<const Record, kServers> records, Instant now);

  std::mt19937_64 random_;
  std::deque<wire::HostPort> waiting_;
  Choice choice_;
  bool engaged_ = false;
  Way way_ = Way::none;
  Instant since_;  // of `way_`
  Instant trial_began_ = kLongAgo;
  std::array<uint64_t, kServers> bytes_before_{};  // the trial
};

}  // namespace tessera::tcp
