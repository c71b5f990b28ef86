#include "check/checker.h"

namespace tessera::check {
namespace {

using Kind = Record::Kind;

// How far a signed time may be from the relay's clock.
constexpr Duration kTimestampTolerance = 1s;

class SafetyRules {
 public:
  SafetyRules(const Conditions& conditions, const Facts& facts, Findings& findings)
      : conditions_(conditions), facts_(facts), findings_(findings) {}

  void judge(const Record& record) {
    switch (record.kind) {
      case Kind::announce:
      case Kind::sign:
        check_statement(record);
        [[fallthrough]];
      case Kind::held:
      case Kind::stored:
        return check_valid(record, "a relay held or announced an invalid block", "relay");
      case Kind::heard_peer:
        heard_peer_.at(record.who) = record.at;
        return;
      case Kind::served:
        return check_valid(record, "an invalid block was named or sent to a client", "host");
      case Kind::saved:
        check_receipts(record);
        [[fallthrough]];
      case Kind::have:
      case Kind::tip:
      case Kind::heard:
        return check_valid(record, "a client took an invalid block", "client");
      case Kind::refused:
        if (anyone_lies(record.at)) return;
        [[fallthrough]];
      case Kind::rejected:
        if (!facts_.valid_work(record.block)) return;
        return findings_.broke(1, "a valid block was rejected", record.at, "{}: {}",
                               facts_.name(record.block), record.reason);
      case Kind::crash:
        return findings_.broke(kCrash, "a relay's process ended unasked", record.at,
                               "relay {} {}: {}", record.who, when(record.at), record.reason);
      case Kind::exposed:
        return findings_.broke(kPrivacy, "a pool showed " + record.reason, record.at, "{}",
                               client_name(conditions_, record.who));
      default:
        return;
    }
  }

  void check_announced_work(uint32_t relay) {
    const RelayConditions& its = conditions_.relays[relay];
    // Clients may see announcements out of order, and twice. The relay's own trace cannot be.
    const auto check_order = [&](const std::vector<const Record*>& order, bool traced) {
      for (size_t i = 1; i < order.size(); ++i) {
        const Record& before = *order[i - 1];
        const Record& after = *order[i];
        if (its.forgetful.contains(after.at) && its.next_crash(before.at) < after.at) continue;
        if (after.work < before.work) {
          findings_.broke(4, "a relay announced less work than before", after.at,
                          "relay {}: {} after {}", relay, facts_.name(after.block),
                          facts_.name(before.block));
        } else if (after.seq < before.seq ||
                   (after.seq == before.seq && (traced || after.block != before.block))) {
          findings_.broke(4, "a relay's seq does not order its announcements", after.at,
                          "relay {}: {} after {}", relay, after.seq, before.seq);
        }
      }
    };
    std::vector<const Record*> statements = facts_.statements[relay];
    std::vector<const Record*> traced = statements;
    std::erase_if(traced, [](const Record* record) { return record->kind != Kind::sign; });
    check_order(traced, true);
    if (traced.size() == statements.size()) return;
    std::ranges::stable_sort(statements, {}, &Record::seq);
    check_order(statements, false);
  }

  // One that garbles also does so to what it carries for others, and with their keys.
  bool anyone_lies(Duration at) const {
    const auto garbles = [&](const ClientConditions& each) { return each.garbles.contains(at); };
    return conditions_.relay_lies.contains(at) || std::ranges::any_of(conditions_.clients, garbles);
  }

  void check_tips(uint32_t client) {
    const Record* before = nullptr;
    for (const Record* tip : facts_.clients[client].tips) {
      const BlockFacts* block = facts_.find(tip->block);
      const auto wrong = [&](const char* rule) {
        findings_.broke(6, rule, tip->at, "{}: {}", client_name(conditions_, client),
                        facts_.name(tip->block));
      };
      if (before) findings_.tested[6] = true;
      if (before && tip->work <= before->work) wrong("a tip moved to no more work");
      if (facts_.valid_work(tip->block).value_or(tip->work) != tip->work)
        wrong("a tip has the wrong work");
      if (block && block->have[client] > tip->at + conditions_.leeway.disorder)
        wrong("a tip was not held");
      before = tip;
    }
  }

 private:
  // Whether the relay had the block on its disk at some moment of `during`.
  bool held_by(const BlockFacts& block, uint32_t relay, Span during) const {
    if (relay >= conditions_.relays.size()) return false;
    return std::ranges::any_of(block.held[relay], [&](Duration at) {
      const auto lost = [&](const Span& loss) { return at < loss.end && loss.end <= during.begin; };
      return at <= during.end + conditions_.leeway.disorder &&
             std::ranges::none_of(conditions_.relays[relay].disk_losses, lost);
    });
  }

  void check_receipts(const Record& saved) {
    const BlockFacts* block = facts_.find(saved.block);
    if (!block) return;
    const auto submission = std::ranges::find(block->submissions, saved.at, &Submission::saved);
    const Span during{submission != block->submissions.end() ? submission->submit->at : -kForever,
                      saved.at};
    const auto holders =
        std::ranges::count_if(scenario::members(saved.relays),
                              [&](uint32_t relay) { return held_by(*block, relay, during); });
    findings_.tested[3] = true;
    if (holders >= 2) return;
    findings_.broke(3, "a block counted as saved before two relays held it", saved.at,
                    "{}: held by {}", facts_.name(saved.block), holders);
  }

  // Only what is known to be valid passes, so poison needs no record of its own.
  void check_valid(const Record& record, const char* rule, std::string_view role) {
    if (record.valid && facts_.valid_work(record.block)) return;
    findings_.broke(5, rule, record.at, "{} {}: {} {}", role, record.who, facts_.name(record.block),
                    record.reason);
  }

  void check_statement(const Record& statement) {
    const uint32_t relay = statement.who;
    const bool traced = statement.kind == Kind::sign;
    const auto wrong = [&](int promise, const char* rule) {
      findings_.broke(promise, rule, statement.at, "relay {}: {}", relay,
                      facts_.name(statement.block));
    };
    if (facts_.valid_work(statement.block).value_or(statement.work) != statement.work)
      wrong(4, "a relay announced work that its tip does not have");
    // A client may see it long after it was signed.
    const Span signing{traced ? statement.at : -kForever, statement.at};
    const BlockFacts* block = facts_.find(statement.block);
    if (block && block->valid && !held_by(*block, relay, signing))
      wrong(5, "a relay announced a block before it had validated it");

    if (traced && !conditions_.sees_inside) return;  // A relay's trace lacks the signed time.
    if (traced && conditions_.relays.size() > 1 &&
        conditions_.relays[relay].next_crash(heard_peer_[relay]) < statement.at)
      wrong(4, "a restarted relay advertised before it had heard any peer");
    const Duration claimed = (statement.time_ms - facts_.start_ms.value_or(0)) * 1ms;
    const Duration tolerance = conditions_.relays[relay].most_skew + kTimestampTolerance;
    const bool untimely = claimed > signing.end + tolerance || claimed < signing.begin - tolerance;
    if (statement.time_ms <= 0 || (facts_.start_ms && untimely))
      wrong(8, "an announcement's time is missing, or not that of the relay's clock");
  }

  const Conditions& conditions_;
  const Facts& facts_;
  Findings& findings_;
  std::vector<Duration> heard_peer_ = std::vector(conditions_.relays.size(), -kForever);
};

}  // namespace

void judge_safety(const Conditions& conditions, const Facts& facts, const History& history,
                  Findings& findings) {
  if (conditions.poisoned || !std::ranges::all_of(facts.blocks, &BlockFacts::valid))
    findings.tested[5] = true;
  SafetyRules rules(conditions, facts, findings);
  for (const Record& record : history) rules.judge(record);
  for (uint32_t relay = 0; relay < facts.statements.size(); ++relay)
    rules.check_announced_work(relay);
  for (uint32_t client = 0; client < facts.clients.size(); ++client) rules.check_tips(client);
  for (const Record* result : facts.stray_results) {
    findings.broke(3, "a submission had two results", result->at, "{}", facts.name(result->block));
  }
}

}  // namespace tessera::check
