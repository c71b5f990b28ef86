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

void Mempool::remove_mined(const ledger::Block& block) {
  for (const ledger::BlockTx& transaction : block.transactions()) remove(transaction.wtxid);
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
