#include "bridge/block_collector.h"

#include <fmt/format.h>

#include "runner/runner.h"

namespace tessera::bridge {
namespace {

// Blocks asked of the node at a time.
constexpr size_t kWindow = 16;
// Lists overlap, and announcements come on top. What does not fit is found by a later comparison.
constexpr size_t kMaxPending = 4 * kMaxHeaders;
constexpr size_t kMaxRejected = 1024;

}  // namespace

bool BlockCollector::is_new(const ledger::Hash& block) const {
  return relays_.chain().find(block) == nullptr && !pending_.contains(block) &&
         !rejected_.contains(block);
}

std::optional<ledger::Work> BlockCollector::work_at(const ledger::Hash& block) const {
  if (const ledger::Entry* entry = relays_.chain().find(block)) return entry->work;
  if (const auto pending = pending_.find(block); pending != pending_.end()) {
    return pending->second.work;
  }
  if (last_listed_ && last_listed_->hash == block) return last_listed_->work;
  return std::nullopt;
}

void BlockCollector::want(const ledger::Hash& block, const ledger::Work& work) {
  if (!is_new(block) || pending_.size() >= kMaxPending) return;
  pending_.emplace(block, Pending{.work = work});
  listed_.push_back(block);
}

void BlockCollector::forget(const ledger::Hash& block) {
  if (const auto pending = pending_.extract(block)) submitted_bytes_ -= pending.mapped().bytes;
  std::erase(requested_, block);
}

void BlockCollector::on_announced(const ledger::Hash& block) {
  node_work_ = std::max(node_work_, work_at(block).value_or(ledger::Work{}));
  if (!relays_.in_step()) {
    want(block, {});
  } else if (is_new(block)) {
    compare_now_ = true;
  }
}

void BlockCollector::on_headers(const std::vector<ledger::Header>& headers) {
  awaits_headers_ = false;
  for (const ledger::Header& header : headers) {
    const ledger::Hash hash = header.hash();
    if (!ledger::has_claimed_work(header, hash, relays_.params())) {
      throw Hangup("its headers lack the work that the roster's chain demands");
    }
    if (rejected_.contains(header.parent)) return;
    const std::optional<ledger::Work> parent_work = work_at(header.parent);
    if (!parent_work && relays_.in_step()) {
      // An announcement skipped blocks. If an answer does not connect, asking again is no use.
      compare_now_ |= headers.size() < kMaxHeaders && hash != unconnected_;
      unconnected_ = hash;
      return;
    }
    if (rejected_.contains(hash)) return;
    last_listed_ = {hash, parent_work.value_or(ledger::Work{}) + ledger::work_of(header.bits)};
    node_work_ = std::max(node_work_, last_listed_->work);
    want(hash, last_listed_->work);
  }
  more_to_list_ |= headers.size() == kMaxHeaders;
}

void BlockCollector::on_block(Bytes bytes, Instant now) {
  const ledger::ParsedBlock parsed =
      ledger::parse_block(std::move(bytes), {}, relays_.params().witness_time);
  // It is all that such a node has of a block with witnesses, and of no use to the relays.
  if (parsed.fault == ledger::BodyFault::wrong_witness_commitment && block_type_ == Item::kBlock) {
    return on_missing(Reader(parsed.refused).get<ledger::Header>().hash());
  }
  if (!parsed.block) {
    throw Hangup(fmt::format("it sent a bad block: {}", to_string(parsed.fault)));
  }
  const ledger::Hash& hash = parsed.block->hash();
  // Some nodes send a block that they mined without being asked.
  if (is_new(hash) && has_room()) pending_[hash].stage = Stage::requested;
  const auto pending = pending_.find(hash);
  if (pending == pending_.end() || pending->second.stage != Stage::requested) return;
  std::erase(requested_, hash);
  progressed_ = now;
  pending->second.stage = Stage::submitted;
  pending->second.bytes = parsed.block->bytes().size();
  submitted_bytes_ += pending->second.bytes;
  // Out of step, no relay may ever confirm the block before, so waiting for that would be for ever.
  relays_.submit(parsed.block, relays_.in_step());
}

void BlockCollector::on_missing(const ledger::Hash& block) {
  if (std::ranges::find(requested_, block) != requested_.end()) forget(block);
}

void BlockCollector::on_submitted(const client::SubmitResult& result, Instant now) {
  const ledger::Work work = work_at(result.block).value_or(ledger::Work{});
  forget(result.block);
  if (result.state == client::SubmitResult::State::saved) return;
  if (result.state == client::SubmitResult::State::rejected && rejected_.size() < kMaxRejected) {
    rejected_[result.block] = now;
  }
  if (relays_.chain().find(result.block) != nullptr) return;
  // Relays leave a deep fork unjudged until they have seen it overtake their tip, so it must go on.
  if (!rejected_.contains(result.block) && work <= relays_.chain().tip().work) return;
  // What is listed probably builds on it. The next comparison starts over from the relays' tip.
  for (const ledger::Hash& block : std::exchange(listed_, {})) pending_.erase(block);
  last_listed_.reset();
  more_to_list_ = false;
}

void BlockCollector::advance(Instant now) {
  std::erase_if(rejected_,
                [&](const auto& each) { return now - each.second > kRetryRejectedAfter; });
  if (now - progressed_ > kNodePatience) {
    while (!requested_.empty()) forget(ledger::Hash(requested_.front()));
  }
  request_blocks(now);
  if (!relays_.in_step()) {
    compare_now_ = true;
  } else if (listed_.empty() &&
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

bool BlockCollector::has_room() const {
  return pending_.size() - listed_.size() < runner::kMaxLaneBlocks &&
         submitted_bytes_ < runner::kMaxLaneBytes && relays_.has_room_to_submit();
}

void BlockCollector::request_blocks(Instant now) {
  if (requested_.empty()) progressed_ = now;
  std::vector<Item> items;
  while (!listed_.empty() && requested_.size() < kWindow && has_room()) {
    const ledger::Hash block = listed_.front();
    listed_.pop_front();
    if (relays_.chain().find(block) != nullptr) {
      pending_.erase(block);
      continue;
    }
    pending_.at(block).stage = Stage::requested;
    requested_.push_back(block);
    items.push_back({block_type_, block});
  }
  if (!items.empty()) node_.send("getdata", encode(items));
}

}  // namespace tessera::bridge
