// The one record of what a client's user has been given. It holds plain values and no pointer into
// a header tree, so it is good with any tree, and a host may store it late.
//
// Rules:
//   1. What is owed is the best chain from the start up, less the delivered blocks and the gaps.
//   2. The start only falls, and the floor, which is the work of the best tip so far, only rises.
//   3. A block is *settled* once it and all its ancestors are delivered, told as a gap, or from
//      before the start. The record names the last one and ever fewer of its ancestors, so that the
//      fork with any other chain can be found without their headers. What replaces a settled block
//      is owed, and if that lies below the start, the start falls.
//   4. A chain may replace every named block. Until the headers below those show where it forks,
//      that is taken to be kDeepestFork lower.
//
// Limits: delivered blocks are named until they lie a week below the settled one, in 1.6 MB, and
// the highest kMostStored outlast a restart. After one, a fork of over kForkWindow blocks whose old
// branch has no stored headers is placed too low by about a quarter of its depth. So a block may
// come twice, and none is skipped. Gaps are forgotten a week after the last.
#pragma once

#include <optional>
#include <set>

#include "ledger/header_tree.h"
#include "transfer/coding/range_set.h"

namespace tessera::client {

// A week of 30 s blocks: 4 MB of headers. Older ones can be had from the relays again.
inline constexpr ledger::Height kWeekOfHeights = 20'160;

class Deliveries {
 public:
  // Of blocks, and of runs of gaps: 45 KB together.
  static constexpr size_t kMostStored = 1024;

  // Beyond the 3,584 blocks of a side branch that a relay holds before it must have won.
  static constexpr ledger::Height kDeepestFork = 4096;

  using Place = std::pair<ledger::Height, ledger::Hash>;
  struct Values {
    ledger::Work floor;
    std::optional<ledger::Height> start;  // none before a first tip is heard of
    std::vector<Place> settled;           // the lowest first
    std::set<Place> blocks;
    transfer::RangeSet
        gaps;  // heights of the settled chain that were told, and not delivered since
    ledger::Height gaps_until = 0;

    bool are_sound() const;
  };

  Deliveries() = default;
  explicit Deliveries(Values values) : values_(std::move(values)) { check(); }
  // Of a user who has had the whole chain of `top`, as far as the tree shows it.
  static Deliveries up_to(const ledger::HeaderTree& tree, const ledger::Entry& top,
                          const ledger::Work& floor = {});
  const Values& values() const { return values_; }
  // What a host should keep. If there are too many gaps, the lowest are joined.
  Deliveries to_store() const;
  void check() const;

  bool has_begun() const { return values_.start.has_value(); }
  bool was_delivered(const ledger::HeaderTree& tree, const ledger::Entry& entry) const;
  // As part of whichever chain it is on. The root never is, since its block cannot be fetched.
  bool owes(const ledger::HeaderTree& tree, const ledger::Entry& entry) const;
  // The lowest height at which the chain of `top` is not settled. If that is not above the root,
  // older headers may show that it is lower still.
  ledger::Height first_unsettled(const ledger::HeaderTree& tree, const ledger::Entry& top) const;
  // See rule 4.
  bool forks_below_all_names(const ledger::HeaderTree& tree) const;
  // Where the tree should begin, if what is unsettled is not all above its root.
  std::optional<ledger::Height> wanted_root(const ledger::HeaderTree& tree) const;

  void raise_floor(const ledger::Work& work) { values_.floor = std::max(values_.floor, work); }
  // The chain of `top` is owed from this height up, besides what was.
  void owe_from(const ledger::Entry* top, ledger::Height height);
  void add(const ledger::Entry& entry) { values_.blocks.emplace(entry.height, entry.hash); }
  // Settles the chain of `top` as far as each block is delivered, or is of a run in `given_up` that
  // a delivered block or the root ends. Returns those runs, which are gaps now. A chain with less
  // work than the floor settles nothing.
  std::vector<wire::Range> settle(const ledger::HeaderTree& tree, const ledger::Entry& top,
                                  const transfer::RangeSet& given_up);
  // Names each settled block of a tree that is about to go, so that a fork is found exactly.
  void name_all(const ledger::HeaderTree& old);
  // The highest settled block that the tree has, if the record names one.
  const ledger::Entry* last_settled(const ledger::HeaderTree& tree) const;

 private:
  bool is_settled(const ledger::HeaderTree& tree, const ledger::Entry& entry) const;
  const Place* highest_below(ledger::Height height) const;
  ledger::Height first_unplaced(const ledger::HeaderTree& tree) const;
  void fill_gaps(const ledger::HeaderTree& tree);
  void leave_branch(const ledger::HeaderTree& tree, ledger::Height from);
  void name_chain(const ledger::Entry& top, bool sparsely = true);

  Values values_;
};

}  // namespace tessera::client
