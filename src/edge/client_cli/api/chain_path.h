// The steps that take a reader from its top block to the client's tip.
#pragma once

#include "client_cli/ordered/connected_chain.h"
#include "runner/stray_headers.h"

namespace tessera::client_cli {

struct ChainPath {
  // They hold up the receiving thread while they are found, and are 300 KB as events.
  static constexpr size_t kMostSteps = 1024;

  bool is_known = false;  // The headers lead to both blocks.
  // If the reader's is not known, and waiting brings no older headers: where they begin.
  std::optional<ledger::Height> oldest;
  // None if the reader's block has as much work as the tip: only more work undoes a block.
  std::vector<ConnectedChain::Step> steps;
  bool is_whole = true;
  ledger::Height fork = 0;  // the last height at which their chains agree
};

// As ChainPath::oldest.
std::optional<ledger::Height> oldest_of(const ledger::HeaderTree& headers,
                                        const runner::Whereabouts& block);
ChainPath find_path(const ledger::HeaderTree& headers, const runner::Whereabouts& readers,
                    const ledger::Hash& tip);

}  // namespace tessera::client_cli
