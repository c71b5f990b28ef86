#include "bridge/herald.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {

void Herald::advance(Reminder::Due due) {
  using Due = Reminder::Due;
  // A second run of a hook for the same tip would put off DATUM's full template.
  if (due != Due::nothing) notifier_.owe_notices(due == Due::other_tip);
  const std::optional<NodeTip> tip = nodes_.best_tip();
  if (tip && (!best_ || best_->tip.entry.hash != tip->hash)) {
    has_news_ |= best_ != nullptr;
    best_ = std::make_shared<Best>(notify::NodesTip{{.hash = tip->hash, .height = tip->height}});
  }
  has_news_ |= due != Due::nothing || &chain_.tip() != &chain_.root();
  if (!best_ || !has_news_) return static_cast<void>(notifier_.on_nodes_tip(std::nullopt));

  notify::NodesTip& known = best_->tip;
  if (const ledger::Entry* entry = chain_.find(known.entry.hash)) known.entry.work = entry->work;
  if (!known.block) known.block = chain_.body(known.entry.hash);
  known.is_rejected = nodes_.best_is_rejected();
  const bool needs_block = notifier_.on_nodes_tip(known);
  if (!needs_block || !tip || monotonic_now() < best_->read_at ||
      std::exchange(best_->is_being_read, true))
    return;
  co_spawn(executor_, read(best_, nodes_.choose({})->rpc), boost::asio::detached);
}

boost::asio::awaitable<void> Herald::read(std::shared_ptr<Best> best, NodeRpc& node) {
  ledger::Entry& entry = best->tip.entry;
  if (entry.work == ledger::Work{}) {
    const auto work = co_await node.work_of(entry.hash, NodeFeed::kTurnTime);
    if (work) entry.work = *work;
  }
  Bytes bytes = co_await node.bytes_of_block(entry.hash, NodeFeed::kTurnTime);
  const ledger::BlockPtr block = ledger::parse_block(std::move(bytes), {}, witness_time_).block;
  if (block && block->hash() == entry.hash) best->tip.block = block;
  best->tip.is_unreadable = !best->tip.block;
  best->is_being_read = false;
  best->read_at = monotonic_now() + RpcNodes::kWatchPeriod;
  advance(Reminder::Due::nothing);
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage)
