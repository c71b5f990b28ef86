#include "scenario/chains.h"

namespace tessera::scenario {

void replace_known(KnownServers& known, Duration at, const std::vector<uint32_t>& servers) {
  for (auto& [server, when] : known) when = when & Span{-kForever, at};
  for (const uint32_t server : servers) known[server] |= Span{at};
}

Chains::Chains(const Plan& plan, const Reach& reach, const std::vector<KnownServers>& known)
    : ServerLinks(known.size()), plan_(plan), rogue_(known.size()) {
  std::vector<Spans> mute(known.size());
  for (const PlannedRogue& rogue : plan.rogues) {
    using enum Rogue::Kind;
    rogue_[rogue.client] |= rogue.when;
    if (rogue.kind == silent || rogue.kind == old || rogue.kind == leave)
      mute[rogue.client] |= rogue.when;
  }
  for (uint32_t client = 0; client < known.size(); ++client) {
    direct_.push_back(reach.to_live_relay(client));
    for (const auto& [server, when] : known[client]) {
      if (!plan.clients[server].serves) continue;
      const Spans path = reach.between(client, server);
      add(server, {client, {path & when & ~rogue_[server], path & ~mute[server]}});
    }
  }
}

std::vector<uint32_t> Chains::hops(Span span) const {
  std::vector<uint32_t> hops;
  hops.reserve(direct_.size());
  for (const Spans& path : direct_) hops.push_back(path.covers(span) ? 0 : kNoChain);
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
  const std::vector<Spans> chained = chains.extend(chains.direct());
  for (PlannedBlock& block : plan.blocks) {
    if (!block.via_neighbours) continue;
    std::vector<uint32_t> mute;
    std::vector<uint32_t> deaf;
    for (uint32_t pool = 0; pool < scenario.pools; ++pool) {
      const uint32_t client = scenario.client_of_pool(pool);
      if (chains.direct()[client].contains(block.at) ||
          !chained[client].covers({block.at, block.at + kSubmitDeadline}))
        continue;
      (reach.sends_to_live_relay(client, block.at) ? deaf : mute).push_back(pool);
    }
    if (!mute.empty() || !deaf.empty()) block.pool = dice.one_of(mute.empty() ? deaf : mute);
  }
}

}  // namespace tessera::scenario
