#include "bridge/pool_blocks.h"

#include <ranges>

namespace tessera::bridge {

PoolBlocks::PoolBlocks(const std::filesystem::path& state)
    : file_(state, "mined", "which blocks are the pool's") {
  file_.read_into(given_);
}

void PoolBlocks::on_given(const ledger::Header& block) {
  ancestors_.add(block.parent);
  if (was_given(block.hash())) return;
  given_.push_back(block.hash());
  file_.keep(given_);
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
