// Decides whether an offered block's body is worth fetching, by where its branch leaves the chain.
//
// A fork below the window is cheap to mine, so only its headers are taken until they show more
// work than the tip. Those from nodes wait outside the header tree, which never forgets, in a table
// that keeps the ones offered last. So no number of cheap headers shuts a later branch out, and a
// node can show a branch of at least kLooseHeaders blocks.
#pragma once

#include "slowpath/intake/inventory.h"
#include "store/recent_set.h"

namespace tessera::slowpath {

class DeepForks {
 public:
  // At most twice as many are kept, in 50 MB.
  static constexpr size_t kLooseHeaders = 100'000;

  explicit DeepForks(Inventory& inventory) : inventory_(inventory) {}

  // For the header of a block that is not validated. False also if the header breaks a rule or has
  // no known parent. A `member` is a pool or a peer.
  bool defers(const ledger::Header& header, const ledger::Hash& hash, bool member, WallTime now);

 private:
  using Loose = boost::unordered_flat_map<ledger::Hash, ledger::Anchor, std::hash<ledger::Hash>>;

  std::optional<ledger::Anchor> extend(const ledger::Header& header, WallTime now) const;
  const ledger::Entry* adopt(const ledger::Header& end, WallTime now);
  bool leads_to_more_work(const ledger::Entry& entry);

  Inventory& inventory_;
  store::RecentSet<Loose> loose_{kLooseHeaders};
  const ledger::Entry* promising_ = nullptr;  // the end of a deep fork whose headers show more work
};

}  // namespace tessera::slowpath
