// What one block does to the coin set, as a table to look coins up in. It never changes.
#pragma once

#include "ledger/coin.h"

namespace tessera::store {

class CoinLayer {
 public:
  // Without `reversible`, the spent coins have only their outpoints.
  CoinLayer(const ledger::CoinChange& change, ledger::Height height, size_t block_bytes,
            bool reversible = true)
      : height_(height), block_bytes_(block_bytes), reversible_(reversible) {
    coins_.reserve(change.created.size() + change.spent.size());
    coins_.insert(change.created.begin(), change.created.end());
    for (const ledger::Coin& coin : change.spent) {
      if (coins_.erase(coin) == 0) coins_.insert(coin);
    }
  }

  // The coins that it spends and those that it creates, without any that it does both to.
  const ledger::CoinSet& coins() const { return coins_; }
  bool creates(const ledger::Coin& coin) const { return coin.height == height_; }
  // Whether a coin of this layer exists for a block that lies beyond it, or else for one on another
  // branch, which forks at `fork` below it.
  bool leaves(const ledger::Coin& coin, bool forward, ledger::Height fork) const {
    return forward ? creates(coin) : coin.height <= fork;
  }
  bool reversible() const { return reversible_; }
  // Its memory, or a quarter of its block if that is more, since opening reads the blocks of a
  // batch at about 250 MB/s. And as much again as it takes to read a block however small.
  size_t weight() const {
    return std::max(coins_.bucket_count() * sizeof(ledger::Coin), block_bytes_ / 4) + (16 << 10);
  }

 private:
  ledger::CoinSet coins_;
  ledger::Height height_;
  size_t block_bytes_;
  bool reversible_;
};

using LayerPtr = std::shared_ptr<const CoinLayer>;

}  // namespace tessera::store
