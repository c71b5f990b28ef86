// Makes each tip durable at once, for a listener that cannot wait behind the rest of the state.
//
// A thread of its own writes and syncs the floor. The caller waits for that only briefly, so with a
// sound disk nothing at all is told before its record, and a slow one holds up only what waits for
// take_stored(). A write that fails is tried again after a second.
#pragma once

#include <deque>

#include "runner/work_floor.h"
#include "runner/worker.h"

namespace tessera::runner {

class TipGuard {
 public:
  // `wake` is called from the other thread, when there is something to take.
  TipGuard(WorkFloor& floor, Worker::Task wake) : floor_(floor), wake_(std::move(wake)) {}

  void note(const ledger::Entry& tip);
  void store(Instant now);
  // The lowest first. They are not linked to their ancestors.
  std::vector<ledger::Entry> take_stored();
  void finish() { writer_.drain(); }

 private:
  void write();

  WorkFloor& floor_;
  const Worker::Task wake_;
  std::mutex mutex_;
  std::deque<ledger::Entry> waiting_;
  ledger::Work stored_;
  Instant due_ = kNever;
  bool fails_ = false;  // Only the writer uses it.
  Worker writer_{[] {}};
};

}  // namespace tessera::runner
