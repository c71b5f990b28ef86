#include "runner/user_status.h"

namespace tessera::runner {
namespace {

using client::Diagnosis;
using client::Reason;
using client::Status;

Diagnosis stale(Reason reason) { return {Status::stale, reason, std::string(explain(reason))}; }

}  // namespace

void UserStatus::on_diagnosis(const Diagnosis& diagnosis) {
  const std::scoped_lock lock(mutex_);
  clients_ = renewed_ = diagnosis;
}

void UserStatus::renew(const Diagnosis& diagnosis) {
  const std::scoped_lock lock(mutex_);
  renewed_ = diagnosis;
  if (shown_) show(*shown_);
}

void UserStatus::show(const Diagnosis& diagnosis) {
  const bool is_clients =
      diagnosis.status == renewed_.status && diagnosis.reason == renewed_.reason;
  shown_ = is_clients ? renewed_ : diagnosis;
}

void UserStatus::on_tip(const ledger::Work& work, bool held, Instant now) {
  const std::scoped_lock lock(mutex_);
  recent_tips_.push_back({work, held, now + kOverdueAfter});
  tip_ = work;
}

std::optional<Diagnosis> UserStatus::judge(bool deaf, Instant now) {
  for (; !recent_tips_.empty() && recent_tips_.front().due <= now; recent_tips_.pop_front()) {
    overdue_ = recent_tips_.front().work;
    if (recent_tips_.front().held) overdue_held_ = overdue_;
  }
  if (deaf || tip_told_ < overdue_held_) return stale(Reason::slow_disk);
  if (std::min(tip_told_, chain_told_) < overdue_ && clients_ && clients_->status != Status::stale)
    return stale(Reason::block_overdue);
  return clients_;
}

std::optional<UserStatus::Change> UserStatus::review(bool deaf, Instant now) {
  const std::scoped_lock lock(mutex_);
  std::optional<Diagnosis> found = judge(deaf, now);
  if (!found || (latest_ && latest_->diagnosis == *found)) return std::nullopt;
  const Change change{std::move(*found), tip_, latest_ ? latest_->serial + 1 : 1};
  if (!change.is_fresh()) show(change.diagnosis);
  return latest_ = change;
}

std::optional<Diagnosis> UserStatus::on_tip_told(const ledger::Work& work) {
  const std::scoped_lock lock(mutex_);
  tip_told_ = work;
  return release();
}

std::optional<Diagnosis> UserStatus::on_chain_told(const ledger::Work& work) {
  const std::scoped_lock lock(mutex_);
  chain_told_ = work;
  return release();
}

std::optional<Diagnosis> UserStatus::on_arrival(const Change& change) {
  if (!change.is_fresh()) return change.diagnosis;
  const std::scoped_lock lock(mutex_);
  arrived_ = change.serial;
  return release();
}

std::optional<Diagnosis> UserStatus::release() {
  if (!latest_ || latest_->serial != arrived_ || std::min(tip_told_, chain_told_) < latest_->tip)
    return std::nullopt;
  arrived_ = 0;
  show(latest_->diagnosis);
  return latest_->diagnosis;
}

std::optional<Diagnosis> UserStatus::at(Instant now) const {
  const std::scoped_lock lock(mutex_);
  if (!shown_ || now < shown_->proven_until) return shown_;
  return Diagnosis{Status::stale, Reason::no_answer, "no relay has been heard lately"};
}

Instant UserStatus::deadline(Instant now) const {
  const std::scoped_lock lock(mutex_);
  const auto next = std::ranges::upper_bound(recent_tips_, tip_told_, {}, &Tip::work);
  return next != recent_tips_.end() ? next->due : now + kOverdueAfter;
}

bool UserStatus::has_told_chain(const ledger::Work& work) const {
  const std::scoped_lock lock(mutex_);
  return std::min(tip_told_, chain_told_) >= work;
}

bool UserStatus::has_told_a_tip() const {
  const std::scoped_lock lock(mutex_);
  return tip_told_ != ledger::Work{};
}

}  // namespace tessera::runner
