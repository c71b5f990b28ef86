// What became of the blocks that a bridge gave the relays: when each was saved, and whether it won.
//
// A block has won while it is on the tip's chain, and lost while another has its height there. A
// reorganisation can turn either into the other or undo it, which is then logged and counted anew,
// for as long as the block is among the newest kKept. It does no I/O but log, and reads no clock.
#pragma once

#include "bridge/arrivals.h"
#include "bridge/chain_view.h"

namespace tessera::bridge {

enum class Outcome : uint8_t { undecided, won, lost };
std::string_view to_string(Outcome outcome);

class OwnBlocks {
 public:
  static constexpr size_t kKept = 256;

  struct Block {
    ledger::Hash hash;
    ledger::Hash parent;
    Way way = Way::pool;
    WallTime came;
    std::optional<Duration> saved_after;
    std::optional<ledger::Height> height;  // Nothing until its parent is known.
    Outcome outcome = Outcome::undecided;
  };

  void on_submitting(const ledger::Block& block, Way way, WallTime wall);
  void on_saved(const ledger::Hash& block, Duration after);
  void on_rejected(const ledger::Hash& block);
  // Call it after on_saved(), and when the tip has moved.
  void review(const ChainView& chain);

  // Won or lost, since the start.
  uint64_t count(Way way, Outcome outcome) const;
  // The newest first.
  const std::deque<Block>& recent() const { return blocks_; }

 private:
  std::deque<Block> blocks_;
  std::map<std::pair<Way, Outcome>, uint64_t> counts_;
};

}  // namespace tessera::bridge
