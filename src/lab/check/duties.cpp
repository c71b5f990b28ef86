#include "check/duties.h"

namespace tessera::check {
namespace {

using scenario::Reach;

Spans on_disk(const Reach& reach, const BlockFacts& block, uint32_t relay) {
  Spans spans;
  for (const Duration at : block.held[relay]) spans |= Span{at, reach.next_disk_loss(relay, at)};
  return spans;
}

Reach reach_of(const scenario::Plan& plan, const Facts& facts) {
  const Reach outages(plan);
  return Reach(plan, [&](uint32_t relay, Duration moment) {
    ledger::Work floor;
    for (const Record* statement : facts.statements[relay]) {
      if (statement->at < moment) floor = std::max(floor, statement->work);
    }
    Spans exists;
    for (uint32_t holder = 0; holder < plan.scenario.relays; ++holder) {
      if (floor <= facts.prefix_work) {
        exists |= Span{-kForever, outages.next_disk_loss(holder, -kForever)};
      }
      for (const BlockFacts& block : facts.blocks) {
        if (block.submit->work >= floor) exists |= on_disk(outages, block, holder);
      }
    }
    return exists;
  });
}

// Relays may refuse a branch that starts far below the tip, unless it comes to have most work.
std::vector<bool> too_deep(const Facts& facts) {
  std::vector<bool> refused(facts.blocks.size());
  std::optional<size_t> best;
  for (size_t index = 0; index < facts.blocks.size(); ++index) {
    const BlockFacts& block = facts.blocks[index];
    if (block.submit->valid) best = index;
    refused[index] = std::ranges::any_of(facts.blocks, [&](const BlockFacts& other) {
      return other.height >= block.height + wire::kForkWindow && other.submit->valid &&
             other.submit->at < block.submit->at;
    });
  }
  for (; best; best = facts.blocks[*best].parent) refused[*best] = false;
  return refused;
}

// When a client may hear the relay: it runs, and is live or has announced since its last restart.
// One that only waits for its peers leaves its clients cut off.
Spans audible(const scenario::Plan& plan, const Reach& reach, const Facts& facts, uint32_t relay) {
  Spans silent;
  for (const scenario::Event& event : plan.scenario.events) {
    const auto* kill = event.as<scenario::Kill>();
    if (!kill || kill->part == scenario::Part::fast || !scenario::has(event.relays, relay))
      continue;
    Duration first = kForever;
    for (const Record* statement : facts.statements[relay]) {
      if (statement->at >= event.when.end) first = std::min(first, statement->at);
    }
    silent |= Span{event.when.end, first};
  }
  return reach.live(relay) | (reach.running(relay) & ~silent);
}

}  // namespace

Spans Ways::through(const std::vector<Spans>& by_relay) const {
  Spans spans;
  for (size_t relay = 0; relay < to_relay.size(); ++relay)
    spans |= to_relay[relay] & by_relay[relay];
  return spans;
}

Duties::Duties(const scenario::Plan& run_plan, const Facts& run_facts)
    : plan(run_plan),
      facts(run_facts),
      reach(reach_of(plan, facts)),
      chains(plan, reach, facts.known) {
  for (uint32_t relay = 0; relay < plan.scenario.relays; ++relay) live.push_back(reach.live(relay));
  find_sources();
  form_cohorts();
}

void Duties::find_sources() {
  const uint32_t relays = plan.scenario.relays;
  const std::vector<bool> refused = too_deep(facts);
  for (const BlockFacts& block : facts.blocks) {
    BlockDuties duties{.owed = std::vector<Spans>(relays)};
    for (uint32_t relay = 0; relay < relays; ++relay) {
      Spans has = duties.on_disk.emplace_back(on_disk(reach, block, relay));
      for (const Duration at : block.given[relay]) has |= Span{at, reach.next_crash(relay, at)};
      if (!block.submit->valid || refused[blocks.size()]) has = {};
      const Spans& source = duties.source.emplace_back(
          has & (block.parent ? blocks[*block.parent].source[relay] : live[relay]));
      for (uint32_t peer = 0; peer < relays; ++peer) {
        duties.owed[peer] |= source & reach.connected(relay, peer);
      }
    }
    blocks.push_back(std::move(duties));
  }
}

std::vector<Spans> Duties::own_paths(const std::vector<Spans>& by_relay) const {
  std::vector<Spans> paths(plan.clients.size());
  for (uint32_t client = 0; client < paths.size(); ++client) {
    for (uint32_t relay = 0; relay < by_relay.size(); ++relay) {
      paths[client] |= reach.path(client, relay) & by_relay[relay];
    }
  }
  return paths;
}

std::vector<Spans> Duties::ways_to(uint32_t relay) const {
  const Spans flooded = plan.scenario.during<scenario::Flood>(scenario::only(relay));
  std::vector<Spans> paths;
  for (uint32_t client = 0; client < plan.clients.size(); ++client) {
    Spans& path = paths.emplace_back(reach.path(client, relay));
    if (!plan.scenario.class_of(client).join_at) continue;
    path = path & ~(flooded & Span{-kForever, facts.clients[client].admitted});
  }
  return chains.extend(std::move(paths));
}

void Duties::form_cohorts() {
  using Through = scenario::Chains::Through;
  std::vector<Spans> audibles;
  std::vector<Spans> well_linked;
  std::vector<std::vector<Spans>> to_relay;
  for (uint32_t relay = 0; relay < plan.scenario.relays; ++relay) {
    audibles.push_back(audible(plan, reach, facts, relay));
    well_linked.push_back(audibles.back() & reach.hears_half(relay, false));
    to_relay.push_back(ways_to(relay));
  }
  const std::vector<Spans> chained = chains.extend(chains.direct());
  const std::vector<Spans> hears_any = chains.extend(own_paths(audibles), Through::any);
  const std::vector<Spans> hears_well_linked = chains.extend(own_paths(well_linked), Through::any);
  std::map<Ways, uint32_t> numbers;
  for (uint32_t client = 0; client < plan.clients.size(); ++client) {
    const Spans joined = Span{plan.scenario.class_of(client).join_at.value_or(-kForever)};
    const Spans honest = joined & ~chains.rogue(client);
    Ways ways{.no_relay_path = joined & ~chains.direct()[client],
              .cut_off = joined & ~chained[client],
              .unheard = honest & ~hears_any[client],
              .isolated = honest & ~hears_well_linked[client]};
    for (const std::vector<Spans>& by_client : to_relay)
      ways.to_relay.push_back(by_client[client] & honest);
    ways.served = ways.through(live);
    const auto [entry, is_new] = numbers.try_emplace(ways, cohorts.size());
    if (is_new) cohorts.push_back({std::move(ways)});
    cohorts[entry->second].clients.push_back(client);
    cohort_of_.push_back(entry->second);
  }
}

std::vector<Span> Duties::deadlines(const Spans& owed, Duration allowed) const {
  std::vector<Span> due;
  for (const Span& span : owed& plan.run) {
    if (span.length() >= allowed) due.push_back({span.begin, span.begin + allowed});
  }
  return due;
}

bool Duties::predates(const BlockFacts& block, uint32_t client) const {
  const std::optional<Duration> join = plan.scenario.class_of(client).join_at;
  if (!join) return false;
  const ClientFacts& seen = facts.clients[client];
  const bool flooded = plan.scenario.during<scenario::Flood>().contains(*join);
  if (block.submit->at < (flooded ? seen.admitted : *join)) return true;
  // A block can also be overtaken while the client is still being admitted.
  return !seen.tips.empty() && seen.tips.front()->work > block.submit->work &&
         seen.tips.front()->at <= *join + scenario::kClientDeadline;
}

}  // namespace tessera::check
