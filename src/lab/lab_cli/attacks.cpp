#include "lab_cli/attacks.h"

#include "base/error.h"
#include "lab_cli/network.h"

namespace tessera::lab {
namespace {

using scenario::Poison;

// Unless `bytes` says otherwise, flawed blocks are as large as the true ones while one core can
// sign them as they go, and at least large enough for any flaw.
constexpr double kPoisonBytesPerS = 1'500'000;
constexpr size_t kLeastPoisonBytes = 1'000;
// Poison builds on a block that the relays have had time to get, so that they must validate it.
constexpr Duration kPoisonParentAge = 500ms;
// A flood is set up this long before it starts, so that it has its full rate from the first moment.
constexpr Duration kFloodLead = 1s;
// Longer than a relay takes to admit one more client.
constexpr Duration kListingCheck = 4s;

}  // namespace

std::unique_ptr<adversary::Attack> list_silent_servers(const scenario::Scenario& scenario,
                                                       wire::RosterPtr roster,
                                                       scenario::RelaySet here,
                                                       swarm::Venue& venue) {
  const uint32_t count = scenario.silent_servers;
  if (count == 0 || here == 0) return nullptr;
  auto servers = adversary::silent_servers({std::move(roster), scenario::members(here),
                                            silent_server_address(0), count, scenario.seed, &venue},
                                           count);
  const uint64_t wanted = uint64_t{count} * std::popcount(here);
  for (uint64_t before = UINT64_MAX; servers->tally().listed < wanted;
       venue.sleep_for(kListingCheck)) {
    const adversary::Tally tally = servers->tally();
    const uint64_t steps = tally.admitted + tally.listed;
    if (std::exchange(before, steps) != steps) continue;
    throw InputError("the relays took only {} of the silent servers' {} listings", tally.listed,
                     wanted);
  }
  return servers;
}

Attacks::Attacks(const scenario::Plan& plan, Blocks& blocks, const RunClock& clock,
                 wire::RosterPtr roster, scenario::RelaySet here)
    : plan_(plan), blocks_(blocks), clock_(clock), roster_(std::move(roster)), here_(here) {
  for (const scenario::Event& event : plan.scenario.events) {
    if (!event.as<Poison>() && !event.as<scenario::Flood>() && !event.as<scenario::Greedy>())
      continue;
    Running& attack = attacks_.emplace_back(Running{&event});
    if (event.as<Poison>() && (event.relays & here) != 0)
      attack.poisoner = adversary::poisoner(scope(&event));
  }
  for (size_t index = 0; index < plan.blocks.size() && !forger_ && here != 0; ++index) {
    if (!blocks.planned(index).block) forger_ = adversary::poisoner(scope(nullptr));
  }
}

adversary::Scope Attacks::scope(const scenario::Event* event) const {
  const scenario::Scenario& scenario = plan_.scenario;
  const size_t number = event ? 1 + event - scenario.events.data() : 0;
  adversary::Scope scope{roster_,
                         scenario::members(event ? event->relays & here_ : here_),
                         attack_address(number),
                         kAddressesPerAttack,
                         scenario.seed + number,
                         &clock_.venue()};
  if (!event || !event->as<scenario::Flood>()) return scope;
  for (const uint32_t relay : std::exchange(scope.relays, {})) {
    for (const uint32_t front : scenario::members(event->fronts)) {
      scope.relays.push_back(relay);
      scope.addresses.push_back(front * scenario.prefixes_per_relay);
    }
  }
  return scope;
}

void Attacks::schedule(Timeline& timeline, Clients& clients) {
  for (Running& attack : attacks_) {
    if ((attack.event->relays & here_) == 0) continue;
    const auto* poison = attack.event->as<Poison>();
    if (poison && poison->kind != Poison::Kind::flawed) {
      race_blocks(attack, timeline);
    } else {
      const Duration lead = attack.event->as<scenario::Flood>() ? kFloodLead : 0s;
      timeline.add(attack.event->when.begin - lead, [&] { launch(attack, clients); });
    }
  }
  for (size_t index = 0; const scenario::PlannedBlock& planned : plan_.blocks) {
    const miner::Mined& mined = blocks_.planned(index++);
    if (!mined.block && forger_) timeline.add(planned.at, [&] { forger_->offer(mined.bytes); });
  }
}

void Attacks::race_blocks(Running& attack, Timeline& timeline) {
  for (size_t index = 0; const scenario::PlannedBlock& planned : plan_.blocks) {
    const ledger::BlockPtr& block = blocks_.planned(index++).block;
    if (!planned.valid || !attack.event->when.contains(planned.at)) continue;
    timeline.add(planned.at, [&attack, &block] {
      ++attack.blocks;
      if (attack.event->as<Poison>()->kind == Poison::Kind::mutant) {
        attack.poisoner->offer_mutant(*block);
      } else {
        attack.poisoner->offer_stalled(*block);
      }
    });
  }
}

// As an errand, since making or ending an attack may take longer than the timeline has.
void Attacks::launch(Running& attack, Clients& clients) {
  const auto* flood = attack.event->as<scenario::Flood>();
  std::vector<wire::Endpoint> spoof;
  if (flood && flood->spoof_clients) spoof = clients.endpoints();
  attack.errand = clock_.venue().start_errand([this, &attack, spoof = std::move(spoof)] {
    return attack.poisoner ? send_flawed_block(attack) : start_or_end_load(attack, spoof);
  });
}

Instant Attacks::start_or_end_load(Running& attack, const std::vector<wire::Endpoint>& spoof) {
  if (attack.load) {
    attack.tally = std::exchange(attack.load, nullptr)->tally();
    return kNever;
  }
  const scenario::Event& event = *attack.event;
  using enum adversary::FloodKind;
  constexpr std::array kKinds{hello, request, garbage, mixed, replay};
  const auto* flood = event.as<scenario::Flood>();
  const auto* greedy = event.as<scenario::Greedy>();
  const auto targets = static_cast<uint32_t>(std::popcount(event.relays));
  const double share = static_cast<double>(std::popcount(event.relays & here_)) / targets;
  attack.load =
      flood ? adversary::flood(scope(&event), {kKinds[static_cast<size_t>(flood->kind)],
                                               flood->packets_per_s * share, spoof,
                                               clock_.instant(event.when.begin), flood->train})
            : adversary::greedy(scope(&event),
                                {greedy->clients, blocks_.prefix(),
                                 clock_.instant(event.when.begin + greedy->quiet), greedy->join_gap,
                                 greedy->renew, greedy->modest, greedy->lanes, targets});
  return clock_.instant(std::min(event.when.end, plan_.run.end));
}

Instant Attacks::send_flawed_block(Running& attack) {
  const Poison& poison = *attack.event->as<Poison>();
  const scenario::Span when = attack.event->when;
  if (clock_.now() >= when.end) return kNever;
  const size_t affordable =
      std::min(plan_.largest_block(), static_cast<size_t>(kPoisonBytesPerS / poison.per_s));
  const size_t bytes = poison.bytes.value_or(std::max(affordable, kLeastPoisonBytes));
  const miner::Flaw flaw = poison.flaws[attack.blocks++ % poison.flaws.size()];
  attack.poisoner->offer(blocks_.mine_poison(flaw, bytes, clock_.now() - kPoisonParentAge).bytes);
  return clock_.instant(when.begin +
                        static_cast<int64_t>(attack.blocks) * from_seconds(1 / poison.per_s));
}

uint64_t Attacks::stop(check::Measurements& measured) {
  uint64_t flood_sent = 0;
  uint64_t poison_blocks = 0;
  check::Json tallies = check::Json::array();
  for (Running& attack : attacks_) {
    if (attack.errand) attack.errand->finish();
    const adversary::Attack* running = attack.load ? attack.load.get() : attack.poisoner.get();
    const adversary::Tally tally = running != nullptr ? running->tally() : attack.tally;
    if (attack.event->as<scenario::Flood>()) flood_sent += tally.sent;
    poison_blocks += attack.blocks;
    tallies.push_back({{"do", attack.event->name},
                       {"details", attack.event->details},
                       {"sent", tally.sent},
                       {"received_bytes", tally.received_bytes},
                       {"admitted", tally.admitted},
                       {"blocks", attack.blocks},
                       {"offers", tally.offers}});
  }
  attacks_.clear();
  forger_.reset();
  measured.details["poison_blocks"] = poison_blocks;
  measured.details["attacks"] = std::move(tallies);
  return flood_sent;
}

}  // namespace tessera::lab
