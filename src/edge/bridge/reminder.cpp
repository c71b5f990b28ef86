#include "bridge/reminder.h"

namespace tessera::bridge {
namespace {

constexpr Duration kLeastBackoff = 500ms;
constexpr Duration kLongestReminderGap = 8s;

}  // namespace

void Reminder::on_notice(const ledger::Hash& tip) {
  told_ = tip;
  lowest_given_.reset();
  failed_ = false;
}

void Reminder::on_template(const NodeTip& tip) {
  last_given_ = tip.hash;
  on_outdated(tip);
}

void Reminder::on_outdated(const NodeTip& tip) {
  if (!lowest_given_ || tip.height < lowest_given_->height) lowest_given_ = tip;
}

Reminder::Due Reminder::advance(const std::optional<NodeTip>& best, bool is_behind, Instant now) {
  const std::optional<ledger::Hash> loan = std::exchange(loan_, std::nullopt);
  const bool changed = std::exchange(best_, best) != best;
  if (changed) {
    repeat_at_ = kLongAgo;
    backoff_ = {};
  }
  if (!best) return loan ? Due::other_tip : Due::nothing;
  if (!told_) told_ = best->hash;  // The tip at a first start is no news.

  const bool has_other = lowest_given_ && lowest_given_->hash != best->hash;
  const bool has_lower = lowest_given_ && lowest_given_->height < best->height;
  const bool is_news = changed && !is_behind && (has_other || told_ != best->hash);
  const bool lacks_tip = is_news || (now >= repeat_at_ && (has_lower || (failed_ && !is_behind)));
  if (!lacks_tip && !loan) return Due::nothing;
  backoff_ = std::clamp(2 * backoff_, kLeastBackoff, kLongestReminderGap);
  repeat_at_ = now + backoff_;
  // A call that this prompts waits for a later tip, which has had its notice.
  on_notice(is_behind ? *told_ : best->hash);
  return lacks_tip || loan != best->hash ? Due::other_tip : Due::same_tip;
}

}  // namespace tessera::bridge
