#include "check/planned.h"

#include "check/backlogs.h"

namespace tessera::check {
namespace {

// When the work that the relay announced before `moment` exists on some disk.
Spans announced_work(const std::vector<RelayConditions>& relays, const Facts& facts, uint32_t relay,
                     Duration moment) {
  ledger::Work floor;
  for (const Record* statement : facts.statements[relay]) {
    if (statement->at < moment) floor = std::max(floor, statement->work);
  }
  Spans exists;
  for (uint32_t holder = 0; holder < relays.size(); ++holder) {
    if (floor <= facts.prefix_work)
      exists |= Span{-kForever, relays[holder].next_disk_loss(-kForever)};
    for (const BlockFacts& block : facts.blocks) {
      if (block.work >= floor) exists |= on_disk(block.held[holder], relays[holder]);
    }
  }
  return exists;
}

// An emptied disk lacks the chain from before the run too. An old one has that.
void add_lost_prefixes(std::vector<RelayConditions>& relays, const scenario::Scenario& scenario,
                       const Facts& facts) {
  Duration time{};
  for (const auto& [hash, record] : facts.prefix) time += scenario::replay_time(record->amount);
  for (uint32_t relay = 0; relay < relays.size(); ++relay) {
    Spans lost;
    for (const scenario::Event& event : scenario.events) {
      if (event.empties_disk() && scenario::has(event.relays, relay))
        lost |= Span{event.when.begin, facts.first_statement(relay, event.when.end)};
    }
    relays[relay].lacks.push_back({lost, time});
  }
}

std::vector<RelayConditions> relays_of(const scenario::Plan& plan, const Facts& facts) {
  std::vector<RelayConditions> relays = scenario::relay_conditions(plan);
  for (uint32_t relay = 0; relay < relays.size(); ++relay) {
    for (const Span& life : relays[relay].slow_running) {
      relays[relay].work_lost |= life & ~announced_work(relays, facts, relay, life.begin);
    }
  }
  if (plan.scenario.long_backlogs) {
    find_backlogs(relays, facts);
    add_lost_prefixes(relays, plan.scenario, facts);
  }
  return relays;
}

Conditions conditions_of(const PlannedWays& ways) {
  const scenario::Plan& plan = ways.plan;
  const scenario::Scenario& scenario = plan.scenario;
  Conditions conditions{
      .run = plan.run,
      .relays = ways.reach.relays(),
      .links = ways.chains,
      .attacked = scenario.during<scenario::Flood>() | scenario.during<scenario::Greedy>(),
      .poisoned = !(scenario.during<scenario::Poison>() & plan.run).empty() ||
                  std::ranges::count(plan.rogues, scenario::Rogue::Kind::invalid,
                                     &scenario::PlannedRogue::kind) > 0,
      .leeway = {.disorder = 50ms}};
  for (uint32_t number = 0; number < plan.clients.size(); ++number) {
    const scenario::ClientClass& group = scenario.class_of(number);
    // A rogue stands between its client and the link, so the client's statuses say nothing.
    ClientConditions& client = conditions.clients.emplace_back(ClientConditions{
        .name = group.name,
        .running = Span{group.join_at.value_or(-kForever)} & ~ways.chains.rogue(number),
        .joined = group.join_at,
        .uplink_seconds_per_byte = plan.uplink_seconds_per_byte(number)});
    for (uint32_t relay = 0; relay < scenario.relays; ++relay)
      client.relays.push_back({ways.reach.path(number, relay)});
    for (size_t relay = 0; const Spans& answered : ways.chains.answered(number))
      client.relays[relay++].impaired = answered;
    for (const Spans& path : ways.chains.hidden_paths(number)) client.hidden.push_back({path});
    client.hidden_addresses = plan.clients[number].hidden.size();
  }
  return conditions;
}

}  // namespace

PlannedWays::PlannedWays(const scenario::Plan& run_plan, const Facts& facts)
    : plan(run_plan),
      reach(plan, relays_of(plan, facts)),
      chains(plan, reach, facts.known, facts.hidden) {}

PlannedDuties::PlannedDuties(const scenario::Plan& run_plan, const Facts& run_facts)
    : PlannedWays(run_plan, run_facts), Duties(conditions_of(*this), run_facts) {}

}  // namespace tessera::check
