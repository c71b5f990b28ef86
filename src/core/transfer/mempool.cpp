#include "transfer/mempool.h"

#include <algorithm>

namespace tessera::transfer {
namespace {

// The bytes, and the hashes, nodes and table entry that go with them.
size_t cost_of(const ledger::Transaction& transaction) { return transaction.bytes().size() + 300; }

}  // namespace

bool Mempool::add(ledger::TxPtr transaction, uint64_t sender, wire::TxMark mark) {
  const ledger::Hash wtxid = transaction->wtxid();
  if (const auto found = held_.find(brief_id(wtxid)); found != held_.end()) {
    Held& held = found->second;
    const bool publishes = mark.is_public && !held.mark.is_public && wtxids_[held.index] == wtxid;
    if (publishes) {
      held.mark = mark;
      --private_count_;
    }
    return publishes;
  }
  if (!mark.is_public) ++private_count_;
  Share& share = shares_[sender];
  share.bytes += cost_of(*transaction);
  bytes_ += cost_of(*transaction);
  const auto place = share.oldest_first.insert(share.oldest_first.end(), wtxid);
  held_.emplace(brief_id(wtxid), Held{wtxids_.size(), sender, place, mark});
  wtxids_.push_back(wtxid);
  transactions_.push_back(std::move(transaction));
  while (bytes_ > max_bytes_) {
    const auto largest =
        std::ranges::max_element(shares_, {}, [](const auto& entry) { return entry.second.bytes; });
    remove(ledger::Hash(largest->second.oldest_first.front()));
  }
  return true;
}

void Mempool::remove(const ledger::Hash& wtxid) {
  const auto found = held_.find(brief_id(wtxid));
  if (found == held_.end()) return;
  const Held& held = found->second;
  if (!held.mark.is_public) --private_count_;
  Share& share = shares_.at(held.sender);
  share.bytes -= cost_of(*transactions_[held.index]);
  bytes_ -= cost_of(*transactions_[held.index]);
  share.oldest_first.erase(held.place);
  if (share.oldest_first.empty()) shares_.erase(held.sender);
  // The last takes its place.
  held_.at(brief_id(wtxids_.back())).index = held.index;
  wtxids_[held.index] = wtxids_.back();
  transactions_[held.index].swap(transactions_.back());
  wtxids_.pop_back();
  transactions_.pop_back();
  held_.erase(found);
}

// All of it is cold. So it is first asked for in steps, in each of which many loads overlap.
void Mempool::remove_mined(const ledger::Block& block) {
  constexpr size_t kTogether = 64;
  std::vector<size_t> places;
  for (std::span rest(block.transactions()); !rest.empty(); places.clear()) {
    const auto step = rest.first(std::min(rest.size(), kTogether));
    rest = rest.subspan(step.size());
    for (const ledger::BlockTx& mined : step) {
      const auto found = held_.find(brief_id(mined.wtxid));
      if (found == held_.end()) continue;
      __builtin_prefetch(&*found->second.place);
      __builtin_prefetch(&wtxids_[places.emplace_back(found->second.index)]);
    }
    for (const size_t place : places) __builtin_prefetch(transactions_[place].get());
    for (const size_t place : places) __builtin_prefetch(transactions_[place]->bytes().data());
    for (const ledger::BlockTx& mined : step) remove(mined.wtxid);
  }
}

wire::TxMark Mempool::mark_of(uint64_t id) const {
  const auto found = held_.find(id);
  return found == held_.end() ? wire::TxMark{} : found->second.mark;
}

ledger::TxPtr Mempool::find(uint64_t id) const {
  const auto found = held_.find(id);
  return found == held_.end() ? nullptr : transactions_[found->second.index];
}

}  // namespace tessera::transfer
