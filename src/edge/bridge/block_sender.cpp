#include "bridge/block_sender.h"

#include <fmt/format.h>

namespace tessera::bridge {
namespace {

using ledger::Entry;

// Bitcoin Core takes a longer run of headers for a sync, not for an announcement.
constexpr size_t kMaxAnnounced = 8;
// Keeps the socket busy without queueing a new tip behind many old blocks.
constexpr size_t kEnoughBacklog = size_t{1} << 20;
constexpr size_t kMaxTimings = 16;
constexpr Duration kRefetchAfter = 2s;
constexpr Duration kRepeatAfter = 5s;

}  // namespace

void BlockSender::on_compact_mode(const CompactMode& mode) {
  if (mode.version == CompactMode::kVersion) compact_ = mode;
}

void BlockSender::on_getheaders(const Locator& locator) {
  const ChainView& chain = relays_.chain();
  const Entry* only = locator.hashes.empty() ? chain.find(locator.stop) : nullptr;
  send_headers(only != nullptr ? std::vector{only} : chain.after(locator, kMaxHeaders));
}

void BlockSender::on_getblocks(const Locator& locator) {
  auto entries = relays_.chain().after(locator, kMaxBlocksListed);
  // The node has that one, and bcoin would answer with the same request.
  if (!entries.empty() && entries.back()->hash == locator.stop) entries.pop_back();
  if (entries.size() == kMaxBlocksListed) continue_after_ = entries.back()->hash;
  if (!entries.empty()) send_inventory(entries);
}

void BlockSender::on_getdata(const std::vector<Item>& items, Instant now) {
  if (requested_.empty()) progressed_ = now;
  const ChainView& chain = relays_.chain();
  std::vector<Item> missing;
  for (const Item& item : items) {
    const bool is_block = item.kind() == Item::kBlock || item.kind() == Item::kCompactBlock;
    if (!is_block) {
      missing.push_back(item);
      continue;
    }
    if (Timing* timing = timing_of(item.hash)) timing->ping.reset();
    const ledger::BlockPtr kept = chain.body(item.hash);
    const bool only_the_tip = items.size() == 1 && item.hash == chain.tip().hash;
    if (kept && (only_the_tip || !in_turn_.contains(kept->header().parent))) {
      requested_.insert(requested_.begin() + ahead_++, item);
    } else {
      requested_.push_back(item);
      in_turn_.insert(item.hash);
    }
  }
  if (requested_.size() > kMaxInventory) throw Hangup("it asks for too many blocks at once");
  if (!missing.empty()) node_.send("notfound", encode(missing));
}

void BlockSender::on_missing_transactions(const MissingTransactions& missing, Instant now) {
  const ledger::BlockPtr block = relays_.chain().body(missing.block);
  // BIP 152 allows the whole block as an answer, for one that is no longer new.
  if (!block) return on_getdata({{Item::kBlock | Item::kWithWitnesses, missing.block}}, now);
  const std::optional<Bytes> answer = encode_transactions(*block, missing.positions);
  if (!answer) throw Hangup("it asks for transactions beyond the end of a block");
  node_.send("blocktxn", *answer);
  await_processing(missing.block);
}

BlockSender::Timing* BlockSender::timing_of(const ledger::Hash& block) {
  const auto timing = std::ranges::find(timings_, block, &Timing::block);
  return timing == timings_.end() ? nullptr : &*timing;
}

// A node handles a peer's messages in order, so the pong comes when it has processed the block, or
// after it has asked for more of it.
void BlockSender::await_processing(const ledger::Hash& block, bool is_compact) {
  Timing* timing = timing_of(block);
  if (timing == nullptr && !is_compact) return;
  const uint64_t nonce = salt_ + ++pings_;
  node_.send("ping", bytes_of(nonce));
  if (timing != nullptr) timing->ping = nonce;
  if (is_compact) unfinished_compact_.push_back(nonce);
}

// No node still has the transactions of an older block.
bool BlockSender::may_send_compact(const ledger::Hash& block) const {
  const ChainView& chain = relays_.chain();
  return block == chain.tip().hash && chain.body(block) &&
         unfinished_compact_.size() < kMostUnfinishedCompact;
}

void BlockSender::on_pong(uint64_t nonce, Instant now) {
  std::erase(unfinished_compact_, nonce);
  const auto timing = std::ranges::find(timings_, std::optional(nonce), &Timing::ping);
  if (timing == timings_.end()) return;
  relays_.record_delay(now - timing->since);
  timings_.erase(timing);
}

void BlockSender::announce_tip(std::optional<Instant> since) {
  const ChainView& chain = relays_.chain();
  const Entry& tip = chain.tip();
  if (tip.parent == nullptr) return;
  if (since) timings_.push_back({tip.hash, *since});
  if (timings_.size() > kMaxTimings) timings_.pop_front();
  std::vector<const Entry*> entries;
  if (announced_) entries = chain.after({{*announced_}}, kMaxAnnounced);
  announced_ = tip.hash;
  if (entries.empty() || entries.back() != &tip) {
    send_inventory({&tip});  // The node finds the way there by itself.
  } else if (compact_ && compact_->high_bandwidth && since && entries.size() == 1 &&
             may_send_compact(tip.hash)) {
    send_block({Item::kCompactBlock, tip.hash}, *chain.body(tip.hash));
  } else {
    announce(entries);
    if (takes_whole_tips_ && since && chain.body(tip.hash)) node_.prepare(chain.body(tip.hash));
  }
}

bool BlockSender::is_at_work(Instant now) const {
  return !requested_.empty() || now < progressed_ + kRepeatAfter;
}

void BlockSender::repeat_tip(Instant now) {
  if (is_at_work(now) || now < repeated_ + kRepeatAfter) return;
  repeated_ = now;
  send_inventory({&relays_.chain().tip()});
}

void BlockSender::announce_side_block(const Entry& entry) { announce({&entry}); }

void BlockSender::announce(const std::vector<const Entry*>& entries) {
  prefers_headers_ ? send_headers(entries) : send_inventory(entries);
}

void BlockSender::send_inventory(const std::vector<const Entry*>& entries) {
  std::vector<Item> items(entries.size());
  std::ranges::transform(entries, items.begin(),
                         [](const Entry* entry) { return Item{Item::kBlock, entry->hash}; });
  node_.send("inv", encode(items));
}

void BlockSender::send_headers(const std::vector<const Entry*>& entries) {
  std::vector<ledger::Header> headers(entries.size());
  std::ranges::transform(entries, headers.begin(), &Entry::header);
  node_.send("headers", encode(headers));
}

void BlockSender::on_block(const ledger::BlockPtr& block) {
  if (const auto slot = window_.find(block->hash()); slot != window_.end()) slot->second = {block};
}

void BlockSender::on_unavailable(const ledger::Hash& block) {
  if (const auto slot = window_.find(block); slot != window_.end()) slot->second.unavailable = true;
}

void BlockSender::fill_window() {
  for (size_t i = 0; i < std::min(requested_.size(), kWindow); ++i) {
    const auto [slot, is_new] = window_.try_emplace(requested_[i].hash);
    if (!is_new) continue;
    slot->second.block = relays_.chain().body(slot->first);
    if (!slot->second.block) relays_.fetch(slot->first);
  }
}

void BlockSender::refetch(Instant now) {
  refetched_ = now;
  std::erase_if(window_, [](const auto& slot) { return !slot.second.is_settled(); });
}

void BlockSender::advance(Instant now) {
  // A fetch comes to nothing while the client has not read the block's header.
  if (now - std::max(progressed_, refetched_) >= kRefetchAfter) refetch(now);
  while (!requested_.empty()) {
    fill_window();
    const Item item = requested_.front();
    const Slot slot = window_.at(item.hash);
    if (!slot.is_settled() && now - progressed_ > kFetchPatience) {
      throw Hangup(fmt::format("no relay supplies block {}, which it asked for", item.hash.hex()));
    }
    if (!slot.is_settled() || node_.backlog() >= kEnoughBacklog) return;
    requested_.pop_front();
    window_.erase(item.hash);
    if (ahead_ > 0) {
      --ahead_;
    } else {
      in_turn_.erase(item.hash);
      progressed_ = now;
    }
    slot.block ? send_block(item, *slot.block) : refuse(item);
  }
}

void BlockSender::refuse(const Item& item) {
  node_.send("notfound", encode(std::vector{item}));
  if (std::exchange(warned_of_pruning_, true)) return;
  relays_.warn(
      fmt::format("asks for block {}, which no relay holds; it needs another peer "
                  "for the old blocks",
                  item.hash.hex()));
}

void BlockSender::send_block(const Item& item, const ledger::Block& block) {
  const bool wants_compact = item.kind() == Item::kCompactBlock;
  const bool is_compact = wants_compact && may_send_compact(item.hash);
  takes_whole_tips_ = !compact_ && item.hash == relays_.chain().tip().hash;
  if (is_compact) {
    const uint64_t nonce = salt_ ^ Reader(item.hash.bytes).get<uint64_t>();
    node_.send("cmpctblock", encode_compact(block, nonce));
  } else if (wants_compact || (item.type & Item::kWithWitnesses) != 0) {
    node_.send("block", block.bytes());
  } else {
    node_.send("block", without_witnesses(block));
  }
  await_processing(item.hash, is_compact);
  // A node that catches up may take the tip first, and the old blocks must not push that out.
  const Entry* entry = relays_.chain().find(item.hash);
  if (entry != nullptr && entry->height + Arrivals::kKept > relays_.chain().tip().height) {
    sent_.push_back(item.hash);
  }
  relays_.record_sent(item.hash);
  if (continue_after_ == item.hash) {
    continue_after_.reset();
    send_inventory({&relays_.chain().tip()});
  }
}

}  // namespace tessera::bridge
