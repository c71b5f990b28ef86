// What a serving client can pass down: blocks that it has taken on a relay's word. Nothing else.
//
// Of the blocks that it took for its own, those with least work leave first, but never the tip and
// the 15 below it. Those that it has fetched for others have room of their own, and leave in turn.
#pragma once

#include "neighbours/bodies.h"

namespace tessera::neighbours {

class Stock {
 public:
  // Enough for both branches of the deepest fork that is taken unasked, if their blocks are small.
  static constexpr size_t kMostBlocks = 256;
  static constexpr size_t kMostBytes = size_t{64} << 20;
  static constexpr size_t kMostOrderedBlocks = kMostBlocks / 2;
  static constexpr size_t kMostOrderedBytes = kMostBytes / 2;

  explicit Stock(const Setup& setup) : setup_(setup) {}

  // `ordered`: it was fetched only because a neighbour had asked for it.
  void add(const ledger::BlockPtr& block, const ledger::Entry& entry, bool ordered);
  // A new tree may lack the header of a block in stock. It counts again once that has been read.
  bool holds(const ledger::Hash& hash) const {
    return held_.contains(hash) && setup_.tree.find(hash) != nullptr;
  }
  // That block, or one that descends from it.
  bool holds_at_or_above(const ledger::Entry& entry) const;
  // Whether to fetch it although the client itself has no need of it.
  bool wants(const ledger::Entry& entry) const;
  // A neighbour lacks it. It is fetched if it lies just below the tip, since a server that has
  // started lately may be that neighbour's only source.
  void on_asked(const ledger::Hash& hash);
  // These three give nothing unless it is held.
  ledger::BlockPtr block(const ledger::Hash& hash) const {
    return holds(hash) ? held_.at(hash).block : nullptr;
  }
  transfer::PreparedBlockPtr find(const ledger::Hash& hash) const;
  std::optional<wire::BlockInfo> describe(const ledger::Hash& hash) const;

 private:
  // So many of the largest blocks fit.
  static constexpr ledger::Height kFetchedDepth = 16;

  struct Held {
    ledger::BlockPtr block;
    ledger::Height height = 0;
    ledger::Work work;
    bool ordered = false;
    uint64_t serial = 0;
    mutable transfer::PreparedBlockPtr prepared;  // once its sketch or description is asked for
  };

  bool just_below_tip(const ledger::Entry& entry) const;
  bool must_stay(const ledger::Hash& hash) const;
  void make_room(const Held& added);

  const Setup& setup_;
  std::map<ledger::Hash, Held> held_;
  uint64_t added_ = 0;
  ledger::Height lowest_asked_ = std::numeric_limits<ledger::Height>::max();
};

}  // namespace tessera::neighbours
