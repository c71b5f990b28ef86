// The work of the best tip that was told while the header log could not be written. The file's room
// is taken beforehand, and it is overwritten in place, so it can be written on a full disk.
#pragma once

#include <filesystem>

#include "base/durable.h"
#include "ledger/header_tree.h"

namespace tessera::runner {

class WorkFloor {
 public:
  // A file that is missing, torn or of another chain holds no work.
  WorkFloor(std::filesystem::path path, const ledger::Hash& genesis, Syncs syncs = Syncs::real);

  const ledger::Work& work() const { return work_; }
  const ledger::Hash& block() const { return block_; }
  // A failure is not reported, since the log's own has been. Less work changes nothing.
  void raise(const ledger::Work& work, const ledger::Hash& block);
  // Writes it once in each run, since what was read may be in the cache alone.
  void reserve();

 private:
  bool write(const ledger::Work& work, const ledger::Hash& block) const;

  std::filesystem::path path_;
  ledger::Hash genesis_;
  Syncs syncs_;
  ledger::Work work_;
  ledger::Hash block_;
  bool reserved_ = false;
};

}  // namespace tessera::runner
