#include "bridge/block_queue.h"

namespace tessera::bridge {
namespace {

// Blocks asked of the node at a time.
constexpr size_t kWindow = 16;
// Lists overlap, and announcements come on top.
constexpr size_t kMaxPending = 4 * kMaxHeaders;

}  // namespace

void BlockQueue::list(const ledger::Hash& block, const ledger::Work& work) {
  if (pending_.size() - window_.blocks_aside() < kMaxPending &&
      pending_.emplace(block, Pending{.work = work}).second) {
    listed_.push_back(block);
  }
}

void BlockQueue::expect(const ledger::Hash& block) {
  if (has_room()) pending_.emplace(block, Pending{.stage = Stage::requested});
}

bool BlockQueue::awaits_compact() const {
  return compact_ && compact_->is_asked && !requested_.empty() &&
         requested_.front() == compact_->block.missing.block;
}

void BlockQueue::on_compact(CompactBlock block) {
  if (!awaits_compact()) compact_ = {std::move(block)};
}

std::optional<Bytes> BlockQueue::on_transactions(ByteView payload) const {
  if (!awaits_compact() || Reader(payload).get<ledger::Hash>() != requested_.front())
    return std::nullopt;
  std::optional<Bytes> bytes = compact_->block.complete(payload);
  if (!bytes) throw Hangup("its blocktxn message is malformed");
  return bytes;
}

bool BlockQueue::take(const ledger::Block& block, Instant now) {
  const auto pending = pending_.find(block.hash());
  if (pending == pending_.end() || pending->second.stage != Stage::requested) return false;
  std::erase(requested_, block.hash());
  progressed_ = now;
  pending->second.stage = Stage::submitted;
  window_.add(block.hash(), block.bytes().size());
  return true;
}

void BlockQueue::on_missing(const ledger::Hash& block) {
  if (std::ranges::find(requested_, block) != requested_.end()) forget(block);
}

void BlockQueue::on_held_alone(const ledger::Hash& block) {
  if (window_.gives_way(block)) relays_.withdraw(block);
}

void BlockQueue::on_withheld(const ledger::Hash& block) {
  for (const ledger::Hash& each : window_.on_withheld(block)) relays_.withdraw(each);
}

void BlockQueue::forget(const ledger::Hash& block) {
  window_.forget(block);
  pending_.erase(block);
  std::erase(requested_, block);
}

void BlockQueue::drop_listed() {
  for (const ledger::Hash& block : std::exchange(listed_, {})) pending_.erase(block);
}

std::optional<ledger::Work> BlockQueue::work_at(const ledger::Hash& block) const {
  const auto pending = pending_.find(block);
  return pending != pending_.end() ? std::optional(pending->second.work) : std::nullopt;
}

bool BlockQueue::has_room() const {
  return window_.has_room(requested_.size()) && relays_.has_room_to_submit(errand_);
}

void BlockQueue::ask(const ledger::Hash& block, std::vector<Item>& whole, Instant now) {
  // Parents must come first, so nothing else is asked for at the same time.
  if (!compact_ || compact_->is_asked || compact_->block.missing.block != block ||
      !requested_.empty())
    return whole.push_back({block_type_, block});
  compact_->is_asked = true;
  compact_->due = now + kCompactPatience;
  node_.send("getblocktxn", encode(compact_->block.missing));
}

void BlockQueue::advance(Instant now, const std::function<bool(const ledger::Hash&)>& needless) {
  if (now - progressed_ > kNodePatience) {
    while (!requested_.empty()) forget(ledger::Hash(requested_.front()));
  }
  if (requested_.empty()) progressed_ = now;
  std::vector<Item> items;
  if (compact_ && now >= compact_->due) {
    compact_->due = kNever;
    if (awaits_compact()) items.push_back({block_type_, requested_.front()});
  }
  while (requested_.size() < kWindow && !(awaits_compact() && compact_->due != kNever)) {
    std::optional<ledger::Hash> block = window_.next_again();
    if (!block) {
      if (listed_.empty() || !has_room()) break;
      block = listed_.front();
      listed_.pop_front();
    }
    if (needless && needless(*block)) {
      forget(*block);
      continue;
    }
    pending_.at(*block).stage = Stage::requested;
    ask(*block, items, now);
    requested_.push_back(*block);
  }
  if (!items.empty()) node_.send("getdata", encode(items));
}

}  // namespace tessera::bridge
