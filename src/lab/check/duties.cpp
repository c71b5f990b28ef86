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

Spans Cohort::through(const std::vector<Spans>& by_relay) const {
  Spans spans;
  for (size_t relay = 0; relay < paths.size(); ++relay) spans |= paths[relay] & by_relay[relay];
  return spans;
}

Duties::Duties(const scenario::Plan& run_plan, const Facts& run_facts)
    : plan(run_plan), facts(run_facts), reach(reach_of(plan, facts)) {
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

void Duties::form_cohorts() {
  const scenario::Scenario& scenario = plan.scenario;
  std::vector<Spans> heard;
  std::vector<Spans> flooded;
  for (uint32_t relay = 0; relay < scenario.relays; ++relay) {
    heard.push_back(audible(plan, reach, facts, relay));
    flooded.push_back(scenario.during<scenario::Flood>(scenario::only(relay)));
  }
  const bool any_flood = !scenario.during<scenario::Flood>().empty();
  // By the time of joining, of admission, and the paths.
  std::map<std::tuple<Duration, Duration, std::vector<Spans>>, std::vector<uint32_t>> alike;
  for (uint32_t client = 0; client < scenario.clients(); ++client) {
    std::vector<Spans> paths(scenario.relays);
    for (uint32_t relay = 0; relay < scenario.relays; ++relay) {
      paths[relay] = reach.path(client, relay);
    }
    const std::optional<Duration> join = scenario.class_of(client).join_at;
    const Duration admitted = join && any_flood ? facts.clients[client].admitted : -kForever;
    alike[{join.value_or(-kForever), admitted, std::move(paths)}].push_back(client);
  }
  for (auto& [key, clients] : alike) {
    const auto& [join, admitted, paths] = key;
    Cohort cohort{.clients = std::move(clients), .paths = paths, .joined = Span{join}};
    cohort.cut_off = cohort.joined & ~cohort.through(live);
    cohort.unheard = cohort.joined & ~cohort.through(heard);
    for (uint32_t relay = 0; relay < scenario.relays; ++relay) {
      cohort.paths[relay] = paths[relay] & ~(flooded[relay] & Span{-kForever, admitted});
    }
    cohort.served = cohort.through(live);
    cohorts.push_back(std::move(cohort));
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
