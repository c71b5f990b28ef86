#include "bridge/pool_blocks.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace tessera::bridge {

PoolBlocks::PoolBlocks(const std::filesystem::path& state) {
  if (state.empty()) return;
  try {
    for (const ledger::Hash& block : file_.emplace(state).stored()) given_.push_back(block);
  } catch (const std::runtime_error& error) {
    spdlog::warn("a restart forgets which blocks are the pool's: {}", error.what());
  }
}

void PoolBlocks::on_given(const ledger::Header& block) {
  if (std::ranges::count(building_, block) == 0) building_.push_back(block);
  if (was_given(block.hash())) return;
  given_.push_back(block.hash());
  if (file_) file_->add(block.hash());
}

void PoolBlocks::on_refused(const ledger::Hash& block) {
  const auto refused = std::ranges::find(building_, block, &ledger::Header::hash);
  if (refused != building_.end()) building_.erase(refused);
}

bool PoolBlocks::contains(const ledger::Hash& block) const {
  return ancestors_.contains(block) || was_given(block) ||
         std::ranges::count(building_, block, &ledger::Header::parent) > 0;
}

std::optional<ledger::Hash> PoolBlocks::on_listed(std::span<const ledger::Header> headers) {
  if (given_.empty()) return std::nullopt;
  std::optional<ledger::Hash> newest;
  for (const ledger::Header& header : headers | std::views::reverse) {
    if (!contains(header.hash())) continue;
    ancestors_.add(header.parent);
    newest = given_.back();
  }
  return newest;
}

}  // namespace tessera::bridge
