#include "client/diagnoser.h"

#include <fmt/ranges.h>

namespace tessera::client {
namespace {

constexpr Duration kReviewPeriod = 300ms;
constexpr Duration kSettling = 1s;
// A full page of headers is 1,170 bytes, and a piece of a block more.
constexpr size_t kLargeBytes = 1100;
// A tip is overdue after 3.5 to 4.5 s, and its first pushed bytes do not count.
constexpr Duration kDrought = 3s;
// Requests that get nothing are repeated more often than this.
constexpr Duration kStillAsking = 10s;

bool breaks_a_rule(ledger::HeaderVerdict verdict) {
  using enum ledger::HeaderVerdict;
  return verdict != ok && verdict != known && verdict != parent_unknown && verdict != too_early;
}

}  // namespace

void Diagnoser::on_datagram(ByteView datagram, bool taken, Instant arrived) {
  if (!taken) return;
  if (datagram.size() >= kLargeBytes || wire::type_of(datagram) == wire::Type::request_status)
    supplied_ = arrived;
}

void Diagnoser::on_refused(ledger::HeaderVerdict verdict) {
  if (breaks_a_rule(verdict)) refused_ = verdict;
}

void Diagnoser::advance(Instant now, WallTime wall) {
  if (std::exchange(timeouts_, fetching_.timeouts) != fetching_.timeouts) timed_out_ = now;
  const std::optional<Status> status = freshness_.status();
  if (!status) return;
  const bool new_status = !told_ || told_->status != *status;
  if (new_status && status == Status::fresh) refused_.reset();
  if (told_) told_->proven_until = freshness_.proven_until();
  if (!new_status && now < review_at_) return;
  review_at_ = now + kReviewPeriod;
  Diagnosis found = diagnose(*status, now, wall);
  found.proven_until = freshness_.proven_until();
  // Relays refuse a key one after another, and whoever mends it needs them all.
  const bool differs = new_status || found.reason != told_->reason ||
                       (found.reason == Reason::unknown_pool_key && found != told_);
  if (differs && !new_status) {
    differs_since_ = std::min(differs_since_, now);
    if (now < differs_since_ + kSettling) return;
  }
  differs_since_ = kNever;
  told_ = std::move(found);
  if (differs) context_.listener.on_diagnosis(*told_);
  if (new_status) context_.listener.on_status(*status);
}

Diagnosis Diagnoser::diagnose(Status status, Instant now, WallTime wall) const {
  if (status == Status::fresh && !context_.options.pool_key) return {status};
  const auto overdue = status == Status::fresh ? std::nullopt : freshness_.overdue_tip(now);
  if (status == Status::isolated && !overdue) {
    Diagnosis found = of_relays(status, now);
    found.reason = Reason::relay_isolated;
    return found;
  }
  if (!overdue) return of_relays(status, now);
  ledger::HeaderVerdict verdict = tree_.check(overdue->tip, wall);
  if (verdict == ledger::HeaderVerdict::parent_unknown) verdict = refused_.value_or(verdict);
  const Reason reason = why_overdue(*overdue, verdict, now, wall);
  std::string detail = fmt::format("block {}: {}", overdue->tip.hash().hex(), explain(reason));
  if (reason == Reason::other_chain)
    detail += fmt::format("; at it or below, {}", to_string(verdict));
  return {status, reason, detail};
}

Diagnosis Diagnoser::of_relays(Status status, Instant now) const {
  std::map<Reason, std::vector<unsigned>, std::greater<>> relays;
  for (const Contact& contact : contacts_) {
    Reason reason = status != Status::fresh ? contact.trouble(now)
                    : contact.key_refused() ? Reason::unknown_pool_key
                                            : Reason::none;
    if (reason == Reason::no_answer && chain_.says_behind(contact.id(), now))
      reason = Reason::relay_behind;
    if (reason != Reason::none && contact.listed()) relays[reason].push_back(contact.id());
  }
  if (relays.empty() && status == Status::fresh) return {status};
  if (relays.empty()) return {status, Reason::no_answer, "too few polls are answered in time"};
  std::vector<std::string> findings;
  findings.reserve(relays.size());
  for (const auto& [reason, ids] : relays) {
    findings.push_back(fmt::format("relay{} {}: {}", ids.size() > 1 ? "s" : "",
                                   fmt::join(ids, ", "), explain(reason)));
  }
  return {status, relays.begin()->first, fmt::to_string(fmt::join(findings, "; "))};
}

Reason Diagnoser::why_overdue(const Freshness::Overdue& overdue, ledger::HeaderVerdict verdict,
                              Instant now, WallTime wall) const {
  const ledger::Header& tip = overdue.tip;
  using enum ledger::HeaderVerdict;
  // An early tip's parent is often unknown because it was early too.
  const WallTime dated{std::chrono::seconds(tip.time)};
  const bool early = dated > wall + std::chrono::seconds(tree_.params().max_future_s);
  if (verdict == too_early || (verdict == parent_unknown && early)) return Reason::clock_behind;
  if (breaks_a_rule(verdict)) return Reason::other_chain;
  if (overdue.lone) return Reason::claimed_by_one_relay;
  const bool asking = verdict == parent_unknown || now < timed_out_ + kStillAsking;
  // Through a server, a long queue looks the same as a narrow path.
  const bool direct = now < freshness_.direct_until();
  return asking && direct && now > supplied_ + kDrought ? Reason::small_datagrams_only
                                                        : Reason::block_overdue;
}

}  // namespace tessera::client
