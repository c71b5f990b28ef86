// Whose prefixes explain an incident: the relays', the clients', or both.
//
// 1. A client that no relay answers sends each a wire::Call. If one arrives, the way back to the
//    client is lost. The way to each other relay that it calls is then lost too.
// 2. A client on a one-way path hears a relay and cannot reach it, so the way to it is lost.
// 3. Of any other the cause is unknown. Its own network may be down, so the relays' prefixes are
//    only suspects.
// 4. A prefix of clients has the cause that most of them show. An incident has the causes of a
//    tenth of its clients, and of two at least. So one client decides only about itself.
// 5. A relay that moves is blamed by the prefixes that it had when it was first named.
#pragma once

#include "overview/census.h"
#include "overview/witnesses.h"

namespace tessera::overview {

class Blame {
 public:
  Blame(const Census& census, const Witnesses& witnesses)
      : census_(census), witnesses_(witnesses) {}

  void set_roster(wire::RosterPtr roster) { roster_ = std::move(roster); }
  // It has come to that relay, and its tag is the census's. False if no such client is known.
  bool on_call(const wire::Call& call, wire::RelayId relay, Instant at);
  void advance(Instant now);
  // Renews the extent's causes, and those of its groups.
  void assign(Extent& extent, std::span<const Client* const> members, Instant now) const;

 private:
  // Each bit is a relay.
  struct Calls {
    uint64_t called = 0;
    uint64_t reached = 0;  // since `turned`
    uint64_t reached_before = 0;
    Instant turned = kLongAgo;
    Instant last = kLongAgo;
  };
  struct Evidence {
    bool unanswered = false;
    uint64_t unreached = 0;
  };

  std::vector<Prefix> prefixes_of(const wire::RosterRelay& relay, const Causes& earlier) const;
  Evidence evidence_of(const Client& client, uint64_t watching, Instant now) const;

  const Census& census_;
  const Witnesses& witnesses_;
  wire::RosterPtr roster_;
  boost::unordered_flat_map<uint64_t, Calls> calls_;  // by tag, of clients in the census
};

}  // namespace tessera::overview
