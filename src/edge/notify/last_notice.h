// The best block that has been told of, in a file of the state directory. A notice comes before
// the body, so it may be above every stored tip. No notice waits for this record.
#pragma once

#include "runner/work_floor.h"
#include "runner/worker.h"

namespace tessera::notify {

class LastNotice {
 public:
  // A record of no real block, as release 0.6.0 could write, is dropped. Its work would keep every
  // later notice back.
  LastNotice(const std::filesystem::path& file, const ledger::Hash& genesis);

  // It is not linked to its ancestors.
  std::optional<ledger::Entry> stored() const;
  void keep(const ledger::Entry& entry);

 private:
  void write();

  std::optional<runner::WorkFloor> floor_;
  std::mutex mutex_;
  std::optional<ledger::Entry> unwritten_;
  runner::Worker writer_{[] {}};
};

}  // namespace tessera::notify
