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

// The ping that follows a block carries part of its hash.
uint64_t nonce_for(const ledger::Hash& block) { return Reader(block.bytes).get<uint64_t>(); }

}  // namespace

void BlockSender::on_getheaders(const Locator& locator) {
  const ChainView& chain = relays_.chain();
  const Entry* only = locator.hashes.empty() ? chain.find(locator.stop) : nullptr;
  send_headers(only != nullptr ? std::vector{only} : chain.after(locator, kMaxHeaders));
}

void BlockSender::on_getblocks(const Locator& locator) {
  const auto entries = relays_.chain().after(locator, kMaxBlocksListed);
  if (entries.size() == kMaxBlocksListed) continue_after_ = entries.back()->hash;
  if (!entries.empty()) send_inventory(entries);
}

void BlockSender::on_getdata(const std::vector<Item>& items, Instant now) {
  if (requested_.empty()) progressed_ = now;
  std::vector<Item> missing;
  for (const Item& item : items) {
    const Entry* entry = item.kind() == Item::kBlock ? relays_.chain().find(item.hash) : nullptr;
    if (entry != nullptr && entry->parent != nullptr) {
      requested_.push_back(item);
    } else {
      missing.push_back(item);
    }
  }
  if (requested_.size() > kMaxInventory) throw Hangup("it asks for too many blocks at once");
  if (!missing.empty()) node_.send("notfound", encode(missing));
}

void BlockSender::on_pong(uint64_t nonce, Instant now) {
  const auto timing =
      std::ranges::find(timings_, nonce, [](const Timing& each) { return nonce_for(each.block); });
  if (timing == timings_.end()) return;
  relays_.record_delay(now - timing->since);
  timings_.erase(timing);
}

void BlockSender::announce_tip(std::optional<Instant> since) {
  const ChainView& chain = relays_.chain();
  const Entry& tip = chain.tip();
  if (tip.parent == nullptr) return;
  std::vector<const Entry*> entries;
  if (announced_ != nullptr) entries = chain.after({{announced_->hash}}, kMaxAnnounced);
  if (!entries.empty() && entries.back() == &tip) {
    announce(entries);
  } else {
    send_inventory({&tip});  // The node finds the way there by itself.
  }
  announced_ = &tip;
  if (!since) return;
  timings_.push_back({tip.hash, *since});
  if (timings_.size() > kMaxTimings) timings_.pop_front();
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
  if (const auto slot = window_.find(block->hash()); slot != window_.end()) slot->second = block;
}

void BlockSender::fill_window() {
  for (size_t i = 0; i < std::min(requested_.size(), kWindow); ++i) {
    const ledger::Hash& hash = requested_[i].hash;
    if (window_.contains(hash)) continue;
    window_[hash] = relays_.chain().body(hash);
    if (!window_[hash]) relays_.fetch(hash);
  }
}

void BlockSender::advance(Instant now) {
  // The client gives up on a block that no relay has at present.
  if (now - std::max(progressed_, refetched_) >= kRefetchAfter) {
    refetched_ = now;
    std::erase_if(window_, [](const auto& slot) { return !slot.second; });
  }
  while (!requested_.empty()) {
    fill_window();
    const Item item = requested_.front();
    const ledger::BlockPtr block = window_.at(item.hash);
    if (!block && now - progressed_ > kFetchPatience) {
      throw Hangup(fmt::format("no relay supplies block {}, which it asked for", item.hash.hex()));
    }
    if (!block || node_.backlog() >= kEnoughBacklog) return;
    requested_.pop_front();
    window_.erase(item.hash);
    progressed_ = now;
    send_block(item, *block);
  }
}

void BlockSender::send_block(const Item& item, const ledger::Block& block) {
  if ((item.type & Item::kWithWitnesses) != 0) {
    node_.send("block", block.bytes());
  } else {
    node_.send("block", without_witnesses(block));
  }
  // A node handles a peer's messages in order, so the pong comes when the block is processed.
  if (std::ranges::find(timings_, item.hash, &Timing::block) != timings_.end()) {
    node_.send("ping", bytes_of(nonce_for(item.hash)));
  }
  if (continue_after_ == item.hash) {
    continue_after_.reset();
    send_inventory({&relays_.chain().tip()});
  }
}

}  // namespace tessera::bridge
