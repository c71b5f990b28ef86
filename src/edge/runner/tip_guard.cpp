#include "runner/tip_guard.h"

#include "base/log.h"

namespace tessera::runner {
namespace {

// Miners wait meanwhile. A solid-state disk syncs in a few milliseconds.
constexpr Duration kPatience = 20ms;
// As many as may wait for a hook.
constexpr size_t kMostWaiting = 4096;

}  // namespace

void TipGuard::note(const ledger::Entry& tip) {
  const std::scoped_lock lock(mutex_);
  if (waiting_.size() == kMostWaiting) waiting_.pop_front();
  waiting_.push_back(
      {.hash = tip.hash, .header = tip.header, .height = tip.height, .work = tip.work});
  due_ = kLongAgo;
}

void TipGuard::store(Instant now) {
  std::unique_lock lock(mutex_);
  if (now < due_) return;
  due_ = kNever;
  lock.unlock();
  writer_.post_and_wait([this] { write(); }, kPatience);
}

void TipGuard::write() {
  std::unique_lock lock(mutex_);
  if (waiting_.empty() || waiting_.back().work <= stored_) return;
  const ledger::Entry tip = waiting_.back();
  lock.unlock();
  const std::error_code error = floor_.raise(tip.work, tip.hash);
  if (!std::exchange(fails_, static_cast<bool>(error)) && error)
    log_line("warning: no new tip is reported until the state can be written: {}", error.message());
  lock.lock();
  if (error) {
    due_ = std::min(due_, monotonic_now() + 1s);
    return;
  }
  stored_ = tip.work;
  wake_();
}

std::vector<ledger::Entry> TipGuard::take_stored() {
  const std::scoped_lock lock(mutex_);
  std::vector<ledger::Entry> tips;
  for (; !waiting_.empty() && waiting_.front().work <= stored_; waiting_.pop_front())
    tips.push_back(waiting_.front());
  return tips;
}

}  // namespace tessera::runner
