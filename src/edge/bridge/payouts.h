// Tells another's block from the pool's own, which a node does not, by whom its coinbase pays.
//
// To take the pool's block for another's would strand it in a hijack. So none is another's until
// the pool has submitted blocks on two parents, and all of them have had a payee in common.
// A block is then the pool's if it gives a main one of those at least half of its usual share.
#pragma once

#include <map>
#include <optional>

#include "ledger/block.h"

namespace tessera::bridge {

class Payouts {
 public:
  void on_pools_block(const ledger::Block& block);
  // Neither holds while too little is known.
  bool is_pools(const ledger::Block& block) const;
  bool is_anothers(const ledger::Block& block) const;

 private:
  std::optional<ledger::Hash> first_parent_;
  bool confirmed_ = false;
  std::map<Bytes, double> common_;  // by output script: its least share of a reward
};

}  // namespace tessera::bridge
