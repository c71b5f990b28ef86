#include "check/light.h"

namespace tessera::check {

Light light_times(const PlannedDuties& duties, uint32_t miner, Duration at) {
  const scenario::Plan& plan = duties.plan;
  const uint32_t relays = plan.scenario.relays;
  const Span moment{at, at + 1ns};
  const auto leg = [&](uint32_t client, uint32_t relay, bool up) {
    if (!duties.live[relay].contains(at)) return kForever;
    const scenario::Reach& reach = duties.reach;
    const std::vector<Spans>& hidden = duties.chains.hidden_paths(client);
    const bool open =
        duties.conditions.clients[client].relays[relay].whole.contains(at) ||
        (!hidden.empty() && hidden[relay].contains(at)) ||
        (up ? reach.way_to_relay(client, relay) : reach.from_relay({client}, relay)).contains(at);
    return open ? plan.clients[client].rtt[relay] / 2 : kForever;
  };
  std::vector<Duration> at_relay;
  for (uint32_t relay = 0; relay < relays; ++relay) {
    at_relay.push_back(leg(miner, relay, true));
    if (duties.chains.direct()[miner].contains(at)) continue;
    std::vector<Duration> legs(plan.clients.size());
    for (uint32_t client = 0; client < legs.size(); ++client)
      legs[client] = leg(client, relay, true);
    at_relay.back() = duties.chains.delays(std::move(legs), moment)[miner];
  }
  for (uint32_t hop = 1; hop < relays; ++hop) {
    for (uint32_t from = 0; from < relays; ++from) {
      for (uint32_t to = 0; to < relays; ++to) {
        if (!(duties.reach.link(from, to) & duties.live[from]).contains(at)) continue;
        at_relay[to] = std::min(at_relay[to], at_relay[from] + plan.mesh[from][to].rtt / 2);
      }
    }
  }
  std::vector<Duration> times(plan.clients.size(), kForever);
  for (uint32_t client = 0; client < times.size(); ++client) {
    for (uint32_t relay = 0; relay < relays; ++relay) {
      times[client] = std::min(times[client], at_relay[relay] + leg(client, relay, false));
    }
  }
  return {std::move(at_relay), duties.chains.delays(std::move(times), moment)};
}

}  // namespace tessera::check
