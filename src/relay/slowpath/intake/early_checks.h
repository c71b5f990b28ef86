// Checks a block's signatures before its turn: while the rest of it is still arriving, or while
// the block before it is being stored.
//
// This only fills the cache of right signatures, by wtxid, so no bytes given to it can change a
// verdict. It reads only what pools and peers send under a header with work. They could have the
// same transactions checked by sending them ahead. One job runs at a time, and holds one block at
// most.
#pragma once

#include <boost/circular_buffer.hpp>

#include "slowpath/intake/intake.h"

namespace tessera::slowpath {

class EarlyChecks {
 public:
  EarlyChecks(Context& context, const transfer::Fetcher& fetcher, Intake& intake,
              const Quarantine& quarantine)
      : context_(context), fetcher_(fetcher), intake_(intake), quarantine_(quarantine) {}

  // Call it before the fetcher's, so that a job runs while a finished body is hashed.
  void advance();

 private:
  transfer::RangeSet& taken_of(const ledger::Hash& block);
  Bytes take_arrived(transfer::Download& download);
  void start(std::function<void()> work);

  Context& context_;
  const transfer::Fetcher& fetcher_;
  Intake& intake_;
  const Quarantine& quarantine_;
  // The bytes of recent blocks that have been looked at, whoever sent them.
  boost::circular_buffer<std::pair<ledger::Hash, transfer::RangeSet>> taken_{64};
  ledger::Hash last_whole_;
  bool busy_ = false;
};

}  // namespace tessera::slowpath
