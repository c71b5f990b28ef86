// How much one submitter of many blocks keeps under way, so that a branch of any size gets through.
//
// An external validator judges no block of a branch before it has been shown enough to overtake.
// Until then the relays withhold them, and afterwards they need them again, lowest first.
//
// - At most kMaxLaneBlocks blocks are on their way, and kMaxLaneBytes with those that are withheld.
// - Withheld blocks may fill three quarters of those bytes. The lowest, which are needed first,
//   have two. The newest have one, since a validator that crashes loses those.
// - Those between are set aside: withdrawn, and submitted again when they are among the lowest.
// - A relay that lags may never have seen those. So blocks that only one relay holds give way to
//   them and go last: that relay then gets the whole branch, and its peers get it from there.
// - A withheld block's timeout does not count while such a branch gets on.
//
// It holds no bodies, and does no I/O. Blocks are added parents first.
#pragma once

#include <map>

#include "runner/runner.h"

namespace tessera::runner {

class SubmitWindow {
 public:
  // For a new block, beside `coming` others that are yet to be added.
  bool has_room(size_t coming = 0) const;
  // Does nothing for a block that it has.
  void add(const ledger::Hash& block, size_t bytes);
  // Returns the blocks to withdraw.
  std::vector<ledger::Hash> on_withheld(const ledger::Hash& block);
  // For Listener::on_held_alone(). Returns whether to withdraw the block.
  bool gives_way(const ledger::Hash& block);
  // Returns whether the block is set aside, so that this is not its last result.
  bool sets_aside(const client::SubmitResult& result);
  // A block to submit again now, if there is one.
  std::optional<ledger::Hash> next_again();
  void forget(const ledger::Hash& block);

  size_t blocks_aside() const { return aside_.size(); }

 private:
  enum class Stage : uint8_t { moving, withheld, withdrawn, aside };
  struct Item {
    ledger::Hash hash;
    uint64_t turn = 0;
    size_t bytes = 0;
    uint64_t steps = 0;  // at its submission
    Stage stage = Stage::moving;
    bool was_aside = false;
    bool gave_way = false;
  };

  static size_t weight_of(const Item& item);
  void count(Item& item, bool in);
  void move(Item& item, Stage stage);
  // The first withheld block above the lowest two quarters. Null if there is room among those.
  Item* first_above_lowest(uint64_t below_turn) const;

  std::map<ledger::Hash, Item> items_;
  std::map<uint64_t, Item*> withheld_;  // by turn
  std::map<uint64_t, Item*> aside_;
  size_t withheld_weight_ = 0;
  size_t bytes_ = 0;  // of all that are not aside
  uint64_t turns_ = 0;
  // Counts blocks that were withdrawn, and those that were saved after being set aside.
  uint64_t steps_ = 0;
};

}  // namespace tessera::runner
