// The coin set, in memory, at one held block; it can be moved to any other.
//
// It goes back with the undo records in the log and forward by replaying blocks, without their
// signatures. If an undo record is lost, it starts again from an image on disk.
#pragma once

#include <deque>
#include <shared_mutex>

#include "store/coin_image.h"
#include "store/held_blocks.h"
#include "store/workers.h"

namespace tessera::store {

// The files that hold images. The base is what the held blocks build on, if not the genesis.
inline const std::string kBaseFile = "base";
inline const std::string kCheckpointFile = "coins";
// From an earlier segment, so that damage to the newest does not cost a replay from the base.
inline const std::string kOlderCheckpointFile = "coins-older";

std::optional<CoinImage> read_image(const Records& records, const std::string& name);

// find and image are safe from any thread.
class CoinState {
 public:
  using Entry = ledger::Entry;

  CoinState(const Records& records, const HeldBlocks& held) : records_(records), held_(held) {}

  // Returns null on arrival, or else the block whose damaged bytes stopped it. Throws DiskError.
  const Entry* move_to(const Entry* target);
  // The same, if it is only a few steps away, as the tip is after the loser of a race.
  void move_if_near(const Entry* target);
  // Steps to a child of the present block while `store` makes it durable and returns its entry.
  // If that throws, the step is taken back. No other thread sees the coins in between.
  const Entry* advance_while(const std::function<const Entry*()>& store, ledger::CoinChange change,
                             Workers& workers);
  // The next move starts from disk.
  void forget_position();

  const ledger::CoinSet& coins() const { return coins_; }
  std::optional<ledger::Coin> find(const ledger::OutPoint& at) const;
  std::optional<CoinImage> image() const;

  // All that was read from the log and replayed so far.
  struct Replayed {
    uint64_t blocks = 0;
    uint64_t bytes = 0;
  };
  Replayed replayed() const { return replayed_; }

 private:
  const ledger::CoinChange* recent_change(const Entry* entry) const;
  void enter(const Entry* child, const ledger::CoinChange& change);
  void remember(const Entry* entry, ledger::CoinChange change);
  bool step_back();
  bool step_forward(const Entry* child);
  bool retreat_towards(const Entry* target);
  void restart_towards(const Entry* target);
  void reset(const Entry* at, ledger::CoinSet coins);

  const Records& records_;
  const HeldBlocks& held_;
  mutable std::shared_mutex mutex_;
  ledger::CoinSet coins_;
  const Entry* at_ = nullptr;
  // So that a race does not touch the disk.
  std::deque<std::pair<ledger::Hash, ledger::CoinChange>> recent_;
  Replayed replayed_;
};

}  // namespace tessera::store
