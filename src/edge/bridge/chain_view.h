// The blocks that the relays have validated, as far as the bridge has heard: all that it will tell
// a node about. It points into the client's headers, and holds the bodies of the newest few only.
#pragma once

#include <deque>

#include "bridge/protocol.h"
#include "ledger/header_tree.h"

namespace tessera::bridge {

class ChainView {
 public:
  // Enough for a node that restarts. Older blocks are fetched again when a node asks.
  static constexpr size_t kKeptBlocks = 32;

  // `stored_tip` is an earlier run's, if there was one.
  explicit ChainView(const ledger::Entry& root,
                     std::shared_ptr<const ledger::Entry> stored_tip = nullptr);

  // Both also learn the entry's ancestors. add_block returns whether the block is new.
  bool add_block(ledger::BlockPtr block, const ledger::Entry& entry);
  void set_tip(const ledger::Entry& entry);

  // The client has another tree of headers. The bodies stay.
  void set_root(const ledger::Entry& root, const ledger::Entry& tip);

  const ledger::Entry& root() const { return *root_; }
  const ledger::Entry& tip() const { return *tip_; }
  // What nodes are judged by: this, or the last run's chain until this one has as much work. That
  // may end below a tip that was told, so nobody is told of it.
  const ChainView& furthest() const { return last_run_ ? *last_run_ : *this; }
  const ledger::Entry* find(const ledger::Hash& hash) const;
  // Depth 0 is the block itself. Nothing if it is unknown, or that is below the root.
  std::optional<ledger::Hash> ancestor(const ledger::Hash& block, uint32_t depth) const;
  // Null if the body is not kept.
  ledger::BlockPtr body(const ledger::Hash& hash) const;

  // Hashes of the chain of `top`, by default the tip, from `depth` below it to the root, ever more
  // thinly.
  std::vector<ledger::Hash> locator(uint64_t depth, const ledger::Entry* top = nullptr) const;
  // The newest of the locator's blocks that is known. Null if its sender is on another chain, or
  // below the root.
  const ledger::Entry* shared(const Locator& locator) const;
  // The blocks of the tip's chain that the locator's sender lacks, oldest first, up to its stop.
  std::vector<const ledger::Entry*> after(const Locator& locator, size_t most) const;

 private:
  bool learn(const ledger::Entry& entry);

  const ledger::Entry* root_;
  const ledger::Entry* tip_;
  boost::unordered_flat_map<ledger::Hash, const ledger::Entry*, std::hash<ledger::Hash>> known_;
  std::deque<ledger::BlockPtr> bodies_;
  std::shared_ptr<const ledger::Entry> stored_tip_;  // It owns the entries of `last_run_`.
  std::unique_ptr<ChainView> last_run_;
};

}  // namespace tessera::bridge
