// Judges a client's way by the blocks that it brings. One that only answers is none. No I/O.
//
// 1. While something is overdue, a way that has brought next to nothing for kSpell is `none`, and
//    one that has completed no block for kPatience is `slow`.
// 2. If listed servers had to carry most of the last sizeable block beside another way, the way is
//    still `listed`. A block that was under way as that way returned does not count.
#pragma once

#include "ledger/header_tree.h"
#include "tcp/fallback.h"

namespace tessera::tcp {

class Supply {
 public:
  // The slowest line that a client may have brings this four times in kSpell. A path that drops
  // large datagrams lets less of a block through.
  static constexpr uint64_t kLeastBytes = 16'000;
  static constexpr Duration kSpell = 500ms;
  // A block is overdue 1.5 s after word of it, and this leaves it a second.
  static constexpr Duration kPatience = 2500ms;

  struct Standing {
    Fallback::Way answers = Fallback::Way::none;  // the way by which the relays do
    bool in_want = false;                         // Something is overdue.
    ledger::Work complete;                        // It lacks no block of a chain with this work.
    uint64_t bytes = 0;                           // of blocks, that have come by any way
    uint64_t listed_bytes = 0;                    // of blocks, to and from listed servers
  };

  Fallback::Way judge(const Standing& standing, Instant now);

 private:
  Standing last_;
  Standing at_last_block_;  // that was sizeable
  uint64_t bytes_ = 0;      // by `fed_`
  Instant fed_ = kLongAgo;
  Instant waits_since_ = kLongAgo;
  Instant judged_from_ = kLongAgo;  // by rule 2
  bool needs_listed_ = false;
};

}  // namespace tessera::tcp
