#include "scenario/chains.h"

#include <set>

namespace tessera::scenario {

void replace_known(KnownServers& known, Duration at, const std::vector<uint32_t>& servers) {
  for (auto& [server, when] : known) when = when & Span{-kForever, at};
  for (const uint32_t server : servers) known[server] |= Span{at};
}

Chains::Chains(const Plan& plan, const Reach& reach, const std::vector<KnownServers>& known,
               const HiddenOutcomes& hidden)
    : ServerLinks(known.size()),
      plan_(plan),
      hidden_paths_(known.size()),
      answered_(known.size()),
      mute_(known.size()),
      rogue_(known.size()) {
  for (const PlannedRogue& rogue : plan.rogues) {
    using enum Rogue::Kind;
    rogue_[rogue.client] |= rogue.when;
    if (rogue.kind == silent || rogue.kind == old || rogue.kind == leave)
      mute_[rogue.client] |= rogue.when;
  }
  for (uint32_t relay = 0; relay < plan.scenario.relays; ++relay)
    live_.push_back(reach.live(relay));
  std::vector<Asker> askers;
  for (uint32_t client = 0; client < known.size(); ++client) {
    std::vector<Spans>& paths = paths_.emplace_back();
    while (paths.size() < live_.size()) paths.push_back(reach.path(client, paths.size()));
    direct_.push_back(reach.to_live_relay(client));
    own_.push_back(direct_.back());
    add_links(reach, {client}, known[client]);
    askers.push_back({{client}, known[client]});
    for (uint32_t number = 0; number < plan.clients[client].hidden.size(); ++number) {
      const auto found = hidden.find({client, number});
      const HiddenOutcome outcome = found != hidden.end() ? found->second : HiddenOutcome{};
      const Address address{client, number, outcome.exposed};
      add_links(reach, address, outcome.known);
      askers.push_back({address, outcome.known});
      hidden_paths_[client].resize(plan.scenario.relays);
      for (uint32_t relay = 0; relay < plan.scenario.relays; ++relay) {
        const Spans path = reach.to_relay(address, relay) & reach.from_relay(address, relay);
        hidden_paths_[client][relay] |= path;
        own_.back() |= path & live_[relay];
      }
    }
  }
  if (!plan.hijacks.empty()) find_answered(reach, askers);
}

// A question needs only to get there, link by link. Its answer comes straight back.
void Chains::find_answered(const Reach& reach, const std::vector<Asker>& askers) {
  // Each asker has a number of its own here. Only a public address serves.
  std::vector<uint32_t> numbers(answered_.size());
  for (uint32_t number = 0; number < askers.size(); ++number) {
    if (!askers[number].address.hidden) numbers[askers[number].address.client] = number;
  }
  ServerLinks outward(askers.size());
  for (uint32_t number = 0; const auto& [address, known] : askers) {
    for (const auto& [server, when] : known) {
      if (plan_.clients[server].serves)
        outward.add(numbers[server],
                    {number, {Spans{}, reach.to_server(address, server) & ~mute_[server]}});
    }
    ++number;
  }
  for (uint32_t relay = 0; relay < live_.size(); ++relay) {
    std::vector<Spans> sends;
    sends.reserve(askers.size());
    for (const Asker& asker : askers) sends.push_back(reach.to_relay(asker.address, relay));
    sends = outward.extend(std::move(sends), Through::any);
    for (size_t number = 0; const auto& [address, known] : askers) {
      answered_[address.client].resize(live_.size());
      answered_[address.client][relay] |= sends[number++] & reach.from_relay(address, relay);
    }
  }
}

void Chains::add_links(const Reach& reach, const Address& address, const KnownServers& known) {
  std::vector<Spans> hears;  // By relay, once it is needed.
  for (const auto& [server, when] : known) {
    if (!plan_.clients[server].serves) continue;
    const Spans honest = when & ~rogue_[server];
    const auto by_through = [&, mute = mute_[server]](const Spans& open) {
      return std::array{open & honest, open & ~mute};
    };
    const Spans out = reach.to_server(address, server);
    const Spans back = reach.from_server(address, server);
    Link link{address.client, by_through(out & back), address.hidden.has_value()};
    if (const Spans only_out = out & ~back; !only_out.empty()) {
      while (hears.size() < plan_.scenario.relays)
        hears.push_back(reach.from_relay(address, hears.size()));
      for (const Spans& heard : hears) link.one_way.push_back(by_through(only_out & heard));
    }
    add(server, std::move(link));
  }
}

std::vector<Spans> Chains::ways_by(Use use) const {
  const auto own = [&](uint32_t relay) {
    std::vector<Spans> paths;
    paths.reserve(paths_.size());
    for (size_t client = 0; client < paths_.size(); ++client) {
      Spans path = paths_[client][relay];
      if (use.hidden && !hidden_paths_[client].empty()) path |= hidden_paths_[client][relay];
      paths.push_back(path & live_[relay]);
    }
    return paths;
  };
  return extend(own, live_.size(), use);
}

std::vector<uint32_t> Chains::hops(Span span) const {
  std::vector<uint32_t> hops;
  hops.reserve(direct_.size());
  for (const Spans& path : own_) hops.push_back(path.covers(span) ? 0 : kNoChain);
  relax([&](uint32_t server, const Link& link) {
    if (hops[server] == kNoChain || hops[server] + 1 >= hops[link.client] ||
        !link.open[0].covers(span))
      return false;
    hops[link.client] = hops[server] + 1;
    return true;
  });
  return hops;
}

std::vector<Duration> Chains::delays(std::vector<Duration> from, Span span) const {
  relax([&](uint32_t server, const Link& link) {
    if (from[server] >= from[link.client] || !link.open[0].covers(span)) return false;
    const Duration arrival = from[server] + plan_.rtt_between(server, link.client) / 2;
    return arrival < std::exchange(from[link.client], std::min(from[link.client], arrival));
  });
  return from;
}

void choose_stranded_miners(Plan& plan, const Reach& reach, const Chains& chains) {
  const Scenario& scenario = plan.scenario;
  Dice dice(scenario.seed, Purpose::miners, 1);
  const std::vector<Spans> chained = chains.ways();
  const std::vector<Spans> in_public = chains.public_ways();
  size_t turn = 0;
  std::set<uint32_t> spent;
  for (PlannedBlock& block : plan.blocks) {
    if (!block.via_neighbours) continue;
    std::vector<uint32_t> mute;
    std::vector<uint32_t> deaf;
    std::vector<uint32_t> hiding;
    for (uint32_t pool = 0; pool < scenario.pools; ++pool) {
      const uint32_t client = scenario.client_of_pool(pool);
      if (chains.direct()[client].contains(block.at) ||
          !chained[client].covers({block.at, block.at + kSubmitDeadline}))
        continue;
      // Its last block may have cost it the address.
      if (spent.contains(pool)) continue;
      std::vector<uint32_t>& kind = reach.sends_to_live_relay(client, block.at) ? deaf : mute;
      (in_public[client].contains(block.at) ? kind : hiding).push_back(pool);
    }
    std::vector<uint32_t>* pools = mute.empty() ? &deaf : &mute;
    if (!hiding.empty() && (turn++ % 2 == 0 || pools->empty())) pools = &hiding;
    if (!pools->empty()) block.pool = dice.one_of(*pools);
    if (pools == &hiding) spent.insert(block.pool);
  }
}

}  // namespace tessera::scenario
