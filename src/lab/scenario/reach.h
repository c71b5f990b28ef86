// Who is live and who can reach whom, at every moment, by the plan alone.
#pragma once

#include "scenario/plan.h"

namespace tessera::scenario {

std::vector<RelayConditions> relay_conditions(const Plan& plan);

class Reach : public Liveness {
 public:
  // The plan must outlive it. Its blocks are not looked at.
  explicit Reach(const Plan& plan) : Reach(plan, relay_conditions(plan)) {}
  Reach(const Plan& plan, std::vector<RelayConditions> relays)
      : Liveness(std::move(relays)), plan_(plan) {}

  // The client has joined, and one of its addresses has both directions to the relay.
  Spans path(uint32_t client, uint32_t relay) const;
  // The same for the direction towards the relay alone.
  Spans way_to_relay(uint32_t client, uint32_t relay) const;
  // Both have joined, and their first addresses have both directions between them.
  Spans between(uint32_t client, uint32_t other) const;
  // The client has a path to some live relay.
  Spans to_live_relay(uint32_t client) const;
  bool sends_to_live_relay(uint32_t client, Duration at) const;
  // It has not joined yet, or its class is cut.
  Spans offline(uint32_t client) const;
  // Its public address is in the AS of a hijacker at work.
  Spans inside_attacker(uint32_t client) const;

 private:
  Spans open(uint32_t client, uint32_t relay, bool both_ways) const;

  const Plan& plan_;
};

}  // namespace tessera::scenario
