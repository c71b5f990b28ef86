#include "bridge/own_blocks.h"

#include <spdlog/spdlog.h>

#include <boost/range/adaptor/reversed.hpp>

namespace tessera::bridge {

std::string_view to_string(Outcome outcome) {
  constexpr std::array<std::string_view, 3> kNames{"undecided", "won", "lost"};
  return kNames.at(static_cast<size_t>(outcome));
}

void OwnBlocks::on_submitting(const ledger::Block& block, Way way, WallTime wall) {
  const auto known = std::ranges::find(blocks_, block.hash(), &Block::hash);
  if (known != blocks_.end()) {
    // Pool software may give it to the node too.
    if (way == Way::pool && known->outcome == Outcome::undecided) known->way = way;
    return;
  }
  if (blocks_.size() == kKept) blocks_.pop_back();
  blocks_.push_front({block.hash(), block.header().parent, way, wall});
}

void OwnBlocks::on_saved(const ledger::Hash& block, Duration after) {
  const auto own = std::ranges::find(blocks_, block, &Block::hash);
  if (own != blocks_.end() && !own->saved_after) own->saved_after = after;
}

void OwnBlocks::on_rejected(const ledger::Hash& block) {
  std::erase_if(blocks_, [&](const Block& own) {
    return own.hash == block && own.outcome == Outcome::undecided;
  });
}

void OwnBlocks::review(const ChainView& chain) {
  std::map<ledger::Hash, ledger::Height> heights;  // A lost branch may be known only from here.
  for (Block& own : boost::adaptors::reverse(blocks_)) {
    if (const ledger::Entry* parent = chain.find(own.parent)) own.height = parent->height + 1;
    if (heights.contains(own.parent)) own.height = heights[own.parent] + 1;
    if (!own.height) continue;
    heights[own.hash] = *own.height;
    const ledger::Entry* winner = ledger::HeaderTree::ancestor(&chain.tip(), *own.height);
    // Below the root nothing is known. Above the tip, a shorter branch may have replaced it.
    if (winner == nullptr && *own.height <= chain.tip().height) continue;
    Outcome outcome = Outcome::undecided;
    if (winner != nullptr) outcome = winner->hash == own.hash ? Outcome::won : Outcome::lost;
    if (outcome == own.outcome) continue;
    if (own.outcome != Outcome::undecided) --counts_[{own.way, own.outcome}];
    own.outcome = outcome;
    if (winner == nullptr) {
      spdlog::warn("block {} is undecided again: the tip is now below its height", own.hash.hex());
      continue;
    }
    ++counts_[{own.way, outcome}];
    if (outcome == Outcome::won) {
      spdlog::info("block {} has won height {}", own.hash.hex(), winner->height);
    } else {
      spdlog::warn("block {} has lost height {} to {}", own.hash.hex(), winner->height,
                   winner->hash.hex());
    }
  }
}

uint64_t OwnBlocks::count(Way way, Outcome outcome) const {
  const auto found = counts_.find({way, outcome});
  return found == counts_.end() ? 0 : found->second;
}

}  // namespace tessera::bridge
