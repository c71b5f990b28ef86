// The headers that a relay knows, and which of their blocks it holds, validated and on disk.
//
// It mirrors the store for the slow path's thread, which must never wait for the disk. The tip is
// the held block with most work; among equals the first accepted, which a restart does not change.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "store/chain.h"
#include "wire/messages.h"

namespace tessera::slowpath {

class Inventory {
 public:
  Inventory(const store::Chain& chain, const ledger::ChainParams& params);

  // What the store keeps beside a block, so that opening it need not read the bodies.
  static Bytes note_for(const wire::BlockInfo& info);

  ledger::HeaderTree& tree() { return tree_; }
  const ledger::HeaderTree& tree() const { return tree_; }
  const ledger::Entry& tip() const { return *tip_; }
  const wire::Holdings& holdings() const { return holdings_; }

  // It was found valid, whatever has become of its bytes since.
  bool validated(const ledger::Entry& entry) const { return notes_.contains(&entry); }
  // The entry of a validated block; null for any other.
  const ledger::Entry* find_validated(const ledger::Hash& hash) const;
  // Nothing unless the block's bytes can be served: they may have been pruned or damaged.
  std::optional<wire::BlockInfo> describe(const ledger::Hash& hash) const;
  bool damaged(const ledger::Entry& entry) const { return damaged_.contains(entry.hash); }

  void add(const ledger::Entry& entry, const wire::BlockInfo& info);
  // Asks the store which blocks it has found damaged. They must be fetched again.
  std::vector<const ledger::Entry*> find_damage();

 private:
  struct Note {
    uint32_t body_bytes = 0;
    uint32_t sketch_bytes = 0;
    std::array<uint64_t, wire::kSegments> digests{};
  };
  struct Leaf {
    const ledger::Entry* entry = nullptr;
    size_t order = 0;  // of acceptance
  };
  void insert(const ledger::Entry& entry, const Note& note);
  wire::BlockInfo info_of(const ledger::Entry& entry) const;
  void summarise();

  const store::Chain& chain_;
  ledger::HeaderTree tree_;
  boost::unordered_flat_map<const ledger::Entry*, Note> notes_;
  std::set<ledger::Hash> damaged_;
  std::vector<Leaf> leaves_;  // the recent ends of branches, oldest first
  const ledger::Entry* tip_;
  wire::Holdings holdings_;
};

}  // namespace tessera::slowpath
