// Which block a pool's bridge signs as the one that its miners build on: its nodes' tip.
//
// A bridge that has lost its nodes signs nothing new, since they may mine on without it. So the
// state directory's `had-node` says that it has had one. Only a bridge that never has is taken to
// give the miners its own tip.
#pragma once

#include "bridge/kept_file.h"
#include "ledger/hash.h"

namespace tessera::bridge {

class MinersTip {
 public:
  MinersTip(const std::filesystem::path& state, bool has_named_nodes);

  // `tip` is zero while no node has shown one. Returns what Client::mine_on() is to be told.
  std::optional<ledger::Hash> update(const ledger::Hash& tip, bool has_had_node);

 private:
  KeptFile file_;
  std::vector<uint8_t> mark_;  // Not empty if it has nodes.
  std::optional<ledger::Hash> told_;
};

}  // namespace tessera::bridge
