// The headers that a relay knows, and which of their blocks it holds, validated and on disk.
//
// It mirrors the store for the slow path's thread, which must never wait for the disk. The tip is
// the held block with most work; among equals the first accepted, which a restart does not change.
#pragma once

#include <map>
#include <set>

#include "store/chain.h"
#include "store/entry_table.h"
#include "wire/messages.h"

namespace tessera::slowpath {

class Inventory {
 public:
  explicit Inventory(const store::Chain& chain) : Inventory(chain, chain.headers()) {}

  // What the store keeps beside a block, so that opening it need not read the bodies.
  static Bytes note_for(const wire::BlockInfo& info);

  ledger::HeaderTree& tree() { return tree_; }
  const ledger::HeaderTree& tree() const { return tree_; }
  const ledger::Entry& tip() const { return *tip_; }
  // A damaged block is not among its sides. It may be its tip, which must then not be announced.
  const wire::Holdings& holdings() const { return holdings_; }

  // It was found valid, whatever has become of its bytes since.
  bool validated(const ledger::Entry& entry) const { return order_.find(&entry) != nullptr; }
  // The entry of a validated block; null for any other.
  const ledger::Entry* find_validated(const ledger::Hash& hash) const;
  // Nothing unless the block's bytes can be served: they may have been pruned or damaged.
  std::optional<wire::BlockInfo> describe(const ledger::Hash& hash) const;
  bool damaged(const ledger::Entry& entry) const { return damaged_.contains(entry.hash); }
  // Whether the store has found the tip damaged since the last find_damage().
  bool tip_has_rotted() const {
    return tip_ != base_ && !damaged(*tip_) && !chain_.holds(tip_->hash);
  }

  // From this height up, every block of the tip's chain is held or only damaged.
  ledger::Height lowest_block() const { return chain_.base().height + 1; }

  // False if the block's branch leaves the chain below what the store has kept, so that no child of
  // it can be validated. It may learn of a pruning only at the next add() or find_damage().
  bool can_build_on(const ledger::Entry& entry) const {
    return ledger::HeaderTree::ancestor(&entry, base_->height) == base_;
  }

  // As can_build_on() knows it.
  const ledger::Entry& base() const { return *base_; }
  // The height of each block that was not the first there, in order of acceptance.
  std::span<const ledger::Height> rivals() const { return rivals_; }

  void add(const ledger::Entry& entry);
  // Asks the store which blocks it has found damaged. They must be fetched again.
  std::vector<const ledger::Entry*> find_damage();

 private:
  struct Note {
    uint32_t body_bytes = 0;
    uint32_t sketch_bytes = 0;
    std::array<uint64_t, wire::kSegments> digests{};
  };
  Inventory(const store::Chain& chain, const store::Headers& headers);
  static wire::BlockInfo info_of(const ledger::Entry& entry, ByteView note);
  void count(const ledger::Entry& entry);
  void add_leaf(const ledger::Entry& entry);
  void forget_leaf(const ledger::Entry& entry);
  void summarise();
  void find_base();

  const store::Chain& chain_;
  ledger::HeaderTree tree_;
  store::EntryTable<size_t> order_;  // of acceptance
  size_t accepted_ = 0;
  ledger::Height highest_ = 0;
  std::vector<ledger::Height> rivals_;
  std::set<ledger::Hash> damaged_;
  // The recent ends of branches, by order of acceptance and by height.
  std::map<size_t, const ledger::Entry*> leaves_;
  std::set<std::pair<ledger::Height, size_t>> leaves_by_height_;
  const ledger::Entry* tip_;
  const ledger::Entry* base_ = tree_.root();
  wire::Holdings holdings_;
};

}  // namespace tessera::slowpath
