// One chain for a user who is fed by several clients.
//
// Each client has a header tree of its own, and none learns from another. The user's entries are
// all of one further tree, which this keeps, so that they compare and link as a single client's do.
// - A header or block that any client reports reaches the user once, unless the client lags
//   by over a week.
// - The tip moves only to more work.
// - The tree takes a client's root when that client reports a block or tip that does not join it.
#pragma once

#include <set>

#include "client/chain/delivered.h"
#include "transfer/coding/range_set.h"

namespace tessera::client {

class JointChain {
 public:
  // `own` is the client at the public addresses, made with `options`. It and the listener must
  // outlive this.
  JointChain(const Client& own, const Options& options, Listener& listener);

  // `entry` is in the tree of the client that reports it.
  void on_header(const ledger::Entry& entry);
  void on_tip_announced(const Client& from, const ledger::Entry& entry);
  void on_block(const Client& from, const ledger::BlockPtr& block, const ledger::Entry& entry);
  void on_tip(const Client& from, const ledger::Entry& entry);
  void on_unavailable(const ledger::Entry& entry);
  void on_root(const Client& from);
  // The user is to get this block again.
  void request(const ledger::Hash& block) { requested_.insert(block); }

  // The user is owed nothing at or below this block, which is in a client's tree.
  void on_complete(const ledger::Entry& entry);
  // Goes on from there along the tip's chain, for as far as the user has had each block.
  void extend_complete();
  const ledger::Work& complete_work() const { return complete_work_; }

  // Those of these heights, both included, at which the user has had no block of `top`'s chain.
  transfer::RangeSet lacking(const ledger::Entry& top, ledger::Height first,
                             ledger::Height last) const;

  const ledger::HeaderTree& headers() const { return tree_; }
  // The root, if the tip is not in the tree.
  const ledger::Entry& tip() const;
  const ledger::Work& work() const { return tip_work_; }
  // The public client's, with the user's tip, another's record of what is owed, and what the user
  // has had besides.
  Memory memory(const Memory& record) const;

 private:
  const ledger::Entry* add(const ledger::Entry& entry);
  const ledger::Entry& joined(const Client& from, const ledger::Entry& entry);
  void take_root_of(const ledger::HeaderTree& tree);

  const Client& own_;
  Listener& listener_;
  bool forgets_;
  ledger::HeaderTree tree_;
  std::vector<ledger::HeaderTree> old_trees_;  // so that their entries last
  ledger::Hash tip_;
  ledger::Work tip_work_;
  bool has_tip_;  // Otherwise it may be told of one with `tip_work_`.
  ledger::Work announced_work_;
  ledger::Hash complete_;
  ledger::Work complete_work_;
  Delivered had_;
  std::set<ledger::Hash> requested_;
};

}  // namespace tessera::client
