#include "swarm/known_blocks.h"

#include <mutex>
#include <unordered_set>

#include "transfer/coding/page.h"
#include "transfer/coding/prepared_block.h"
#include "transfer/mempool.h"

namespace tessera::swarm {
namespace {

// So many transactions are searched at a time for those of a page.
constexpr size_t kChunk = 1024;

LooseTx tagged(const ledger::TxPtr& transaction) {
  return {transaction, transfer::brief_id(transaction->wtxid())};
}

// Whoever lacks a transaction cannot have taken its children either. Each child that is unseen only
// for that reason takes the place of a later draw, so that the share stays as ordered.
std::vector<LooseTx> seen_transactions(const ledger::Block& block,
                                       const MempoolShare& only_the_miner) {
  std::vector<LooseTx> seen;
  std::unordered_set<ledger::Hash> unseen;
  size_t drawn = 0;
  for (const ledger::BlockTx& tx : std::span(block.transactions()).subspan(1)) {
    const ByteView bytes = block.bytes(tx);
    const bool is_drawn = only_the_miner.holds(transfer::brief_id(tx.wtxid));
    drawn += is_drawn;
    const bool orphan = std::ranges::any_of(
        ledger::fields_of(bytes).inputs,
        [&](const ledger::TxInput& input) { return unseen.contains(input.spends.txid); });
    if (orphan || (is_drawn && unseen.size() < drawn)) {
      unseen.insert(tx.txid);
    } else {
      seen.push_back(tagged(ledger::parse_transaction({bytes.begin(), bytes.end()})));
    }
  }
  return seen;
}

// Both lists in a random order that keeps the order within each, so parents stay first.
std::vector<LooseTx> mixed(std::span<const LooseTx> mined, std::span<const ledger::TxPtr> unmined,
                           SmallDice dice) {
  std::vector<LooseTx> all;
  while (!mined.empty() || !unmined.empty()) {
    if (dice.below(mined.size() + unmined.size()) < mined.size()) {
      all.push_back(mined.front());
      mined = mined.subspan(1);
    } else {
      all.push_back(tagged(unmined.front()));
      unmined = unmined.subspan(1);
    }
  }
  return all;
}

}  // namespace

void MempoolShare::add_share(std::span<const LooseTx> all, std::vector<ledger::TxPtr>& held) const {
  for (const LooseTx& loose : all) {
    if (holds(loose.tag)) held.push_back(loose.transaction);
  }
}

KnownBlocks::KnownBlocks(uint64_t seed, std::span<const ledger::TxPtr> others) : seed_(seed) {
  for (const ledger::TxPtr& transaction : others) {
    others_.push_back(tagged(transaction));
    others_wtxids_.push_back(transaction->wtxid());
  }
  spread(others_, nullptr);
}

void KnownBlocks::spread(std::span<const LooseTx> transactions, const KnownBlock* with) {
  for (const LooseTx& loose : transactions) {
    if (!spread_index_.emplace(loose.transaction->wtxid(), spread_.size()).second) continue;
    spread_.push_back({loose, with});
    spread_wtxids_.push_back(loose.transaction->wtxid());
  }
}

void KnownBlocks::number(KnownBlock& known) const {
  for (const ledger::BlockTx& tx : std::span(known.block->transactions()).subspan(1)) {
    known.numbers.push_back(numbers_.emplace(tx.wtxid, numbers_.size()).first->second);
  }
  known.has_number.resize(numbers_.size());
  for (const uint32_t number : known.numbers) known.has_number[number] = true;
}

const KnownBlock* KnownBlocks::add_page(const ledger::BlockPtr& page) const {
  KnownBlock known{.block = page, .sketch = transfer::make_sketch(*page)};
  const auto transactions = std::span(page->transactions()).subspan(1);
  const ledger::BlockTx& coinbase = page->transactions().front();
  const ByteView prefix = page->bytes().first(coinbase.offset + coinbase.size);
  known.match = SketchMatch{.prefix = {prefix.begin(), prefix.end()}};
  const std::scoped_lock lock(mutex_);
  if (const auto found = blocks_.find(page->hash()); found != blocks_.end()) return &found->second;
  for (const ledger::BlockTx& tx : transactions) {
    SketchMatch::Slot slot{.range = {tx.offset, tx.offset + tx.size}};
    if (const auto index = spread_index_.find(tx.wtxid); index != spread_index_.end()) {
      const auto& [loose, with] = spread_[index->second];
      slot = {slot.range, loose.transaction.get(), loose.tag, with, with == nullptr, true};
    }
    known.match->slots.push_back(slot);
  }
  number(known);
  return &blocks_.try_emplace(page->hash(), std::move(known)).first->second;
}

const KnownBlock* KnownBlocks::find_page(const wire::BlockInfo& info, ByteView sketch) const {
  const ledger::Hash hash = info.header.hash();
  if (const KnownBlock* known = find(hash)) return known;
  const std::optional<transfer::Sketch> parsed = transfer::parse_sketch(info, sketch);
  if (!parsed) return nullptr;
  boost::unordered_flat_map<uint64_t, size_t> slot_of;
  for (size_t i = 0; i < parsed->slots.size(); ++i) slot_of.emplace(parsed->slots[i].short_id, i);
  std::vector<ledger::TxPtr> transactions(parsed->slots.size());
  // A page's transactions were mostly sent ahead just after the last page's.
  std::shared_lock lock(mutex_);
  const size_t chunks = (spread_.size() + kChunk - 1) / kChunk;
  const size_t middle = chunks + last_page_at_ / kChunk;
  for (size_t step = 0; step < chunks && !slot_of.empty(); ++step) {
    const size_t first =
        (step % 2 == 0 ? middle - step / 2 : middle + step / 2 + 1) % chunks * kChunk;
    const std::vector<uint64_t> ids = transfer::short_ids(
        hash, std::span(spread_wtxids_).subspan(first, std::min(kChunk, spread_.size() - first)));
    for (size_t i = 0; i < ids.size(); ++i) {
      const auto slot = slot_of.find(ids[i]);
      if (slot == slot_of.end()) continue;
      transactions[slot->second] = spread_[first + i].loose.transaction;
      if (slot->second == 0) last_page_at_ = first;
      slot_of.erase(slot);
    }
  }
  lock.unlock();
  if (std::ranges::count(transactions, nullptr) > 0) return nullptr;
  const ledger::BlockPtr page = transfer::make_page(transactions);
  return page && page->hash() == hash ? add_page(page) : nullptr;
}

void KnownBlocks::add(const ledger::BlockPtr& block, double unseen,
                      std::span<const ledger::TxPtr> unmined) {
  KnownBlock known{.block = block};
  known.seen = seen_transactions(*block, MempoolShare(unseen, SmallDice(seed_, UINT64_MAX)));
  known.ahead = mixed(known.seen, unmined, SmallDice(seed_, UINT64_MAX - 1));
  keep(std::move(known));
}

void KnownBlocks::add_after(std::span<const ledger::TxPtr> arrivals,
                            const ledger::BlockPtr& block) {
  KnownBlock known{.block = block};
  std::unordered_map<ledger::Hash, ledger::TxPtr> arrived;
  for (const ledger::TxPtr& transaction : arrivals) {
    known.ahead.push_back(tagged(transaction));
    arrived.emplace(transaction->wtxid(), transaction);
  }
  for (const std::shared_lock lock(mutex_); const ledger::BlockTx& tx : block->transactions()) {
    if (const auto now = arrived.find(tx.wtxid); now != arrived.end()) {
      known.seen.push_back(tagged(now->second));
    } else if (const auto before = spread_index_.find(tx.wtxid); before != spread_index_.end()) {
      known.seen.push_back(spread_[before->second].loose);
    }
  }
  keep(std::move(known));
}

void KnownBlocks::keep(KnownBlock known) {
  const ledger::BlockPtr block = known.block;
  known.sketch = transfer::make_sketch(*block);
  known.match =
      match(transfer::describe_bytes(block->bytes(), known.sketch.size()), known.sketch, &known);
  const std::scoped_lock lock(mutex_);
  number(known);
  const KnownBlock& added = blocks_.try_emplace(block->hash(), std::move(known)).first->second;
  spread(added.ahead, &added);
}

void KnownBlocks::withhold(const ledger::Hash& block, std::vector<bool> clients) {
  const std::scoped_lock lock(mutex_);
  blocks_.at(block).withheld = std::move(clients);
}

const KnownBlock* KnownBlocks::find(const ledger::Hash& block) const {
  const std::shared_lock lock(mutex_);
  const auto found = blocks_.find(block);
  return found == blocks_.end() ? nullptr : &found->second;
}

std::vector<ledger::TxPtr> KnownBlocks::mempool_of(const MempoolShare& mempool) const {
  std::vector<ledger::TxPtr> held;
  if (!mempool.any()) return held;
  for (const LooseTx& loose : others_) held.push_back(loose.transaction);
  const std::scoped_lock lock(mutex_);
  for (const auto& [hash, known] : blocks_) mempool.for_block(&known).add_share(known.seen, held);
  return held;
}

std::optional<SketchMatch> KnownBlocks::match(const wire::BlockInfo& info, ByteView sketch,
                                              const KnownBlock* known) const {
  std::optional<transfer::Sketch> parsed = transfer::parse_sketch(info, sketch);
  if (!parsed) return std::nullopt;
  SketchMatch result{.prefix = std::move(parsed->prefix)};
  boost::unordered_flat_map<uint64_t, size_t> slot_of;
  for (const transfer::Sketch::Slot& slot : parsed->slots) {
    slot_of.emplace(slot.short_id, result.slots.size());
    result.slots.push_back({.range = slot.range});
  }

  const ledger::Hash hash = info.header.hash();
  const ByteView truth = known != nullptr ? known->block->bytes() : ByteView();
  const auto offer = [&](uint64_t id, const LooseTx& loose, bool in_every_mempool) {
    const auto found = slot_of.find(id);
    if (found == slot_of.end()) return;
    SketchMatch::Slot& slot = result.slots[found->second];
    const ByteView bytes = loose.transaction->bytes();
    if (bytes.size() != slot.range.size()) return;
    slot = {slot.range,
            loose.transaction.get(),
            loose.tag,
            nullptr,
            in_every_mempool,
            slot.range.end <= truth.size() &&
                std::ranges::equal(bytes, truth.subspan(slot.range.begin, bytes.size()))};
  };
  if (known != nullptr) {
    for (const LooseTx& loose : known->seen)
      offer(transfer::short_id(hash, loose.transaction->wtxid()), loose, false);
  }
  // These come last, so a collision takes the wrong transaction, as it may in a real mempool.
  const std::vector<uint64_t> ids = transfer::short_ids(hash, others_wtxids_);
  for (size_t i = 0; i < ids.size(); ++i) offer(ids[i], others_[i], true);
  return result;
}

}  // namespace tessera::swarm
