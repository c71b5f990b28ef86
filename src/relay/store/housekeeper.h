// Keeps memory, opening time and the disk bounded: moves the coin database after the tip, writes
// images to build it from again, and prunes.
//
// To prune, it saves an image at the tip, waits until `retain_blocks` are on top of it, and makes
// it the base. Blocks are removed only after that, so the base and the held blocks always suffice
// to rebuild everything. A store that holds far too many, as when its retention is new, takes an
// image that is deep enough at once. Nothing here is needed for safety: what fails is tried again
// later.
//
// An image can be far larger than the blocks that it replaces. So while the disk has room, none is
// taken until the held blocks are as large as it will be.
//
// All that needs room. If the disk stays full, the indexes of the oldest logs make way for their
// headers, which are smaller, and the base moves without an image. Until the next image is written,
// the database is then the only copy of the coins.
#pragma once

#include <future>

#include "store/coin_state.h"

namespace tessera::store {

class Housekeeper {
 public:
  Housekeeper(const Records& records, BlockLog& log, HeldBlocks& held, Images& images,
              CoinState& coins, const Options& options);

  // Slow work goes to other threads, unless the options allow none.
  void after_block();
  void prune();
  // The disk may be full, and then no block comes until something is pruned.
  void after_disk_error(bool full);
  void wait();
  // Any thread.
  void limit_base(ledger::Height highest) { highest_base_ = highest; }
  void spare_above(ledger::Height height) { spared_above_ = height; }
  // Any thread. An image was lost, or the base replaced.
  void review_images() { images_known_ = false; }
  // Any thread. The block that the file `base` names, or would.
  const ledger::Entry* stored_base() const;

 private:
  // Runs one job at a time.
  class Lane {
   public:
    Lane(bool threads, int niceness) : threads_(threads), niceness_(niceness) {}
    bool idle();
    void run(std::function<void()> job);
    void wait();

   private:
    bool threads_;
    int niceness_;
    std::future<void> job_;
  };

  ledger::Height highest_base() const;
  bool database_trails_a_log() const;
  void settle();
  void read_images();
  void write_image(const std::string& name, const ledger::Entry* at);
  bool pruning_pays();
  void choose_deep_base();
  void tend_images(uint64_t most_retentions);
  bool move_base();
  void store_base();
  void remove_pruned_files();
  const ledger::Entry* last_of_spare_logs() const;
  void prune_without_room();

  const Records& records_;
  BlockLog& log_;
  HeldBlocks& held_;
  Images& images_;
  CoinState& coins_;
  const Options& options_;
  std::atomic<ledger::Height> highest_base_ = std::numeric_limits<ledger::Height>::max();
  std::atomic<ledger::Height> spared_above_ = std::numeric_limits<ledger::Height>::max();

  // While the image lane is busy, these are its job's.
  std::atomic<bool> images_known_ = false;
  const ledger::Entry* next_base_ = nullptr;
  // Below the held blocks' base while a pruning is under way.
  std::atomic<const ledger::Entry*> stored_base_;
  bool log_follows_base_;
  ledger::Height checkpoint_at_ = 0;
  ledger::Height next_try_ = 0;
  uint64_t coin_bytes_ = 0;  // when they were last measured

  // Both since the last block that fitted.
  unsigned steps_on_full_disk_ = 0;
  bool was_full_ = false;

  // Blocks wait for the database when it falls far behind, so it gives way to no other thread.
  Lane database_lane_;
  Lane image_lane_;
};

}  // namespace tessera::store
