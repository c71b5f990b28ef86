// The steps that take a reader from its top block to the client's tip.
#pragma once

#include "client_cli/ordered/connected_chain.h"

namespace tessera::client_cli {

struct ChainPath {
  // They hold up the receiving thread while they are found, and are 300 KB as events.
  static constexpr size_t kMostSteps = 1024;

  bool is_known = false;         // The headers have both blocks.
  bool is_from_genesis = false;  // They reach back all the way, so waiting brings no older ones.
  // None if the reader's block has as much work as the tip: only more work undoes a block.
  std::vector<ConnectedChain::Step> steps;
  bool is_whole = true;
  // Unless the reader's block leads to the tip: the last height at which their chains agree.
  std::optional<ledger::Height> fork;
};

ChainPath find_path(const ledger::HeaderTree& headers, const ledger::Hash& readers,
                    const ledger::Hash& tip);

}  // namespace tessera::client_cli
