#include "client/hidden/shared_debt.h"

#include "transfer/tracking/tracker.h"

namespace tessera::client {

bool SharedDebt::on_first_debt(size_t client, ledger::Height from, Instant now) {
  if (settled_) return false;
  shares_[client].from = from;
  if (!first_) {
    first_ = client;
    settles_at_ = now + transfer::kSilenceLimit;
  }
  return first_ == client;
}

bool SharedDebt::on_first_tip(size_t client, ledger::Height from, Instant now) {
  if (first_ && from >= shares_[*first_].from) return false;
  shares_[client].from = from;
  first_ = client;
  if (std::exchange(settled_, false)) settles_at_ = now;
  return true;
}

void SharedDebt::on_gap(size_t client, const transfer::RangeSet& heights) {
  for (const wire::Range& range : heights.ranges()) shares_[client].untold.add(range);
  shares_[client].untold.remove(told_);
}

void SharedDebt::on_block(ledger::Height height) {
  for (Share& share : shares_) share.untold.remove({height, height + 1});
}

std::optional<std::pair<size_t, ledger::Height>> SharedDebt::next_to_tell(Instant now) {
  if (settled_ || !first_) return std::nullopt;
  const ledger::Height from = shares_[*first_].from;
  for (size_t client = 0; client < shares_.size(); ++client) {
    if (shares_[client].from <= from) continue;
    if (now < settles_at_ && shares_[client].from - from > wire::kForkWindow) continue;
    shares_[client].from = from;
    return std::pair(client, from);
  }
  settled_ = now >= settles_at_;
  return std::nullopt;
}

std::vector<wire::Range> SharedDebt::take_gaps(const std::vector<bool>& has_way) {
  std::optional<transfer::RangeSet> common;
  for (size_t client = 0; client < shares_.size(); ++client) {
    if (!has_way[client]) continue;
    if (!common) common = shares_[client].untold;
    transfer::RangeSet others = *common;
    others.remove(shares_[client].untold);
    common->remove(others);
  }
  if (!common) return {};
  for (const wire::Range& range : common->ranges()) told_.add(range);
  for (Share& share : shares_) share.untold.remove(*common);
  return common->ranges();
}

bool SharedDebt::covers(size_t client) const {
  const Share& share = shares_[client];
  return share.untold.empty() && (settled_ || !first_ || share.from <= shares_[*first_].from);
}

void SharedDebt::cover(size_t client, Memory& record) const {
  if (covers(client)) return;
  const Share& share = shares_[client];
  ledger::Height from = record.owed_from.value_or(UINT32_MAX);
  if (!share.untold.empty()) from = std::min(from, share.untold.ranges().front().begin);
  if (!settled_ && first_ && share.from > shares_[*first_].from)
    from = std::min(from, shares_[*first_].from);
  record.owed_from = from;
}

}  // namespace tessera::client
