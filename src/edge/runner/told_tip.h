// The best tip that was told ahead of the disk. It is written first and never synced, so it
// outlasts the process, though not always a power cut.
//
// Even a write to the cache can wait for a stalled disk. So a thread of its own makes it, and the
// caller waits only briefly, and not at all while an earlier write is stuck.
#pragma once

#include <future>

#include "runner/work_floor.h"
#include "runner/worker.h"

namespace tessera::runner {

class ToldTip {
 public:
  explicit ToldTip(WorkFloor file) : file_(std::move(file)) {}

  void note(const ledger::Entry& tip);

 private:
  WorkFloor file_;
  std::future<void> written_;
  Worker writer_{[] {}};
};

}  // namespace tessera::runner
