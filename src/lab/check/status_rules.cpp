#include "check/status_rules.h"

namespace tessera::check {
namespace {

using scenario::kStaleDeadline;

constexpr Duration kIsolatedDeadline = 8s;
constexpr Duration kFreshDeadline = 6s;
// The history says when relays signed, not when each client heard of it. A poll takes no longer.
constexpr Duration kTimeToHear = 1s;
// A client that gets a block this quickly has no reason to doubt meanwhile.
constexpr Duration kPromptDelivery = 1s;

class StatusRules {
 public:
  StatusRules(const Duties& duties, Findings& findings)
      : duties_(duties), facts_(duties.facts), findings_(findings) {
    for (uint32_t relay = 0; relay < duties.live.size(); ++relay) {
      well_linked_.push_back(duties.live[relay] & duties.reach.hears_half(relay, true));
    }
    for (const BlockFacts& block : facts_.blocks) {
      std::vector<Spans>& by_relay = announced_.emplace_back(duties.live.size());
      for (uint32_t relay = 0; block.submit->valid && relay < by_relay.size(); ++relay) {
        const auto& statements = facts_.statements[relay];
        const auto first = std::ranges::find_if(statements, [&](const Record* statement) {
          return statement->work >= block.submit->work;
        });
        if (first != statements.end()) by_relay[relay] = duties.live[relay] & Span{(*first)->at};
      }
    }
  }

  void judge(const Cohort& cohort) {
    const Spans could_be_fresh = cohort.through(well_linked_);
    std::vector<Spans> told;  // By block.
    told.reserve(announced_.size());
    for (const std::vector<Spans>& by_relay : announced_) told.push_back(cohort.through(by_relay));
    for (const uint32_t client : cohort.clients) {
      const ClientFacts& said = facts_.clients[client];
      const Duration longest = require(client, cohort.unheard, kStaleDeadline, said.stale,
                                       "a cut-off client did not say stale");
      findings_.stale_wait = std::max(findings_.stale_wait, longest);
      require(client, cohort.isolated, kIsolatedDeadline, ~said.fresh,
              "a client said fresh with no relay that hears half of the roster");
      Spans behind;
      for (size_t block = 0; block < told.size(); ++block) {
        const Record& submit = *facts_.blocks[block].submit;
        if (!submit.valid) continue;
        const Duration reached = said.reached(submit.work);
        behind |= Span{submit.at + kPromptDelivery, reached};
        require(client, told[block] & Span{submit.at, reached}, kTimeToHear + kStaleDeadline,
                ~said.fresh, "a client said fresh though an announced tip had not come");
      }
      // Without these two, a client that never said fresh would pass.
      forbid(client, said.stale & cohort.served & ~behind, kStaleDeadline,
             "a client with a path stayed stale");
      forbid(client, ~said.fresh & could_be_fresh & ~behind, kFreshDeadline,
             "a client with a path did not say fresh");
    }
  }

 private:
  // From `allowed` after each span of `cause` begins until it ends, `effect` must hold. Returns the
  // longest wait for it.
  Duration require(uint32_t client, const Spans& cause, Duration allowed, const Spans& effect,
                   const char* rule) {
    Duration longest{};
    for (const Span& span : cause& duties_.plan.run) {
      if (span.length() <= allowed) continue;
      findings_.tested[8] = true;
      longest = std::max(
          longest, std::min(first_from(effect, span.begin), duties_.plan.run.end) - span.begin);
      for (const Span& wrong : Span{span.begin + allowed, span.end} & ~effect) {
        report(client, rule, {span.begin, wrong.begin}, first_from(effect, wrong.begin));
      }
    }
    return longest;
  }

  void forbid(uint32_t client, const Spans& wrong, Duration allowed, const char* rule) {
    for (const Span& due : duties_.deadlines(wrong, allowed))
      report(client, rule, due, wrong.around(due.begin)->end);
  }

  void report(uint32_t client, const char* rule, Span due, Duration done) {
    findings_.missed(8, rule, due.end, done, "client {} ({}): {}", client,
                     duties_.plan.scenario.class_of(client).name, lateness(due, done));
  }

  const Duties& duties_;
  const Facts& facts_;
  Findings& findings_;
  std::vector<Spans> well_linked_;  // By relay.
  std::vector<std::vector<Spans>>
      announced_;  // By block and relay: it is live, and has announced as much work.
};

}  // namespace

void judge_statuses(const Duties& duties, Findings& findings) {
  StatusRules rules(duties, findings);
  for (const Cohort& cohort : duties.cohorts) rules.judge(cohort);
}

}  // namespace tessera::check
