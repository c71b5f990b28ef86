// Who is live and who can reach whom, at every moment, by the plan alone.
#pragma once

#include <functional>

#include "scenario/plan.h"

namespace tessera::scenario {

std::vector<RelayConditions> relay_conditions(const Plan& plan);

// The address from which a client speaks to its neighbours: its first, or a hidden one.
struct Address {
  uint32_t client = 0;
  std::optional<uint32_t> hidden;
  Duration exposed = kForever;  // From then on each hijacker takes a hidden one's prefix too.
};

class Reach : public Liveness {
 public:
  // The plan must outlive it. Its blocks are not looked at.
  explicit Reach(const Plan& plan) : Reach(plan, relay_conditions(plan)) {}
  Reach(const Plan& plan, std::vector<RelayConditions> relays)
      : Liveness(std::move(relays)), plan_(plan) {}

  // The client has joined, and one of its addresses that are not hidden has both directions to the
  // relay.
  Spans path(uint32_t client, uint32_t relay) const;
  // The same for the direction towards the relay alone.
  Spans way_to_relay(uint32_t client, uint32_t relay) const;
  // These four are of one direction between an address and a relay, or a server's first address.
  Spans to_relay(const Address& from, uint32_t relay) const;
  Spans from_relay(const Address& to, uint32_t relay) const;
  Spans to_server(const Address& from, uint32_t server) const;
  Spans from_server(const Address& to, uint32_t server) const;
  // The client has a path to some live relay.
  Spans to_live_relay(uint32_t client) const;
  bool sends_to_live_relay(uint32_t client, Duration at) const;
  // It has not joined yet, or its class is cut.
  Spans offline(uint32_t client) const;
  // Its public address is in the AS of a hijacker at work.
  Spans inside_attacker(uint32_t client) const;

 private:
  // `takes` is asked about each hijack, with the address's number there.
  using Takes = std::function<bool(const routing::Hijack&, uint32_t number)>;
  Spans untaken(const Address& address, const Takes& takes) const;
  Spans open(uint32_t client, uint32_t relay, bool both_ways) const;

  const Plan& plan_;
};

}  // namespace tessera::scenario
