// The heights of the chain that were told as a gap, and have not been delivered since.
//
// Nothing waits for them, but a relay that was away or damaged may bring them yet. So they are
// sought again whenever one says that its blocks reach down to them, until the chain has grown by a
// week since the last gap. Beyond kMostRanges the lowest are saved as one, and what lies between
// them may be delivered again.
#pragma once

#include "client/client.h"
#include "transfer/coding/range_set.h"

namespace tessera::client {

class Gaps {
 public:
  static constexpr size_t kMostRanges = 1024;

  explicit Gaps(const Memory& memory);
  void save(Memory& memory) const;

  // Both ends are included.
  void add(ledger::Height first, ledger::Height last, ledger::Height tip);
  void on_tip(ledger::Height tip);
  void on_held(ledger::Height height);
  bool empty() const { return skipped_.empty(); }

  void seek_from(ledger::Height lowest_block);
  // Until the next seek_from().
  void give_up(ledger::Height first, ledger::Height last) { sought_.remove({first, last + 1}); }
  bool is_sought(ledger::Height height) const;
  const std::vector<wire::Range>& sought() const { return sought_.ranges(); }

 private:
  transfer::RangeSet skipped_;
  transfer::RangeSet sought_;
  ledger::Height until_;
};

}  // namespace tessera::client
