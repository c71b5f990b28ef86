// The best block that has been told of, in a file of the state directory. A notice comes before
// the body, so it may be above every stored tip. No notice waits for this record.
#pragma once

#include "runner/work_floor.h"
#include "runner/worker.h"

namespace tessera::notify {

class LastNotice {
 public:
  LastNotice(const std::filesystem::path& file, const ledger::Hash& genesis)
      : floor_(file, genesis) {}

  // It is not linked to its ancestors.
  std::optional<ledger::Entry> stored() const;
  void keep(const ledger::Entry& entry);

 private:
  void write();

  runner::WorkFloor floor_;
  std::mutex mutex_;
  std::optional<ledger::Entry> unwritten_;
  runner::Worker writer_{[] {}};
};

}  // namespace tessera::notify
