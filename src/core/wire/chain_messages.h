// Reading a holder's best chain from any height, without its headers below that.
#pragma once

#include "ledger/header_tree.h"
#include "wire/messages.h"

namespace tessera::wire {

// Answered by a train of Headers that list the best chain only. Their cursors skip kBestChain.
struct GetChain {
  static constexpr Type kType = Type::get_chain;
  uint32_t from = 0;
  bool with_anchor = false;  // A ChainAnchor leads the answer.
  TESSERA_FIELDS(from, with_anchor)
};
inline constexpr uint32_t kBestChain = UINT32_MAX;

struct ChainAnchor {
  static constexpr Type kType = Type::chain_anchor;
  uint32_t from = 0;  // as asked
  // Just below `from`, or as near to that as the holder's chain goes. It is only a claim.
  ledger::Anchor anchor;
  uint32_t root_height = 0;   // It has the headers above this,
  uint32_t lowest_block = 0;  // and the blocks from this height up.
  TESSERA_FIELDS(from, anchor, root_height, lowest_block)
};

}  // namespace tessera::wire
