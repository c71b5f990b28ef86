// The layers of a run of blocks above a fork, merged into a database of their own.
//
// Each block of a long side branch must look through the branch below it, and through the blocks
// that it is to replace. Reading them from the log every time would take time quadratic in the
// depth. Nothing here outlives the process, or is needed for a right answer.
#pragma once

#include "ledger/header_tree.h"
#include "store/coin_db.h"

namespace tessera::store {

// One thread at a time may use it. After a DiskError it is empty.
class MergedLayers {
 public:
  // The value of a coin that is known not to exist.
  static constexpr ledger::Amount kAbsent = -1;

  MergedLayers(Disk& disk, std::string prefix, bool threads)
      : db_(disk, threads, std::move(prefix)) {}

  // The last block that is merged, or `fork`. It starts afresh unless those lie on the way to
  // `end`.
  const ledger::Entry* top(const ledger::Entry* fork, const ledger::Entry* end);
  // What the next blocks, up to `top`, say of each coin. Later words replace earlier ones.
  void add(const ledger::CoinSet& coins, const ledger::Entry* top);
  std::vector<ledger::Coin> find(std::span<const ledger::OutPoint> outpoints, Workers& readers,
                                 const std::stop_token& stop);
  // Removes its files, unless top() was called since the last time.
  void clear_if_idle();

 private:
  void clear();
  void empty_on_error(const std::function<void()>& action);

  CoinDb db_;
  CoinDb::VersionPtr coins_;
  const ledger::Entry* fork_ = nullptr;
  const ledger::Entry* top_ = nullptr;
  bool used_ = false;
};

}  // namespace tessera::store
