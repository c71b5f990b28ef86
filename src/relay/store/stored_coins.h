// The coin database, the held block that it stands at, and a bounded cache of its coins.
#pragma once

#include <stop_token>

#include "base/workers.h"
#include "store/coin_db.h"
#include "store/coin_layer.h"
#include "store/images.h"
#include "store/recent_set.h"

namespace tessera::store {

// One thread at a time may change it, while any thread calls position(), at() and find().
class StoredCoins {
 public:
  struct Position {
    const ledger::Entry* at = nullptr;
    CoinDb::VersionPtr coins;  // Null if there are none.
  };
  using PositionPtr = std::shared_ptr<const Position>;
  // Over one block, forward or back.
  struct Step {
    const ledger::Entry* block = nullptr;
    LayerPtr layer;
    bool forward = true;
    const ledger::Entry* end() const { return forward ? block : block->parent; }
  };

  StoredCoins(Disk& disk, const Options& options, Workers& readers);

  // Null while the database is missing, damaged, or at a block that is not held.
  PositionPtr position() const;
  const ledger::Entry* at() const;
  // Those that exist, unless it is stopped. With `keep`, the next call finds them in memory.
  std::vector<ledger::Coin> find(const Position& position,
                                 std::span<const ledger::OutPoint> outpoints, bool keep,
                                 const std::stop_token& stop);

  void open(const std::function<const ledger::Entry*(const ledger::Hash&)>& find_block);
  void move(std::span<const Step> steps);
  uint64_t bytes_taken() const { return db_.bytes_taken(); }

  // No Position may be in use during these.
  void close();
  void clear();
  void start_empty(const ledger::Entry* at);
  // False if the image is damaged, or is no longer that block's.
  bool start_from(const Images& images, const std::string& name, const ledger::Entry* at,
                  const std::stop_token& stop);

 private:
  void publish(Position position, std::span<const CoinDb::Change> changes);

  CoinDb db_;
  Workers& readers_;
  mutable std::mutex mutex_;
  PositionPtr position_;
  size_t cached_coins_;
  RecentSet<ledger::CoinSet> cache_{cached_coins_};  // Only coins that exist at position_.
  bool moving_ = false;                              // Nothing may enter the cache.
};

}  // namespace tessera::store
