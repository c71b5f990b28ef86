// Wanted blocks that nobody in reach supplies (hearing.h), and that some relay has not denied.
//
// Such a block is not gone: that relay may be restarting, or behind a cut or a failing path. So the
// block *rests*, which costs no questions, until a holder turns up (verdicts.h) or the last relay
// signs that it has none. The owner is told nothing, and goes on lacking it.
//
// A relay that is dead for good or lies looks the same, and must not hold up for ever those who
// take blocks in order. So a reprieve *runs out* once none of these blocks has come for kLength.
// The block is then sought once more, since the outage may have been this side's, and only after
// that skipped. It is still not called gone.
#pragma once

#include <functional>

#include "transfer/coding/range_set.h"
#include "transfer/tracking/holder.h"

namespace tessera::transfer {

class Reprieves {
 public:
  // Longer than a server needs to reboot, and than a line of 0.1 Mbit/s needs for a full block.
  static constexpr Duration kLength = 10min;

  enum class Fate : uint8_t { open, denied, come };

  // It rests. A reprieve that it has already goes on.
  void grant(const ledger::Entry& entry, Instant now);
  void end(const ledger::Entry& entry) { blocks_.erase(entry.hash); }
  bool has_run_out(const ledger::Entry& entry, Instant now) const;

  // Both return the blocks that are to be sought again.
  std::vector<ledger::Hash> wake_all();
  std::vector<ledger::Hash> advance(const std::function<Fate(const ledger::Hash&)>& fate_of,
                                    Instant now);
  Instant due() const { return blocks_.empty() ? kNever : reviewed_ + kSilenceLimit; }
  // Heights, as of the last review or later.
  const RangeSet& resting() const { return resting_; }

 private:
  struct Block {
    ledger::Height height = 0;
    Instant since;
    bool rests = false;
  };

  Instant end_of(const Block& block) const { return std::max(block.since, supplied_) + kLength; }

  std::map<ledger::Hash, Block> blocks_;
  RangeSet resting_;
  Instant supplied_ = kLongAgo;
  Instant reviewed_ = kLongAgo;
};

}  // namespace tessera::transfer
