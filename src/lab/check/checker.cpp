#include "check/checker.h"

#include <fmt/format.h>

namespace tessera::check {
namespace {

using Kind = Record::Kind;
using scenario::kClientDeadline;
using scenario::kMeshDeadline;
using scenario::kStaleDeadline;

// How far records of different processes or hosts may be out of order.
constexpr Duration kClockTolerance = 50ms;
// How far a signed time may be ahead of the relay's true clock.
constexpr Duration kTimestampTolerance = 1s;

std::string when(Duration moment) {
  return moment >= kForever ? "never" : fmt::format("at {:.3f} s", to_seconds(moment));
}

std::string lateness(Span due, Duration done) {
  return fmt::format("due from {:.3f} s by {:.3f} s, done {}", to_seconds(due.begin),
                     to_seconds(due.end), when(done));
}

// The first moment of `spans` from `moment` on.
Duration first_from(const Spans& spans, Duration moment) {
  const Spans later = spans & Span{moment};
  return later.empty() ? kForever : later.begin()->begin;
}

class Checker {
 public:
  explicit Checker(const Duties& duties)
      : duties_(duties), plan_(duties.plan), facts_(duties.facts), relays_(plan_.scenario.relays) {}

  Findings run(const History& history) {
    for (size_t block = 0; block < facts_.blocks.size(); ++block) {
      if (!facts_.blocks[block].submit->valid) continue;
      check_submission(block);
      for (uint32_t relay = 0; relay < relays_; ++relay) check_mesh(block, relay);
      for (const Cohort& cohort : duties_.cohorts) check_delivery(block, cohort);
    }
    for (const Record& record : history) {
      if (record.kind == Kind::saved) check_receipts(record);
      if (record.kind == Kind::announce) check_timestamp(record);
      check_validity(record);
    }
    for (uint32_t relay = 0; relay < relays_; ++relay) {
      check_announced_work(relay);
      check_resync(relay);
    }
    for (uint32_t client = 0; client < facts_.clients.size(); ++client) check_tips(client);
    for (const Cohort& cohort : duties_.cohorts) check_staleness(cohort);

    for (auto& [key, violation] : found_) findings_.violations.push_back(std::move(violation));
    std::ranges::stable_sort(findings_.violations, {}, &Violation::at);
    return findings_;
  }

 private:
  template <class... Args>
  void broke(int promise, const std::string& rule, Duration at, fmt::format_string<Args...> example,
             Args&&... args) {
    Violation& violation = found_[{promise, rule}];
    if (violation.count++ > 0 && violation.at <= at) return;
    violation = {promise, rule, at, fmt::format(example, std::forward<Args>(args)...),
                 violation.count};
  }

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
      can_give |= duties_.reach.path(client, relay) & able;
      if (!block.given[relay].empty()) given |= Span{block.given[relay][0]} & duties_.live[relay];
    }
    const uint32_t pool = block.submit->who;
    const Duration done = first_from(given, -kForever);
    for (const Span& chance : can_give& Span{block.submit->at}) {
      const Duration allowed =
          scenario::kSubmitDeadline + plan_.uplink_time(pool, backlog(block, chance.begin));
      const std::vector<Span> due = duties_.deadlines(chance, allowed);
      if (due.empty() || done <= due[0].end) continue;
      broke(1, fmt::format("{} was late at the first relay", name(index)), due[0].end,
            "pool {}: {}", pool, lateness(due[0], done));
    }
  }

  void check_mesh(size_t index, uint32_t relay) {
    const BlockFacts& block = facts_.blocks[index];
    const Spans& on_disk = duties_.blocks[index].on_disk[relay];
    for (const Span& due : duties_.deadlines(duties_.blocks[index].owed[relay], kMeshDeadline)) {
      const Duration done = first_from(on_disk, due.begin);
      note_wait(findings_.relay_wait, due.begin, done);
      if (done <= due.end) continue;
      broke(1, fmt::format("{} was late at a relay", name(index)), due.end, "relay {}: {}", relay,
            lateness(due, done));
      if (block.saved < due.begin) {
        broke(3, fmt::format("saved {} was not copied on in time", name(index)), due.end,
              "relay {}: {}", relay, lateness(due, done));
      }
    }
    if (scenario::has(facts_.inspected & ~block.stored, relay) && on_disk.contains(plan_.run.end)) {
      broke(3, fmt::format("{} vanished from a disk that was not lost", name(index)), plan_.run.end,
            "relay {} held it {}", relay, when(on_disk.around(plan_.run.end)->begin));
    }
  }

  void check_delivery(size_t index, const Cohort& cohort) {
    const BlockFacts& block = facts_.blocks[index];
    const Spans attacked =
        plan_.scenario.during<scenario::Flood>() | plan_.scenario.during<scenario::Greedy>();
    for (const Span& due :
         duties_.deadlines(cohort.through(duties_.blocks[index].owed), kClientDeadline)) {
      const bool under_attack = !(attacked & due).empty();
      for (const uint32_t client : cohort.clients) {
        const Duration bytes = duties_.predates(block, client) ? due.begin : block.have[client];
        const Duration done = std::max(bytes, facts_.clients[client].reached(block.submit->work));
        const std::string_view what = bytes > due.end ? "bytes" : "tip";
        note_wait(findings_.client_wait, due.begin, done);
        if (done <= due.end) continue;

        for (const int promise : under_attack ? std::vector{2, 7} : std::vector{2}) {
          broke(promise, fmt::format("{} was late at a client", name(index)), due.end,
                "client {} ({}), {}: {}", client, plan_.scenario.class_of(client).name, what,
                lateness(due, done));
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
    if (holders >= 2) return;
    broke(3, "a block counted as saved before two relays held it", saved.at, "{}: held by {}",
          facts_.name(saved.block), holders);
  }

  // Only what is known to be valid passes, so poison needs no record of its own.
  void check_validity(const Record& record) {
    const bool by_relay = record.kind == Kind::held || record.kind == Kind::stored ||
                          record.kind == Kind::announce || record.kind == Kind::sign;
    const bool by_client = record.kind == Kind::have || record.kind == Kind::tip;
    if (!by_relay && !by_client && record.kind != Kind::saved) return;
    if (!facts_.valid_work(record.block)) {
      broke(5,
            by_relay ? "a relay held or announced an invalid block"
                     : "a client took an invalid block",
            record.at, "{} {}: {}", by_relay ? "relay" : "client", record.who,
            facts_.name(record.block));
      return;
    }
    const BlockFacts* block = facts_.find(record.block);
    if (record.kind == Kind::announce && block && !held_by(*block, record.who, record.at)) {
      broke(5, "a relay announced a block before it had validated it", record.at, "relay {}: {}",
            record.who, facts_.name(record.block));
    }
  }

  void check_announced_work(uint32_t relay) {
    const auto check_order = [&](const std::vector<const Record*>& order) {
      for (size_t i = 1; i < order.size(); ++i) {
        const Record& before = *order[i - 1];
        const Record& after = *order[i];
        if (after.work < before.work) {
          broke(4, "a relay announced less work than before", after.at, "relay {}: {} after {}",
                relay, facts_.name(after.block), facts_.name(before.block));
        } else if (after.seq < before.seq ||
                   (after.seq == before.seq && after.block != before.block)) {
          broke(4, "a relay's seq does not order its announcements", after.at,
                "relay {}: {} after {}", relay, after.seq, before.seq);
        }
      }
    };
    std::vector<const Record*> statements = facts_.statements[relay];
    for (const Record* statement : statements) {
      if (facts_.valid_work(statement->block).value_or(statement->work) == statement->work)
        continue;
      broke(4, "a relay announced work that its tip does not have", statement->at, "relay {}: {}",
            relay, facts_.name(statement->block));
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
        broke(4, "a restarted relay advertised before it had resynced", (*first)->at,
              "relay {}: {}", relay, facts_.name((*first)->block));
      }
    }
  }

  void check_tips(uint32_t client) {
    const Record* before = nullptr;
    for (const Record* tip : facts_.clients[client].tips) {
      const BlockFacts* block = facts_.find(tip->block);
      const auto wrong = [&](const char* rule) {
        broke(6, rule, tip->at, "client {}: {}", client, facts_.name(tip->block));
      };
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
    broke(8, "an announcement's time is missing or in the future", announce.at,
          "relay {}: time_ms {}", announce.who, announce.time_ms);
  }

  // When some valid block had more work than the client's tip.
  Spans behind(uint32_t client) const {
    Spans spans;
    for (const BlockFacts& block : facts_.blocks) {
      if (block.submit->valid)
        spans |= Span{block.submit->at, facts_.clients[client].reached(block.submit->work)};
    }
    return spans;
  }

  void check_staleness(const Cohort& cohort) {
    const Spans must_be_stale = (cohort.unheard & plan_.run).settled(kStaleDeadline);
    for (const uint32_t client : cohort.clients) {
      const Spans& stale = facts_.clients[client].stale;
      const std::string& group = plan_.scenario.class_of(client).name;
      for (const Span& span : must_be_stale) {
        const Duration cut = span.begin - kStaleDeadline;
        note_wait(findings_.stale_wait, cut, first_from(stale, cut));
      }
      for (const Span& span : must_be_stale & ~stale) {
        broke(8, "a cut-off client did not say stale", span.begin,
              "client {} ({}): cut off {}, stale {}", client, group,
              when(cohort.unheard.around(span.begin)->begin), when(first_from(stale, span.begin)));
      }
      // Otherwise a client that always said stale would pass. One that lacks a block is right to.
      if (stale.empty()) continue;
      for (const Span& due :
           duties_.deadlines(stale & cohort.served & ~behind(client), kStaleDeadline)) {
        broke(8, "a client with a path stayed stale", due.end, "client {} ({}): {}", client, group,
              lateness(due, first_from(~stale, due.begin)));
      }
    }
  }

  const Duties& duties_;
  const scenario::Plan& plan_;
  const Facts& facts_;
  uint32_t relays_;
  std::map<std::pair<int, std::string>, Violation> found_;
  Findings findings_;
};

}  // namespace

Findings judge(const Duties& duties, const History& history) {
  return Checker(duties).run(history);
}

}  // namespace tessera::check
