// Makes an old chain quickly: a snapshot of any number of coins, empty blocks on top of it, and
// full blocks whose inputs are drawn from all over the coin set.
#pragma once

#include "base/workers.h"
#include "miner/assembly.h"
#include "miner/long_chain.h"
#include "miner/wallet.h"
#include "store/chain.h"

namespace tessera {

class AgedChain {
 public:
  AgedChain(uint64_t coins, uint64_t seed, unsigned threads)
      : coins_(coins), seed_(seed), workers_(threads) {}

  // Hands the snapshot to the chain, and returns its digest.
  ledger::Hash send_snapshot(store::Chain& chain) const;

  // Each coin is spent by one call only.
  std::vector<ledger::TxPtr> payments(size_t bytes);
  ledger::BlockPtr block_on(const ledger::Anchor& parent, std::vector<ledger::TxPtr> payments = {});
  // A payment of a coin that never existed.
  ledger::TxPtr forgery() const;

 private:
  miner::OwnCoin coin(uint64_t number) const;

  uint64_t coins_;
  uint64_t seed_;
  Workers workers_;
  uint64_t drawn_ = 0;
  uint64_t made_ = 0;
};

}  // namespace tessera
