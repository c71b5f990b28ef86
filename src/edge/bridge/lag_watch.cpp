#include "bridge/lag_watch.h"

#include <fmt/format.h>

namespace tessera::bridge {
namespace {

// A node does not announce a block to the peer that gave it, so it must be asked.
constexpr Duration kAskEvery = 900ms;

}  // namespace

bool LagWatch::advance(const ledger::Work& node_work, bool is_node, Instant now) {
  if (awaited_ && node_work >= awaited_->work) {
    if (std::exchange(lags_, false)) {
      relays_.warn(fmt::format("has reached height {}, {:.0f} s after the bridge", awaited_->height,
                               to_seconds(now - awaited_->since)));
    }
    awaited_.reset();
  }
  if (lags_) return false;
  // Out of step, chains are not compared.
  if (!relays_.in_step()) awaited_.reset();
  const ledger::Entry& tip = relays_.chain().tip();
  if (!awaited_) {
    if (tip.parent != nullptr && node_work < tip.work) awaited_ = {tip.work, tip.height, now};
    asked_ = now;
  } else if (now - awaited_->since >= kLimit) {
    lags_ = true;
    if (!is_node) return false;
    relays_.warn(fmt::format(
        "lags: it lacks the block at height {} after {:.0f} s. It may be catching up, or have "
        "rejected the block, or be waiting for a slow peer, which --node-rpc prevents",
        awaited_->height, to_seconds(now - awaited_->since)));
  } else if (now - asked_ >= kAskEvery) {
    asked_ = now;
    return true;
  }
  return false;
}

}  // namespace tessera::bridge
