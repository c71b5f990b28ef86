// What a serving client can pass down: the highest blocks that it has taken for its own, and the
// segments of a running download that match the digests which a relay signed. Nothing else.
#pragma once

#include "neighbours/setup.h"

namespace tessera::neighbours {

class Stock {
 public:
  // Enough for the deepest fork that is taken unasked, if its blocks are small.
  static constexpr size_t kMostBlocks = 128;
  static constexpr size_t kMostBytes = size_t{64} << 20;

  explicit Stock(const Setup& setup) : setup_(setup) {}

  void add(const ledger::BlockPtr& block, const ledger::Entry& entry, const wire::BlockInfo& info);
  bool holds(const ledger::Hash& hash) const { return held_.contains(hash); }
  // Nothing unless it is whole.
  std::optional<wire::BlockInfo> describe(const ledger::Hash& hash) const;
  transfer::Segments segments(const ledger::Hash& hash, const wire::BlockInfo& info) const;
  // The whole part, if all of these ranges of it can be served. It lasts until the client next
  // receives or advances.
  std::optional<ByteView> bytes(const ledger::Hash& hash, wire::Part part,
                                std::span<const wire::Range> ranges);

 private:
  struct Held {
    ledger::BlockPtr block;
    ledger::Height height = 0;
    wire::BlockInfo info;
    transfer::PreparedBlockPtr prepared;  // once its sketch has been asked for
  };

  const Setup& setup_;
  std::map<ledger::Hash, Held> held_;
  size_t bytes_ = 0;
};

}  // namespace tessera::neighbours
