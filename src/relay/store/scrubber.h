// Reads everything that is stored, so that damage is found while peers can still make it good.
//
//   a block's body            counts as damaged, and the relay fetches it again
//   its commit or undo record the block is stored again, and its spent coins are worked out anew
//   the newest log            is ended at once, and gets an index from memory
//   the database              is built again
//   an index, or old headers  are written again from the log and from memory
//   an image                  is given up, and the housekeeper writes a newer one
//   the snapshot              is made again if its block is recent, and else removed
//
// A disk error ends the pass, and proves no damage. What has been replaced is not read again.
// The file `scrub` has the height reached, so that restarts do not keep a pass from ending.
#pragma once

#include "store/housekeeper.h"

namespace tessera::store {

class Scrubber {
 public:
  // Everything referred to must outlive it.
  struct Setup {
    const Records& records;
    const BlockLog& log;
    const HeldBlocks& held;
    Images& images;
    CoinState* coins;  // Null with an external validator.
    Housekeeper& housekeeper;
    std::function<void(const ledger::Hash&)> write_snapshot;
    std::function<void(const ledger::Block&, std::optional<ByteView> undo)> store_again;
    std::function<void()> end_broken_log;
  };
  explicit Scrubber(Setup setup) : setup_(std::move(setup)) {}

  // One pass, on any one thread.
  void run(const Pace& pace);
  // Any thread.
  ScrubProgress progress() const;

 private:
  uint64_t check_block(const ledger::Entry* block);
  void restore_undo(const Pace& pace);
  void count_fault(const std::function<void()>& mend);
  void check_blocks(const Pace& pace);
  void check_database(const Pace& pace);
  void check_images(const Pace& pace);

  Setup setup_;
  std::vector<const ledger::Entry*> without_undo_;  // in this pass
  std::atomic<uint64_t> passes_ = 0;
  std::atomic<uint64_t> blocks_checked_ = 0;
  std::atomic<uint64_t> blocks_in_pass_ = 0;
  std::atomic<uint64_t> bytes_read_ = 0;
  std::atomic<uint64_t> faults_found_ = 0;
};

}  // namespace tessera::store
