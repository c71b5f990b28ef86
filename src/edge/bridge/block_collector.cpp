#include "bridge/block_collector.h"

namespace tessera::bridge {
namespace {

constexpr size_t kMaxRejected = 1024;

}  // namespace

bool BlockCollector::is_new(const ledger::Hash& block) const {
  return relays_.chain().find(block) == nullptr && !queue_.work_at(block) &&
         !rejected_.contains(block);
}

std::optional<ledger::Work> BlockCollector::work_at(const ledger::Hash& block) const {
  if (const ledger::Entry* entry = relays_.chain().find(block)) return entry->work;
  if (const auto work = queue_.work_at(block)) return work;
  if (last_listed_ && last_listed_->hash == block) return last_listed_->work;
  return std::nullopt;
}

void BlockCollector::note_shown(const ledger::Hash& block, const ledger::Work& work) {
  if (work <= node_work_) return;
  node_work_ = work;
  node_tip_ = block;
}

void BlockCollector::want(const ledger::Hash& block, const ledger::Work& work) {
  if (is_new(block)) queue_.list(block, work);
}

void BlockCollector::on_announced(const ledger::Hash& block) {
  note_shown(block, work_at(block).value_or(ledger::Work{}));
  if (!relays_.in_step()) {
    want(block, {});
  } else if (is_new(block)) {
    compare_now_ = true;
  }
}

void BlockCollector::on_headers(const std::vector<ledger::Header>& headers) {
  awaits_headers_ = false;
  if (const auto pools = relays_.find_pools_block(headers)) retry_for(*pools, headers);
  for (const ledger::Header& header : headers) {
    const ledger::Hash hash = header.hash();
    if (rejected_.contains(header.parent)) return;
    const std::optional<ledger::Work> parent_work = work_at(header.parent);
    if (!parent_work && relays_.in_step()) return on_unconnected(headers, header);
    if (rejected_.contains(hash)) return;
    last_listed_ = {hash, parent_work.value_or(ledger::Work{}) + ledger::work_of(header.bits)};
    note_shown(hash, last_listed_->work);
    if (hash != unjudged_ || &header != &headers.back()) want(hash, last_listed_->work);
  }
  more_to_list_ |= headers.size() == kMaxHeaders;
  const auto queued = [&](const ledger::Header& header) { return awaits(header.hash()); };
  if (std::ranges::any_of(headers, queued)) scout_.on_listed(headers, last_listed_->work);
}

// The relays' rules may have been mended, and the pool must not wait to learn that. So a rejected
// branch gets one more try for each block that the pool adds to it.
void BlockCollector::retry_for(const ledger::Hash& pools_block,
                               const std::vector<ledger::Header>& headers) {
  if (std::ranges::count(tried_for_, pools_block) > 0) return;
  size_t forgiven = 0;
  for (const ledger::Header& header : headers)
    forgiven += rejected_.erase(header.parent) + rejected_.erase(header.hash());
  if (forgiven == 0) return;
  tried_for_.push_back(pools_block);
  compare_now_ = true;
}

// Either an announcement has skipped blocks, or the node shares no block with the bridge's headers,
// and answers from the genesis block on. Asking again is then no use until those reach further
// back.
void BlockCollector::on_unconnected(const std::vector<ledger::Header>& headers,
                                    const ledger::Header& first) {
  const bool is_repeated = std::exchange(unconnected_, first.hash()) == first.hash();
  if (is_repeated || first.parent == relays_.params().genesis.hash()) return relays_.reach_back();
  compare_now_ |= headers.size() < kMaxHeaders;
}

void BlockCollector::on_block(const ledger::BlockPtr& block, Instant now) {
  // Some nodes send a block that they mined without being asked.
  if (is_new(block->hash())) queue_.expect(block->hash());
  if (!queue_.take(*block, now)) return;
  const ledger::Hash& parent = block->header().parent;
  if (relays_.chain().find(parent) != nullptr) base_of_news_ = parent;
  const bool has_later = more_to_list_ || (last_listed_ && last_listed_->hash != block->hash() &&
                                           awaits(last_listed_->hash));
  // Out of step, no relay may ever confirm the block before, so waiting for that would be for ever.
  relays_.submit(block, relays_.in_step(), {.branch = scout_.branch(), .ends_branch = !has_later});
}

const ledger::Entry* BlockCollector::base_of_news() const {
  return queue_.empty() ? nullptr : relays_.chain().find(base_of_news_);
}

void BlockCollector::on_root() {
  node_work_ = {};
  start_over();
  compare_now_ = true;
}

void BlockCollector::start_over() {
  queue_.drop_listed();
  scout_.clear();
  last_listed_.reset();
  more_to_list_ = false;
}

bool BlockCollector::on_submitted(const client::SubmitResult& result, Instant now) {
  if (queue_.sets_aside(result)) return false;
  const ledger::Work work = work_at(result.block).value_or(ledger::Work{});
  queue_.forget(result.block);
  if (result.state == client::SubmitResult::State::saved) return true;
  if (result.state == client::SubmitResult::State::rejected && rejected_.size() < kMaxRejected) {
    rejected_[result.block] = now;
    if (last_listed_) tried_for_.push_back(last_listed_->hash);
  }
  if (result.state == client::SubmitResult::State::not_judged) {
    unjudged_ = result.block;
    unjudged_at_ = now;
  }
  if (relays_.chain().find(result.block) != nullptr) return true;
  // Relays leave a deep fork unjudged until they have seen it overtake their tip, so it must go on.
  if (!rejected_.contains(result.block) && work <= relays_.chain().tip().work) return true;
  // What is listed probably builds on it. The next comparison starts over from the relays' tip.
  start_over();
  return true;
}

void BlockCollector::advance(Instant now) {
  std::erase_if(rejected_,
                [&](const auto& each) { return now - each.second > kRetryRejectedAfter; });
  if (now > unjudged_at_ + kRetryUnjudgedAfter) unjudged_.reset();
  if (queue_.empty() && !more_to_list_ && !awaits_headers_) scout_.clear();
  if (!scout_.advance(relays_.chain().tip().work, now)) return;
  queue_.advance(now, [&](const ledger::Hash& block) {
    return relays_.chain().find(block) != nullptr || relays_.has_from_pool(block);
  });
  if (!relays_.in_step()) {
    compare_now_ = true;
  } else if (!queue_.has_listed() &&
             (compare_now_ || more_to_list_ || now - compared_ >= kComparePeriod)) {
    compare(now);
  }
}

void BlockCollector::compare(Instant now) {
  // Asked from below the tip, a node that has the tip says so.
  const ChainView& chain = relays_.chain();
  Locator locator{chain.locator(node_work_ < chain.tip().work ? 1 : 0)};
  if (more_to_list_ && last_listed_)
    locator.hashes.insert(locator.hashes.begin(), last_listed_->hash);
  node_.send("getheaders", encode(locator));
  awaits_headers_ = true;
  more_to_list_ = compare_now_ = false;
  compared_ = now;
}

}  // namespace tessera::bridge
