#include "check/checker.h"

#include "check/roster_rule.h"
#include "check/status_rules.h"

namespace tessera::check {
namespace {

using Kind = Record::Kind;
using scenario::kClientDeadline;
using scenario::kMeshDeadline;

// How far records of different processes or hosts may be out of order.
constexpr Duration kClockTolerance = 50ms;
// The mesh has 2 s to make a second copy, and the rest is for receipts that are lost.
constexpr Duration kSaveDeadline = 5s;
// How far a signed time may be ahead of the relay's true clock.
constexpr Duration kTimestampTolerance = 1s;

class Checker {
 public:
  explicit Checker(const Duties& duties)
      : duties_(duties), plan_(duties.plan), facts_(duties.facts), relays_(plan_.scenario.relays) {}

  Findings run(const History& history) {
    if (!(plan_.scenario.during<scenario::Poison>() & plan_.run).empty())
      findings_.tested[5] = true;
    for (const scenario::PlannedRogue& rogue : plan_.rogues) {
      if (rogue.kind == scenario::Rogue::Kind::invalid) findings_.tested[5] = true;
    }
    for (size_t block = 0; block < facts_.blocks.size(); ++block) {
      if (!facts_.blocks[block].submit->valid) {
        findings_.tested[5] = true;
        continue;
      }
      check_submission(block);
      check_saving(block);
      for (uint32_t relay = 0; relay < relays_; ++relay) check_mesh(block, relay);
      for (const Cohort& cohort : duties_.cohorts) check_delivery(block, cohort);
    }
    for (const Record& record : history) {
      if (record.kind == Kind::saved) check_receipts(record);
      if (record.kind == Kind::announce) check_timestamp(record);
      if (record.kind == Kind::crash) {
        findings_.broke(kCrash, "a relay's process ended unasked", record.at, "relay {} {}: {}",
                        record.who, when(record.at), record.reason);
      }
      check_validity(record);
    }
    for (uint32_t relay = 0; relay < relays_; ++relay) {
      check_announced_work(relay);
      check_resync(relay);
    }
    for (uint32_t client = 0; client < facts_.clients.size(); ++client) check_tips(client);
    judge_statuses(duties_, findings_);
    judge_rosters(duties_, history, findings_);
    std::ranges::stable_sort(findings_.violations, {}, &Violation::at);
    return findings_;
  }

 private:
  void note_wait(Duration& longest, Duration since, Duration done) const {
    longest = std::max(longest, std::min(done, plan_.run.end) - since);
  }

  std::string name(size_t block) const { return facts_.name(facts_.blocks[block].submit->block); }

  // What the pool's uplink must carry from `moment` on to deliver a block: that one, and its
  // earlier ones that are still to reach a relay. Later blocks earn it no time.
  size_t backlog(const BlockFacts& last, Duration moment) const {
    size_t bytes = last.submit->amount;
    for (const BlockFacts& block : facts_.blocks) {
      if (block.submit->who != last.submit->who || block.number >= last.number) continue;
      Duration given = kForever;
      for (const auto& times : block.given) {
        if (!times.empty()) given = std::min(given, times[0]);
      }
      const bool refused = given == kForever && !block.submit->valid;
      if (given > moment && !refused) bytes += block.submit->amount;
    }
    return bytes;
  }

  void check_submission(size_t index) {
    const BlockFacts& block = facts_.blocks[index];
    const uint32_t client = plan_.scenario.client_of_pool(block.submit->who);
    Spans can_give;
    Spans given;
    for (uint32_t relay = 0; relay < relays_; ++relay) {
      const Spans& able =
          block.parent ? duties_.blocks[*block.parent].owed[relay] : duties_.live[relay];
      can_give |= duties_.ways_of(client).to_relay[relay] & able;
      if (!block.given[relay].empty()) given |= Span{block.given[relay][0]} & duties_.live[relay];
    }
    const uint32_t pool = block.submit->who;
    const Duration done = first_from(given, -kForever);
    for (const Span& chance : can_give& Span{block.submit->at}) {
      const Duration allowed =
          scenario::kSubmitDeadline + plan_.uplink_time(pool, backlog(block, chance.begin));
      const std::vector<Span> due = duties_.deadlines(chance, allowed);
      if (due.empty()) continue;
      findings_.tested[1] = true;
      if (done <= due[0].end) continue;
      findings_.missed(1, fmt::format("{} was late at the first relay", name(index)), due[0].end,
                       done, "pool {}: {}", pool, lateness(due[0], done));
    }
  }

  // Otherwise a pool that never said saved would pass.
  void check_saving(size_t index) {
    const BlockFacts& block = facts_.blocks[index];
    const uint32_t pool = block.submit->who;
    std::vector<Spans> has_partner(relays_);
    for (uint32_t relay = 0; relay < relays_; ++relay) {
      for (uint32_t peer = 0; peer < relays_; ++peer) {
        if (peer != relay) has_partner[relay] |= duties_.reach.connected(relay, peer);
      }
      has_partner[relay] = has_partner[relay] & duties_.blocks[index].owed[relay];
    }
    const Spans can_save =
        duties_.ways_of(plan_.scenario.client_of_pool(pool)).through(has_partner);
    for (const Span& due : duties_.deadlines(can_save, kSaveDeadline)) {
      findings_.tested[3] = true;
      if (block.saved <= due.end) continue;
      findings_.missed(3, fmt::format("{} was not saved, though two relays were live", name(index)),
                       due.end, block.saved, "pool {}: {}", pool, lateness(due, block.saved));
    }
  }

  void check_mesh(size_t index, uint32_t relay) {
    const BlockFacts& block = facts_.blocks[index];
    const Spans& on_disk = duties_.blocks[index].on_disk[relay];
    for (const Span& due : duties_.deadlines(duties_.blocks[index].owed[relay], kMeshDeadline)) {
      const Duration done = first_from(on_disk, due.begin);
      note_wait(findings_.relay_wait, due.begin, done);
      findings_.tested[1] = true;
      if (done <= due.end) continue;
      findings_.missed(1, fmt::format("{} was late at a relay", name(index)), due.end, done,
                       "relay {}: {}", relay, lateness(due, done));
      if (block.saved < due.begin) {
        findings_.missed(3, fmt::format("saved {} was not copied on in time", name(index)), due.end,
                         done, "relay {}: {}", relay, lateness(due, done));
      }
    }
    if (scenario::has(facts_.inspected & ~block.stored, relay) && on_disk.contains(plan_.run.end)) {
      findings_.broke(3, fmt::format("{} vanished from a disk that was not lost", name(index)),
                      plan_.run.end, "relay {} held it {}", relay,
                      when(on_disk.around(plan_.run.end)->begin));
    }
  }

  void check_delivery(size_t index, const Cohort& cohort) {
    const BlockFacts& block = facts_.blocks[index];
    const Spans attacked =
        plan_.scenario.during<scenario::Flood>() | plan_.scenario.during<scenario::Greedy>();
    for (const Span& due :
         duties_.deadlines(cohort.through(duties_.blocks[index].owed), kClientDeadline)) {
      const bool under_attack = !(attacked & due).empty();
      findings_.tested[2] = true;
      if (under_attack) findings_.tested[7] = true;
      for (const uint32_t client : cohort.clients) {
        const Duration bytes = duties_.predates(block, client) ? due.begin : block.have[client];
        const Duration done = std::max(bytes, facts_.clients[client].reached(block.submit->work));
        const std::string_view what = bytes > due.end ? "bytes" : "tip";
        note_wait(findings_.client_wait, due.begin, done);
        if (done <= due.end) continue;

        for (const int promise : under_attack ? std::vector{2, 7} : std::vector{2}) {
          findings_.missed(promise, fmt::format("{} was late at a client", name(index)), due.end,
                           done, "client {} ({}), {}: {}", client,
                           plan_.scenario.class_of(client).name, what, lateness(due, done));
        }
      }
    }
  }

  bool held_by(const BlockFacts& block, uint32_t relay, Duration moment) const {
    return relay < relays_ && !block.held[relay].empty() &&
           block.held[relay][0] <= moment + kClockTolerance;
  }

  void check_receipts(const Record& saved) {
    const BlockFacts* block = facts_.find(saved.block);
    if (!block) return;
    const auto holders =
        std::ranges::count_if(scenario::members(saved.relays),
                              [&](uint32_t relay) { return held_by(*block, relay, saved.at); });
    findings_.tested[3] = true;
    if (holders >= 2) return;
    findings_.broke(3, "a block counted as saved before two relays held it", saved.at,
                    "{}: held by {}", facts_.name(saved.block), holders);
  }

  // Only what is known to be valid passes, so poison needs no record of its own.
  void check_validity(const Record& record) {
    const bool by_relay = record.kind == Kind::held || record.kind == Kind::stored ||
                          record.kind == Kind::announce || record.kind == Kind::sign;
    const bool by_client = record.kind == Kind::have || record.kind == Kind::tip;
    if (!by_relay && !by_client && record.kind != Kind::saved) return;
    if (!facts_.valid_work(record.block)) {
      findings_.broke(5,
                      by_relay ? "a relay held or announced an invalid block"
                               : "a client took an invalid block",
                      record.at, "{} {}: {}", by_relay ? "relay" : "client", record.who,
                      facts_.name(record.block));
      return;
    }
    const BlockFacts* block = facts_.find(record.block);
    if (record.kind == Kind::announce && block && !held_by(*block, record.who, record.at)) {
      findings_.broke(5, "a relay announced a block before it had validated it", record.at,
                      "relay {}: {}", record.who, facts_.name(record.block));
    }
  }

  void check_announced_work(uint32_t relay) {
    const auto check_order = [&](const std::vector<const Record*>& order) {
      for (size_t i = 1; i < order.size(); ++i) {
        const Record& before = *order[i - 1];
        const Record& after = *order[i];
        if (after.work < before.work) {
          findings_.broke(4, "a relay announced less work than before", after.at,
                          "relay {}: {} after {}", relay, facts_.name(after.block),
                          facts_.name(before.block));
        } else if (after.seq < before.seq ||
                   (after.seq == before.seq && after.block != before.block)) {
          findings_.broke(4, "a relay's seq does not order its announcements", after.at,
                          "relay {}: {} after {}", relay, after.seq, before.seq);
        }
      }
    };
    std::vector<const Record*> statements = facts_.statements[relay];
    for (const Record* statement : statements) {
      if (facts_.valid_work(statement->block).value_or(statement->work) == statement->work)
        continue;
      findings_.broke(4, "a relay announced work that its tip does not have", statement->at,
                      "relay {}: {}", relay, facts_.name(statement->block));
    }
    // Clients may see announcements out of order, but the relay's own trace cannot be.
    std::vector<const Record*> traced = statements;
    std::erase_if(traced, [](const Record* record) { return record->kind != Kind::sign; });
    check_order(traced);
    std::ranges::stable_sort(statements, {}, &Record::seq);
    check_order(statements);
  }

  ledger::Work work_on_disk(uint32_t relay, Duration moment) const {
    ledger::Work most;
    for (size_t index = 0; index < facts_.blocks.size(); ++index) {
      if (duties_.blocks[index].on_disk[relay].contains(moment)) {
        most = std::max(most, facts_.blocks[index].submit->work);
      }
    }
    return most;
  }

  // Whichever peer it heard, a restarted relay must have caught up with that one.
  void check_resync(uint32_t relay) {
    for (const scenario::Event& event : plan_.scenario.events) {
      const auto* kill = event.as<scenario::Kill>();
      if (!kill || kill->part == scenario::Part::fast || !scenario::has(event.relays, relay))
        continue;
      const Duration restart = event.when.end;
      const auto first = std::ranges::find_if(facts_.statements[relay], [&](const Record* record) {
        return record->kind == Kind::sign && record->at >= restart;
      });
      if (first == facts_.statements[relay].end()) continue;
      findings_.tested[4] = true;
      const Span resync{restart, (*first)->at + 1ns};
      std::optional<ledger::Work> least;
      for (uint32_t peer = 0; peer < relays_; ++peer) {
        if (peer == relay || (duties_.reach.slow_path_running(peer) & resync).empty()) continue;
        // A peer that may have answered and then gone sets no bar.
        const bool steady =
            (duties_.reach.link(relay, peer) & duties_.reach.slow_path_running(peer))
                .covers(resync);
        const ledger::Work work = steady ? work_on_disk(peer, restart) : ledger::Work{};
        least = std::min(least.value_or(work), work);
      }
      if (least && (*first)->work < *least) {
        findings_.broke(4, "a restarted relay advertised before it had resynced", (*first)->at,
                        "relay {}: {}", relay, facts_.name((*first)->block));
      }
    }
  }

  void check_tips(uint32_t client) {
    const Record* before = nullptr;
    for (const Record* tip : facts_.clients[client].tips) {
      const BlockFacts* block = facts_.find(tip->block);
      const auto wrong = [&](const char* rule) {
        findings_.broke(6, rule, tip->at, "client {}: {}", client, facts_.name(tip->block));
      };
      if (before) findings_.tested[6] = true;
      if (before && tip->work <= before->work) wrong("a tip moved to no more work");
      if (block && tip->work != block->submit->work) wrong("a tip has the wrong work");
      if (block && block->have[client] > tip->at + kClockTolerance) wrong("a tip was not held");
      before = tip;
    }
  }

  void check_timestamp(const Record& announce) {
    double ahead_s = 0;
    for (const scenario::Event& event : plan_.scenario.events) {
      const auto* clock = event.as<scenario::Clock>();
      if (clock && scenario::has(event.relays, announce.who)) ahead_s += std::abs(clock->skew_s);
    }
    const Duration claimed = (announce.time_ms - facts_.start_ms.value_or(0)) * 1ms;
    const bool future =
        facts_.start_ms && claimed > announce.at + from_seconds(ahead_s) + kTimestampTolerance;
    if (announce.time_ms > 0 && !future) return;
    findings_.broke(8, "an announcement's time is missing or in the future", announce.at,
                    "relay {}: time_ms {}", announce.who, announce.time_ms);
  }

  const Duties& duties_;
  const scenario::Plan& plan_;
  const Facts& facts_;
  uint32_t relays_;
  Findings findings_;
};

}  // namespace

Findings judge(const Duties& duties, const History& history) {
  return Checker(duties).run(history);
}

}  // namespace tessera::check
