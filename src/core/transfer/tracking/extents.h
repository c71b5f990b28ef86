// What the relays have signed of their extents. It counts as their denial of a block, by whatever
// way it has come, and says nothing of what a neighbour holds.
//
// 1. The relays have *spoken* if each has lately signed, or is down.
// 2. A relay is *down* if half of the roster have just signed, and no signer has heard it for
//    kSilenceLimit before that. So a neighbour cannot leave out a relay that an honest one hears.
// 3. A block is *pruned* if they have spoken, it lies below some relay's extent, and within none.
#pragma once

#include "transfer/tracking/holder.h"
#include "wire/extent.h"

namespace tessera::transfer {

class Extents {
 public:
  // It is validly signed under this roster. The words under any other count no more.
  void on_word(const wire::Extent& extent, Instant asked, const wire::RosterPtr& roster);
  void clear() { *this = {}; }
  void advance(Instant now);

  // These three are as of the last advance().
  bool have_spoken() const { return signers_.any(); }
  // Empty unless it is pruned.
  RelaySet pruned_by(const ledger::Entry& entry) const;
  // No relay has the header of this height.
  bool lack_header(ledger::Height height) const;

  struct Word {
    wire::Extent extent;
    Instant asked;
  };
  const Word* last_of(wire::RelayId relay) const;

 private:
  bool is_down(wire::RelayId relay, Instant now) const;

  wire::RosterPtr roster_;
  std::map<wire::RelayId, Word> words_;
  std::map<wire::RelayId, Instant> ran_until_;  // for all that the words show
  Instant last_asked_ = kLongAgo;
  RelaySet signers_;  // if they have spoken
};

}  // namespace tessera::transfer
