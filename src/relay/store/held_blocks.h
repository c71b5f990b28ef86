// Which blocks are held and where their bytes are: the log's content, arranged as a tree.
//
// A block costs about 220 bytes here, with the relay's note, beside its entry in the header tree.
// Entries stay valid for as long as this does.
//
// A block whose ancestor is lost is not held. It waits, and is held again as soon as its parent is.
#pragma once

#include <mutex>
#include <set>
#include <unordered_map>

#include "ledger/coin.h"
#include "store/block_log.h"
#include "store/entry_table.h"
#include "store/old_headers.h"

namespace tessera::store {

inline bool descends(const ledger::Entry* entry, const ledger::Entry* from) {
  return ledger::HeaderTree::ancestor(entry, from->height) == from;
}

// One thread may change it, while any thread calls the const members.
class HeldBlocks {
 public:
  using Entry = ledger::Entry;

  // Holds each commit that descends from the base, which is the last of the old headers.
  HeldBlocks(BlockLog& log, const ledger::ChainParams& params, const OldHeaders& old,
             Workers& readers);

  // Null for the base, which has no bytes here. Blocks with damaged bytes are found.
  const Entry* find(const ledger::Hash& hash) const;
  const Entry* find_or_base(const ledger::Hash& hash) const;
  const Entry* base() const { return base_; }
  const Entry* best() const { return best_; }
  bool empty() const { return best_ == base_; }
  // Whether the log has blocks, but none builds on the base.
  bool is_detached() const { return empty() && tried_any_; }
  // Whether blocks wait for this one.
  bool is_awaited(const ledger::Hash& hash) const;
  // With a block that is held, or that waits and may build on the base.
  std::optional<uint32_t> oldest_segment() const;
  // The copy that is read.
  std::optional<Location> location_of(const Entry* entry) const;
  // Takes time for every block held.
  std::vector<Commit> commits_in(uint32_t segment) const;
  std::optional<Bytes> note(const ledger::Hash& hash) const;

  // Blocks are numbered from 0 in order of first acceptance. Null if that one is no longer held.
  const Entry* numbered(size_t number) const;
  size_t numbers_given() const;
  // Everything that was validated, for a tree of the caller's to build on.
  Headers share_headers();

  const ledger::ChainParams& params() const { return params_; }
  ledger::HeaderVerdict check(const ledger::Header& header) const;
  ledger::BlockContext context_after(const Entry* parent) const;
  ledger::Anchor anchor_at(const Entry* entry) const;

  // These give nothing, and remember the block as damaged, if its bytes fail their checksum.
  std::optional<Bytes> read_body(const Entry* entry) const;
  ledger::BlockPtr read_block(const Entry* entry) const;
  std::optional<Bytes> read_undo(const Entry* entry) const;
  bool is_damaged(const ledger::Hash& hash) const;
  std::vector<ledger::Hash> damaged() const;

  // The entry of a header that has passed check(). It is not held by that.
  const Entry* add_header(const ledger::Block& block);
  // A new block whose parent is held, or a new copy of a held one.
  const Entry* add(Commit commit);
  // Holds the blocks that waited for this one, and returns them, parents first.
  std::vector<const Entry*> regain_after(const Entry* parent);
  // Forgets a block, and its descendants wait for it. Takes time for every block held.
  void drop_branch(const Entry* first);
  // Forgets all but the descendants of an ancestor of the best block, which becomes the base.
  void move_base(const Entry* base);
  // The log's segments before this one are about to go, so no block that waits there can return.
  void forget_waiting_before(uint32_t segment);
  // Forgets everything, and starts again elsewhere.
  void restart(const OldHeaders& old);

 private:
  struct Place {
    Location first;
    Location newest;
    Bytes note;
  };

  void set_base(const OldHeaders& old);
  const Entry* insert(Commit& commit);
  const Entry* held(const ledger::Hash& hash) const;
  std::vector<const Entry*> insert_waiting(const ledger::Hash& parent);
  void set_aside(const Entry* entry);
  void forget_waiting_below_base();
  static std::vector<Commit> commits_of(const Entry* entry, const Place& place);
  void drop_orphans_from(ledger::Height height, bool may_return);
  void report_damage(const Entry* entry, Location location) const;

  const BlockLog& log_;
  ledger::ChainParams params_;
  mutable std::mutex mutex_;
  ledger::HeaderTree tree_;  // May also have headers that were dropped.
  std::vector<ledger::HeaderTree> earlier_trees_;
  std::atomic<const Entry*> base_;
  std::atomic<const Entry*> best_;
  bool tried_any_ = false;
  bool pruned_ = false;  // Since opening, so that order_ has blocks that are not held.
  EntryTable<Place> places_;
  std::unordered_multimap<ledger::Hash, Commit> waiting_;  // By their parents.
  boost::container::deque<const Entry*> order_;
  mutable std::set<ledger::Hash> damaged_;
};

}  // namespace tessera::store
