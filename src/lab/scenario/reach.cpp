#include "scenario/reach.h"

#include <algorithm>

namespace tessera::scenario {
namespace {

Spans stopped(const Plan& plan, uint32_t relay, Part part) {
  Spans spans;
  for (const Event& event : plan.scenario.events) {
    std::optional<Part> hit;
    if (const auto* kill = event.as<Kill>()) hit = kill->part;
    if (const auto* pause = event.as<Pause>()) hit = pause->part;
    if (has(event.relays, relay) && (hit == part || hit == Part::all)) spans |= event.when;
  }
  return spans;
}

Spans without_a_front(const Scenario& scenario, uint32_t relay) {
  Spans all = kAlways;
  for (uint32_t front = 0; front < scenario.fronts_per_relay; ++front) {
    Spans struck;
    for (const Event& event : scenario.events) {
      if (event.as<FrontFault>() && has(event.relays, relay) && has(event.fronts, front))
        struck |= event.when;
    }
    all = all & struck;
  }
  return all;
}

Spans link_between(const Plan& plan, uint32_t a, uint32_t b) {
  const std::vector<Event>& events = plan.scenario.events;
  Spans down;
  for (const Event& event : events) {
    const auto* partition = event.as<Partition>();
    if (partition && (partition->loses(a, b) || partition->loses(b, a))) down |= event.when;
  }
  for (const auto& [index, hijack] : plan.hijacks) {
    if (hijack.takes_mesh(a, b) || hijack.takes_mesh(b, a)) down |= events[index].when;
  }
  return ~down;
}

}  // namespace

std::vector<RelayConditions> relay_conditions(const Plan& plan) {
  const Scenario& scenario = plan.scenario;
  std::vector<RelayConditions> relays;
  for (uint32_t id = 0; id < scenario.relays; ++id) {
    RelayConditions& relay = relays.emplace_back(RelayConditions{
        .fast_running = ~(stopped(plan, id, Part::fast) | without_a_front(scenario, id)),
        .slow_running = ~stopped(plan, id, Part::slow),
        .flooded = scenario.during<Flood>(only(id))});
    for (uint32_t peer = 0; peer < scenario.relays; ++peer)
      relay.mesh.push_back({peer == id ? kAlways : link_between(plan, id, peer)});
    for (const Event& event : scenario.events) {
      if (!has(event.relays, id)) continue;
      if (const auto* clock = event.as<Clock>())
        relay.most_skew += from_seconds(std::abs(clock->skew_s));
      const auto* kill = event.as<Kill>();
      if (!kill || kill->part == Part::fast) continue;
      relay.crashes.push_back(event.when);
      if (kill->disk != Kill::Disk::kept) relay.disk_losses.push_back(event.when);
    }
  }
  return relays;
}

Spans Reach::open(uint32_t client, uint32_t relay, bool both_ways) const {
  const Scenario& scenario = plan_.scenario;
  const PlannedClient& planned = plan_.clients[client];
  const ClientClass& group = scenario.classes[planned.client_class];
  if (!has(group.relays, relay)) return {};
  Spans lost = kAlways;
  for (uint32_t address = 0; address < planned.addresses; ++address) {
    for (uint32_t prefix = 0; prefix < scenario.prefixes_per_relay; ++prefix) {
      Spans taken;
      for (const auto& [index, hijack] : plan_.hijacks) {
        if (hijack.takes_to_relay(client, address, relay, prefix) ||
            (both_ways && hijack.takes_to_client(client, address, relay, prefix))) {
          taken |= scenario.events[index].when;
        }
      }
      lost = lost & taken;
    }
  }
  return ~(lost | offline(client));
}

Spans Reach::inside_attacker(uint32_t client) const {
  Spans spans;
  for (const auto& [index, hijack] : plan_.hijacks) {
    if (plan_.clients[client].as == hijack.report().attacker)
      spans |= plan_.scenario.events[index].when;
  }
  return spans;
}

Spans Reach::offline(uint32_t client) const {
  const uint32_t group = plan_.clients[client].client_class;
  Spans spans;
  for (const Event& event : plan_.scenario.events) {
    const auto* cut = event.as<Cut>();
    if (cut && cut->client_class == group) spans |= event.when;
  }
  if (const auto join = plan_.scenario.classes[group].join_at) spans |= Span{-kForever, *join};
  return spans;
}

Spans Reach::untaken(const Address& address, const Takes& takes) const {
  const PlannedClient& client = plan_.clients[address.client];
  const uint32_t number = address.hidden ? client.addresses + *address.hidden : 0;
  const Span exposed{address.exposed};
  Spans lost = offline(address.client);
  for (const auto& [index, hijack] : plan_.hijacks) {
    const Span when = plan_.scenario.events[index].when;
    if (takes(hijack, number)) lost |= when & ~Spans(exposed);
    if (address.exposed < kForever && takes(hijack, number + client.hidden.size()))
      lost |= Spans(when) & exposed;
  }
  return ~lost;
}

Spans Reach::to_relay(const Address& from, uint32_t relay) const {
  Spans spans;
  if (!has(plan_.scenario.class_of(from.client).relays, relay)) return spans;
  for (uint32_t prefix = 0; prefix < plan_.scenario.prefixes_per_relay; ++prefix) {
    spans |= untaken(from, [&](const routing::Hijack& hijack, uint32_t number) {
      return hijack.takes_to_relay(from.client, number, relay, prefix);
    });
  }
  return spans;
}

Spans Reach::from_relay(const Address& to, uint32_t relay) const {
  if (!has(plan_.scenario.class_of(to.client).relays, relay)) return {};
  return untaken(to, [&](const routing::Hijack& hijack, uint32_t number) {
    return hijack.takes_to_client(to.client, number, relay);
  });
}

Spans Reach::to_server(const Address& from, uint32_t server) const {
  return ~offline(server) & untaken(from, [&](const routing::Hijack& hijack, uint32_t number) {
    return hijack.takes_between(from.client, server, number, 0);
  });
}

Spans Reach::from_server(const Address& to, uint32_t server) const {
  return ~offline(server) & untaken(to, [&](const routing::Hijack& hijack, uint32_t number) {
    return hijack.takes_between(server, to.client, 0, number);
  });
}

Spans Reach::to_live_relay(uint32_t client) const {
  Spans spans;
  for (uint32_t relay = 0; relay < plan_.scenario.relays; ++relay)
    spans |= path(client, relay) & live(relay);
  return spans;
}

bool Reach::sends_to_live_relay(uint32_t client, Duration at) const {
  for (uint32_t relay = 0; relay < plan_.scenario.relays; ++relay) {
    if ((way_to_relay(client, relay) & live(relay)).contains(at)) return true;
  }
  return false;
}

Spans Reach::path(uint32_t client, uint32_t relay) const { return open(client, relay, true); }

Spans Reach::way_to_relay(uint32_t client, uint32_t relay) const {
  return open(client, relay, false);
}

}  // namespace tessera::scenario
