// What the relays have signed of their extents. Each speaks only for itself, by whatever way its
// word has come, and only of the blocks below its extent: any other may have come to it since.
//
// 1. The relays have *spoken* if half of the roster have lately signed, and so has each that any of
//    those hears. So a neighbour cannot leave out a relay that an honest signer hears.
// 2. A block is *pruned* if they have spoken, it lies below some relay's extent, and within none.
// 3. A relay is *down* if they have spoken, and none of those that hear half of the roster hears
// it.
#pragma once

#include "transfer/tracking/holder.h"
#include "wire/extent.h"

namespace tessera::transfer {

// Of one block. Both are empty unless it is pruned.
struct Pruning {
  RelaySet by;
  RelaySet others;  // They lag or are not heard, and may have it all the same.

  bool is_by_all() const { return by.any() && others.none(); }
};

class Extents {
 public:
  // It is validly signed under this roster. The words under any other count no more.
  void on_word(const wire::Extent& extent, Instant asked, const wire::RosterPtr& roster);
  void clear() { *this = {}; }
  void advance(Instant now);

  // These four are as of the last advance().
  bool have_spoken() const { return have_spoken_; }
  Pruning pruning_of(const ledger::Entry& entry) const;
  // All but those that are down.
  RelaySet running() const;
  // No relay has the header of this height.
  bool lack_header(ledger::Height height) const;

  struct Word {
    wire::Extent extent;
    Instant asked;
  };
  const Word* last_of(wire::RelayId relay) const;

 private:
  wire::RosterPtr roster_;
  std::map<wire::RelayId, Word> words_;
  bool have_spoken_ = false;
};

}  // namespace tessera::transfer
