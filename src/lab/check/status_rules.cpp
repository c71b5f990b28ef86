#include <numeric>

#include "check/checker.h"

namespace tessera::check {
namespace {

using Kind = Record::Kind;
using scenario::kStaleDeadline;

constexpr Duration kFreshDeadline = 6s;
// From a relay's signing to a client's hearing of it. A poll takes no longer.
constexpr Duration kTimeToHear = 1s;
// A client that gets a block this quickly has no reason to doubt meanwhile.
constexpr Duration kPromptDelivery = 1s;

// When a client first had a tip with so much work, and every block below it too.
class CaughtUp {
 public:
  // A block from before a joiner's first tip counts as always held, unless `as_fetched` and it or
  // its parent came.
  CaughtUp(const Duties& duties, uint32_t client, bool as_fetched)
      : facts_(duties.facts), said_(facts_.clients[client]) {
    const bool joiner = duties.conditions.clients[client].joined && !said_.tips.empty();
    const auto has_parent = [&](const BlockFacts& block) {
      return block.parent ? facts_.blocks[*block.parent].have[client] != kForever
                          : said_.tips.front()->work <= facts_.prefix_work;
    };
    for (const BlockFacts& block : facts_.blocks) {
      Duration has = block.valid ? block.have[client] : kForever;
      const bool owed = !joiner || block.released > said_.tips.front()->at;
      if (!owed && !(as_fetched && (has != kForever || has_parent(block)))) has = -kForever;
      whole_.push_back(block.parent ? std::max(has, whole_[*block.parent]) : has);
    }
    std::inclusive_scan(whole_.rbegin(), whole_.rend(), whole_.rbegin(), std::ranges::min);
  }

  Duration at(const ledger::Work& work) const {
    const size_t first = std::ranges::lower_bound(facts_.blocks, work, {}, &BlockFacts::work) -
                         facts_.blocks.begin();
    const bool of_the_run = work > facts_.prefix_work && first < whole_.size();
    return std::max(said_.reached(work), of_the_run ? whole_[first] : -kForever);
  }

 private:
  const Facts& facts_;
  const ClientFacts& said_;
  std::vector<Duration> whole_;  // By block: when it or a later one was held with its ancestors.
};

class StatusRules {
 public:
  StatusRules(const Duties& duties, Findings& findings)
      : duties_(duties),
        conditions_(duties.conditions),
        facts_(duties.facts),
        findings_(findings),
        stale_time_(kStaleDeadline + conditions_.leeway.timer) {
    for (uint32_t relay = 0; relay < duties.relays(); ++relay) {
      well_linked_.push_back(duties.live[relay] & duties.liveness.hears_half(relay, true));
      long_isolated_.push_back(
          (~duties.liveness.hears_half(relay, false)).settled(kNoticeTime + stale_time_));
    }
    for (const BlockFacts& block : facts_.blocks) {
      const Spans& wanted = duties.blocks[announced_.size()].wanted;
      std::vector<Spans>& by_relay = announced_.emplace_back(duties.relays());
      common_.push_back(block.valid ? announced_by_all(block.work) & wanted : Spans{});
      for (uint32_t relay = 0; block.valid && relay < by_relay.size(); ++relay) {
        const auto& statements = facts_.statements[relay];
        const auto first = std::ranges::find_if(
            statements, [&](const Record* statement) { return statement->work >= block.work; });
        if (first != statements.end())
          by_relay[relay] = duties.live[relay] & Span{(*first)->at} & wanted;
        for (const Duration at : block.given[relay]) busy_ |= Span{at, at + kFreshDeadline};
      }
    }
  }

  void judge(const Cohort& cohort) {
    const Spans well_linked = cohort.through(well_linked_);
    std::vector<Spans> told;  // By block.
    told.reserve(announced_.size());
    for (const std::vector<Spans>& by_relay : announced_) told.push_back(cohort.through(by_relay));
    for (const uint32_t client : cohort.clients) {
      const ClientFacts& said = facts_.clients[client];
      const Spans excused = conditions_.tip_withheld | conditions_.clients[client].garbles;
      const Spans could_be_fresh = well_linked & ~excused;
      check_cut_off(client, cohort);
      const CaughtUp owed(duties_, client, false);
      const CaughtUp wanted(duties_, client, true);
      // A paused client gets a turn.
      const Spans in_order =
          ~(said.fresh & conditions_.clients[client].running.settled(conditions_.leeway.timer));
      Spans behind;
      for (size_t index = 0; index < told.size(); ++index) {
        const BlockFacts& block = facts_.blocks[index];
        if (!block.valid) continue;
        behind |= Span{block.released + kPromptDelivery, wanted.at(block.work)};
        const Span lacking{block.released, owed.at(block.work)};
        require(client, common_[index] & lacking, stale_time_, in_order,
                "a client said fresh though it lacked a block that every relay had announced");
        require(client, told[index] & lacking,
                kTimeToHear + kStaleDeadline + conditions_.leeway.backlog, ~said.fresh,
                "a client said fresh though an announced tip had not come");
      }
      // Without these two, a client that never said fresh would pass.
      forbid(client, said.stale & cohort.served & ~behind & ~excused, kStaleDeadline,
             "a client with a path stayed stale");
      forbid(client, ~said.fresh & could_be_fresh & ~behind, kFreshDeadline,
             "a client with a path did not say fresh");
      if (conditions_.sees_inside)
        check_against_what_it_heard(client, owed, wanted, could_be_fresh);
    }
  }

 private:
  enum class Miss : uint8_t { too_trusting, too_doubtful };

  // Every relay that had it has lost it, so that by P8 nobody lacks it. If one regains it, a client
  // has its time to hear of that.
  Spans lost(const BlockFacts& block) const {
    Spans held;
    for (const Spans& on_disk : duties_.blocks[&block - facts_.blocks.data()].on_disk)
      held |= on_disk;
    if (held.empty()) return {};
    return ~(held | Span{-kForever, held.begin()->begin}).settled(stale_time_);
  }

  // When no relay that runs could truly tell a client of less work.
  Spans announced_by_all(const ledger::Work& work) const {
    Spans by_all = ~conditions_.relay_lies;
    Spans by_any;
    for (uint32_t relay = 0; relay < duties_.relays(); ++relay) {
      Spans announced;
      for (const Record* statement : facts_.statements[relay]) {
        if (statement->work >= work && !announced.contains(statement->at))
          announced |= Span{statement->at, conditions_.relays[relay].next_crash(statement->at)};
      }
      by_all = by_all & (announced | ~duties_.liveness.running(relay));
      by_any |= announced;
    }
    return by_all & by_any;
  }

  // Whatever neighbours do, an attestation proves nothing later than its signing.
  void check_cut_off(uint32_t client, const Ways& ways) {
    const ClientFacts& said = facts_.clients[client];
    Spans attested;
    Spans attested_well;
    for (const Record* news : said.news) {
      if (news->kind != Kind::attested) continue;
      const Span proof{news->at, news->at - news->amount * 1us + stale_time_};
      attested |= proof;
      attested_well |= proof & ~long_isolated_[std::countr_zero(news->relays)];
    }
    const Duration longest = require(client, ways.unheard, stale_time_, said.stale | attested,
                                     "a cut-off client did not say stale");
    findings_.stale_wait = std::max(findings_.stale_wait, longest);
    constexpr auto kRule = "a client said fresh with no relay that hears half of the roster";
    const Spans in_order = ~said.fresh | attested_well;
    if (!conditions_.leeway.isolation_by_relay)
      require(client, ways.isolated, kNoticeTime + stale_time_, in_order, kRule);
    // The relays' time to notice may have passed before the client lost the last good one.
    require(client, ways.told_isolated, stale_time_, in_order, kRule);
  }

  void check_against_what_it_heard(uint32_t client, const CaughtUp& owed, const CaughtUp& wanted,
                                   const Spans& could_be_fresh) {
    const ClientFacts& said = facts_.clients[client];
    const ClientConditions& its = conditions_.clients[client];
    Spans expecting = Span{-kForever, said.reached({})};
    for (const Record* news : said.news) {
      const Duration reached = wanted.at(news->work);
      if (reached <= news->at) continue;
      // A restart makes it forget all but what a relay has told it directly.
      const Spans later = its.following & Span{news->at};
      const Span lacking{news->at,
                         std::min(reached, later.empty() ? kForever : later.begin()->end)};
      const bool directly = news->kind == Kind::heard && news->relays != 0;
      // The client gets a turn between taking the last block and saying so.
      expecting |= Span{news->at, (directly ? reached : lacking.end) + conditions_.leeway.timer};
      const BlockFacts* tip = news->kind == Kind::heard ? facts_.find(news->block) : nullptr;
      if (tip == nullptr || !its.following.contains(news->at)) continue;
      // Until its header connects, a tip is only one relay's claim. A paused client gets a turn.
      const Spans can_tell =
          (its.running & Span{said.knew_header(tip->parent)}).settled(conditions_.leeway.timer);
      require(client, Span{lacking.begin, std::min(lacking.end, owed.at(news->work))}, stale_time_,
              ~(said.fresh & can_tell) | lost(*tip),
              "a client said fresh though a tip that it had heard of had not come");
    }
    require(client, could_be_fresh, kFreshDeadline + conditions_.leeway.backlog,
            said.fresh | expecting | busy_, "a client was not fresh in a quiet spell",
            Miss::too_doubtful);
  }

  // From `allowed` after each span of `cause` begins until it ends, `effect` must hold. Returns the
  // longest wait for it.
  Duration require(uint32_t client, const Spans& cause, Duration allowed, const Spans& effect,
                   const char* rule, Miss miss = Miss::too_trusting) {
    Duration longest{};
    for (const Span& span : cause& conditions_.run) {
      if (span.length() <= allowed) continue;
      findings_.tested[8] = true;
      longest = std::max(
          longest, std::min(first_from(effect, span.begin), conditions_.run.end) - span.begin);
      for (const Span& wrong : Span{span.begin + allowed, span.end} & ~effect) {
        report(client, rule, {span.begin, wrong.begin}, first_from(effect, wrong.begin));
        if (miss == Miss::too_trusting) findings_.mark_wrong(8, rule);
      }
    }
    return longest;
  }

  void forbid(uint32_t client, const Spans& wrong, Duration allowed, const char* rule) {
    for (const Span& due : duties_.deadlines(wrong, allowed))
      report(client, rule, due, wrong.around(due.begin)->end);
  }

  void report(uint32_t client, const char* rule, Span due, Duration done) {
    findings_.missed(8, rule, due.end, done, "{}: {}", client_name(conditions_, client),
                     lateness(due, done));
  }

  const Duties& duties_;
  const Conditions& conditions_;
  const Facts& facts_;
  Findings& findings_;
  Duration stale_time_;
  // By relay: it is live and hears half of the roster; and its clients must know that it does not.
  std::vector<Spans> well_linked_;
  std::vector<Spans> long_isolated_;
  // By block and relay: it is live, and has announced as much work.
  std::vector<std::vector<Spans>> announced_;
  std::vector<Spans> common_;  // By block: every relay that runs has.
  Spans busy_;                 // A relay has lately been given a block.
};

}  // namespace

void judge_statuses(const Duties& duties, Findings& findings) {
  StatusRules rules(duties, findings);
  for (const Cohort& cohort : duties.cohorts) rules.judge(cohort);
}

}  // namespace tessera::check
