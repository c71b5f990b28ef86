#include "check/checker.h"

namespace tessera::check {
namespace {

using Kind = Record::Kind;

// Relays that are started together are started one after another.
constexpr Duration kTogether = 1ms;

// The most work that the peer held at `moment`, short of any block that was damaged there and
// sound at none of `holders`.
ledger::Work fetchable_work(const Duties& duties, uint32_t peer, scenario::RelaySet holders,
                            Duration moment) {
  std::vector<bool> whole;
  ledger::Work most;
  for (const BlockFacts& block : duties.facts.blocks) {
    const BlockDuties& disks = duties.blocks[whole.size()];
    const bool sound = std::ranges::any_of(scenario::members(holders), [&](uint32_t holder) {
      return disks.intact[holder].contains(moment);
    });
    whole.push_back(sound && (!block.parent || whole[*block.parent]));
    if (whole.back() && disks.on_disk[peer].contains(moment)) most = std::max(most, block.work);
  }
  return most;
}

// `first` is what the relay first signed after the restart.
void check_resync(const Duties& duties, Duration restart, const Record& first, Findings& findings) {
  const uint32_t relay = first.who;
  const Span resync{std::min(restart + kTogether, first.at), first.at + 1ns};
  scenario::RelaySet running = 0;
  scenario::RelaySet steady = 0;
  for (uint32_t peer = 0; peer < duties.relays(); ++peer) {
    const Spans& runs = duties.conditions.relays[peer].slow_running;
    if (peer == relay || (runs & resync).empty()) continue;
    running |= scenario::only(peer);
    if ((duties.liveness.link(relay, peer) & runs).covers(resync)) steady |= scenario::only(peer);
  }
  std::vector<ledger::Work> bars;
  for (const uint32_t peer : scenario::members(steady))
    bars.push_back(fetchable_work(duties, peer, steady | scenario::only(relay), restart));
  if (bars.empty() || !(duties.conditions.relays[relay].unfit & resync).empty()) return;
  // With nothing in its way it must catch up with every peer that it could hear all along. Else
  // with whichever it heard, and a peer that may have answered and then gone sets no bar.
  const ledger::Work bar = duties.liveness.able_to_resync(relay).covers(resync)
                               ? std::ranges::max(bars)
                           : steady == running ? std::ranges::min(bars)
                                               : ledger::Work{};
  if (first.work >= bar) return;
  findings.broke(4, "a restarted relay advertised before it had resynced", first.at, "relay {}: {}",
                 relay, duties.facts.name(first.block));
}

}  // namespace

void judge_restarts(const Duties& duties, const History& history, Findings& findings) {
  for (uint32_t relay = 0; relay < duties.relays(); ++relay) {
    const Spans overdue = duties.liveness.overdue(relay) & duties.live[relay];
    for (const Span& late : overdue& duties.conditions.run) {
      findings.missed(4, "a relay took too long over its backlog", late.begin, kForever,
                      "relay {} {}", relay, when(late.begin));
    }
  }
  std::vector<Duration> signed_at(duties.relays(), -kForever);
  for (const Record& record : history) {
    if (record.kind == Kind::silent) {
      const Span silence{record.at, duties.facts.first_statement(record.who, record.at)};
      for (const Span& wrong : duties.live[record.who] & silence & duties.conditions.run) {
        findings.missed(4, "a live relay was silent", wrong.begin, kForever,
                        "relay {} {}; its reason {}: {}", record.who, when(wrong.begin),
                        when(record.at), record.reason);
      }
    }
    if (record.kind != Kind::sign) continue;
    const Span since{std::exchange(signed_at[record.who], record.at) + 1ns, record.at + 1ns};
    for (const Span& crash : duties.conditions.relays[record.who].crashes) {
      if (!since.contains(crash.end)) continue;
      findings.tested[4] = true;
      check_resync(duties, crash.end, record, findings);
    }
  }
}

}  // namespace tessera::check
