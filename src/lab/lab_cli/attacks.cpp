#include "lab_cli/attacks.h"

#include <condition_variable>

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
                                                       wire::RosterPtr roster) {
  const uint32_t count = scenario.silent_servers;
  if (count == 0) return nullptr;
  auto servers = adversary::silent_servers(
      {std::move(roster), scenario::members(scenario::all_of(scenario.relays)),
       silent_server_address(0), count, scenario.seed},
      count);
  const uint64_t wanted = uint64_t{count} * scenario.relays;
  for (uint64_t before = UINT64_MAX; servers->tally().listed < wanted;
       std::this_thread::sleep_for(kListingCheck)) {
    const adversary::Tally tally = servers->tally();
    const uint64_t steps = tally.admitted + tally.listed;
    if (std::exchange(before, steps) != steps) continue;
    throw InputError("the relays took only {} of the silent servers' {} listings", tally.listed,
                     wanted);
  }
  return servers;
}

Attacks::Attacks(const scenario::Plan& plan, Blocks& blocks, const RunClock& clock,
                 wire::RosterPtr roster)
    : plan_(plan), blocks_(blocks), clock_(clock), roster_(std::move(roster)) {
  for (const scenario::Event& event : plan.scenario.events) {
    if (event.as<Poison>()) {
      attacks_.push_back({&event, adversary::poisoner(scope(&event))});
    } else if (event.as<scenario::Flood>() || event.as<scenario::Greedy>()) {
      attacks_.push_back({&event});
    }
  }
  for (size_t index = 0; index < plan.blocks.size() && !forger_; ++index) {
    if (!blocks.planned(index).block) forger_ = adversary::poisoner(scope(nullptr));
  }
}

adversary::Scope Attacks::scope(const scenario::Event* event) const {
  const scenario::Scenario& scenario = plan_.scenario;
  const size_t number = event ? 1 + event - scenario.events.data() : 0;
  return {roster_, scenario::members(event ? event->relays : scenario::all_of(scenario.relays)),
          attack_address(number), kAddressesPerAttack, scenario.seed + number};
}

bool Attacks::wait_until(Duration at) const {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stopping_.get_token(), clock_.instant(at),
                                           [] { return false; });
  return !stopping_.stop_requested();
}

void Attacks::schedule(Timeline& timeline, Clients& clients) {
  for (Running& attack : attacks_) {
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
    if (!mined.block) timeline.add(planned.at, [&] { forger_->offer(mined.bytes); });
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

// On a thread of its own, since making or ending an attack may take longer than the timeline has.
void Attacks::launch(Running& attack, Clients& clients) {
  const scenario::Event& event = *attack.event;
  const auto* flood = event.as<scenario::Flood>();
  std::vector<wire::Endpoint> spoof;
  if (flood && flood->spoof_clients) spoof = clients.endpoints();
  attack.thread = std::async(std::launch::async, [&, flood, spoof = std::move(spoof)] {
    if (attack.poisoner) return send_flawed_blocks(attack);
    using enum adversary::FloodKind;
    constexpr std::array kKinds{hello, request, garbage, mixed, replay};
    const auto* greedy = event.as<scenario::Greedy>();
    const std::unique_ptr<adversary::Attack> running =
        flood ? adversary::flood(scope(&event),
                                 {kKinds[static_cast<size_t>(flood->kind)], flood->packets_per_s,
                                  spoof, clock_.instant(event.when.begin), flood->train})
              : adversary::greedy(scope(&event), {greedy->clients, blocks_.prefix(),
                                                  clock_.instant(event.when.begin + greedy->quiet),
                                                  greedy->join_gap, greedy->renew, greedy->modest});
    wait_until(std::min(event.when.end, plan_.run.end));
    return running->tally();
  });
}

adversary::Tally Attacks::send_flawed_blocks(Running& attack) {
  const Poison& poison = *attack.event->as<Poison>();
  const scenario::Span when = attack.event->when;
  const size_t affordable =
      std::min(plan_.largest_block(), static_cast<size_t>(kPoisonBytesPerS / poison.per_s));
  const size_t bytes = poison.bytes.value_or(std::max(affordable, kLeastPoisonBytes));
  for (Duration at = when.begin; std::max(at, clock_.now()) < when.end && wait_until(at);
       at += from_seconds(1 / poison.per_s)) {
    const miner::Flaw flaw = poison.flaws[attack.blocks++ % poison.flaws.size()];
    attack.poisoner->offer(blocks_.mine_poison(flaw, bytes, clock_.now() - kPoisonParentAge).bytes);
  }
  return attack.poisoner->tally();
}

uint64_t Attacks::stop(check::Measurements& measured) {
  stopping_.request_stop();
  uint64_t flood_sent = 0;
  uint64_t poison_blocks = 0;
  check::Json tallies = check::Json::array();
  for (Running& attack : attacks_) {
    const adversary::Tally tally =
        attack.thread.valid() ? attack.thread.get() : attack.poisoner->tally();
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
