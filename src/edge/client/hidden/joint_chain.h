// One chain for a user who is fed by several clients.
//
// Each client has a header tree and a record of deliveries of its own, and none learns from
// another. The user has one more of each, which this keeps, so that its entries compare and link as
// a single client's do, and its tip, gaps and freshness follow the same rules: see Progress.
// - A header or block that any client reports reaches the user once.
// - A block is given up once every client that has a say has given it up, and a gap is sought while
//   one of them seeks it, or has gained a relay and still lacks it.
// - The tree takes a client's root when that client reports a block or tip that does not join it,
//   or has older headers that the record needs.
#pragma once

#include <span>

#include "client/chain/progress.h"

namespace tessera::client {

class JointChain {
 public:
  // `own` is the client at the public addresses, made with `options`. It and the listener must
  // outlive this.
  JointChain(const Client& own, const Options& options, Listener& listener);

  // `entry` is in the tree of the client that reports it.
  void on_header(const ledger::Entry& entry);
  void on_tip_announced(const Client& from, const ledger::Entry& entry);
  void on_block(const Client& from, const ledger::BlockPtr& block, const ledger::Entry& entry,
                Instant now);
  void on_tip(const Client& from, const ledger::Entry& entry);
  void on_unavailable(const ledger::Entry& entry);
  void on_root(const Client& from);
  // The user is to get this block again.
  void request(const ledger::Hash& block) { requested_.insert(block); }
  // `judges`: the clients that have a say.
  Instant advance(std::span<const Client* const> judges, Instant now);

  const ledger::HeaderTree& headers() const { return tree_; }
  const Progress& progress() const { return progress_; }
  void keep_start() { progress_.keep_start(); }

 private:
  const ledger::Entry* add(const ledger::Entry& entry);
  const ledger::Entry& joined(const Client& from, const ledger::Entry& entry);
  void take_root_of(const ledger::HeaderTree& tree);
  transfer::RangeSet gaps_still_lacked(const Client& client, Instant now) const;

  const Client& own_;
  Listener& listener_;
  bool forgets_;
  ledger::HeaderTree tree_;
  std::vector<ledger::HeaderTree> old_trees_;  // so that their entries last
  Progress progress_;
  ledger::Work announced_work_;
  std::set<ledger::Hash> requested_;
};

}  // namespace tessera::client
