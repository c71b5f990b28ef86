// Which blocks are held and where their bytes are: the log's content, arranged as a tree.
#pragma once

#include <mutex>
#include <set>

#include "ledger/coin.h"
#include "store/block_log.h"

namespace tessera::store {

// find, is_damaged, damaged and read_block are safe from any thread.
class HeldBlocks {
 public:
  using Entry = ledger::Entry;

  // Holds each commit whose parent is held, starting from `base`.
  HeldBlocks(const BlockLog& log, const ledger::ChainParams& params, const ledger::Anchor& base);

  // Null for the base, which has no bytes here. Blocks with damaged bytes are found.
  const Entry* find(const ledger::Hash& hash) const;
  const Entry* find_or_base(const ledger::Hash& hash) const;
  const Entry* base() const { return base_; }
  const Entry* best() const { return best_; }
  bool empty() const { return places_.empty(); }
  // Whether the log has blocks, but none builds on the base.
  bool is_detached() const { return empty() && tried_any_; }
  const ledger::HeaderTree& tree() const { return tree_; }
  ledger::BlockContext context_after(const Entry* parent) const;
  std::vector<HeldBlock> list() const;
  std::optional<uint32_t> oldest_segment() const;

  // Null, and remembered as damaged, if the bytes are no longer the block's.
  ledger::BlockPtr read_block(const Entry* entry) const;
  std::optional<Bytes> read_undo(const Entry* entry) const;
  bool is_damaged(const ledger::Hash& hash) const;
  std::vector<ledger::Hash> damaged() const;

  // A new block, or a new copy of a held one. Null if its parent is not held.
  const Entry* add(const ledger::Header& header, Location location);
  // Forgets a block and its descendants.
  void drop_branch(const Entry* first);
  // Forgets all but the descendants of a held block, which becomes the base.
  void move_base(const Entry* base);
  // Starts again elsewhere. Nothing may be held.
  void restart(const ledger::Anchor& base);

 private:
  struct Place {
    const Entry* entry;
    Location first;  // Orders the blocks.
    Location newest;
  };

  std::optional<Place> place_of(const ledger::Hash& hash) const;
  void drop_if(const std::function<bool(const Entry*)>& unwanted);

  const BlockLog& log_;
  ledger::HeaderTree tree_;  // May also have headers that were dropped.
  const Entry* base_;
  const Entry* best_;
  bool tried_any_ = false;
  mutable std::mutex mutex_;
  boost::unordered_flat_map<ledger::Hash, Place, std::hash<ledger::Hash>> places_;
  mutable std::set<ledger::Hash> damaged_;
};

}  // namespace tessera::store
