#include "client_cli/api/block_desk.h"

#include <fmt/format.h>

#include "base/files.h"
#include "client_cli/api/event_feed.h"

namespace tessera::client_cli {
namespace {

monitor::Response response_of(const ledger::Block& block) {
  const ByteView bytes = block.bytes();
  return {200, std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size()),
          "application/octet-stream"};
}

}  // namespace

void BlockDesk::ask(const ledger::Hash& block, monitor::Reply reply, Instant now) {
  const auto kept = std::ranges::find(kept_, block, &ledger::Block::hash);
  if (kept != kept_.end()) return reply(response_of(**kept));
  if (wanted_.size() == kMostWanted && !wanted_.contains(block))
    return reply({503, fmt::format("{} blocks are being fetched. Try again.\n", kMostWanted)});
  const auto [wanted, is_new] = wanted_.try_emplace(block, Wanted{.since = now});
  wanted->second.replies.push_back(std::move(reply));
  if (!is_new) return;
  reader_.post([this, block] {
    post_([this, block, found = read(block)] {
      found ? answer(block, response_of(*found)) : fetch(block);
    });
  });
}

// Null for a file that is missing or damaged.
ledger::BlockPtr BlockDesk::read(const ledger::Hash& block) const {
  auto bytes = files_.empty() ? std::nullopt : try_read_file(runner::block_file(files_, block));
  if (!bytes) return nullptr;
  const ledger::BlockPtr parsed = ledger::parse_block(std::move(*bytes), {}, witness_time_).block;
  return parsed && parsed->hash() == block ? parsed : nullptr;
}

void BlockDesk::fetch(const ledger::Hash& block, const std::optional<ledger::Hash>& header) {
  const auto look = [=, this](const ledger::HeaderTree& headers, const auto& found) {
    const ledger::Entry* entry = headers.find(block);
    if (entry != nullptr && entry->parent != nullptr) return runner_.fetch(block);
    if (entry != nullptr && !header) return fetch(block, entry->header.parent);
    const std::optional<ledger::Height> oldest = oldest_of(headers, found);
    if (entry != nullptr && oldest) return post_([this, block] { on_unavailable(block); });
    post_([this, block, oldest] {
      if (!wanted_.contains(block)) return;
      wanted_.at(block).has_no_header = true;
      wanted_.at(block).oldest = oldest;
    });
  };
  runner_.locate(header.value_or(block), look);
}

void BlockDesk::on_block(const ledger::BlockPtr& block) {
  if (!wanted_.contains(block->hash())) return kept_.push_back(block);
  answer(block->hash(), response_of(*block));
}

void BlockDesk::on_unavailable(const ledger::Hash& block) {
  answer(block, {410, fmt::format("No relay has block {}.\n", block.hex())});
}

void BlockDesk::answer(const ledger::Hash& block, const monitor::Response& response) {
  const auto wanted = wanted_.extract(block);
  if (!wanted) return;
  for (const monitor::Reply& reply : wanted.mapped().replies) reply(response);
}

void BlockDesk::advance(Duration fresh_for, Instant now) {
  for (auto next = wanted_.begin(); next != wanted_.end();) {
    const ledger::Hash block = next->first;
    Wanted& wanted = (next++)->second;
    const Duration waited = now - wanted.since;
    if (std::exchange(wanted.has_no_header, false)) {
      const auto refusal = refusal_of(block, wanted.oldest, fresh_for, waited);
      refusal ? answer(block, *refusal) : fetch(block);
    } else if (waited >= kPatience) {
      answer(block, {503, fmt::format("Block {} has not come yet. Try again.\n", block.hex())});
    }
  }
}

}  // namespace tessera::client_cli
