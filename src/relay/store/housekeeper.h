// Keeps opening quick and the disk bounded: writes checkpoints of the coin set, and prunes.
//
// To prune, it saves an image at the tip, waits until `retain_blocks` are on top of it, and makes
// it the base. Blocks are removed only after that, so the base and the held blocks always suffice
// to rebuild everything. Nothing here is needed for safety: what fails is tried again later.
#pragma once

#include <future>

#include "store/coin_state.h"

namespace tessera::store {

class Housekeeper {
 public:
  Housekeeper(const Records& records, BlockLog& log, HeldBlocks& held, CoinState& coins,
              const Options& options);

  // After a side block, valid or not: the next block and the prechecks need the tip's coins.
  void return_to_tip();
  // Slow work goes to another thread, unless the options allow none.
  void after_block(size_t block_bytes);
  void wait();

 private:
  void in_background(std::function<void()> job);
  void write_checkpoint();
  void write_next_base();
  void prune();

  const Records& records_;
  BlockLog& log_;
  HeldBlocks& held_;
  CoinState& coins_;
  const Options& options_;
  uint64_t bytes_since_checkpoint_;
  uint32_t checkpoint_segment_;
  std::optional<ledger::Height> prune_at_;
  std::future<void> background_;
};

}  // namespace tessera::store
