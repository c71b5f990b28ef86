// Decides whether an offered block's body is worth fetching, by where its branch leaves the chain.
//
// A fork below the window is cheap to mine, so only its headers are taken until they show more
// work than the tip. They wait outside the header tree, which never forgets, in a table of which
// each network, pool and peer has its share. So no number of cheap headers fills the memory or
// shuts another's branch out, and a branch of kLooseHeaders blocks can be shown.
//
// Where the validator judges difficulty, a branch at any depth can step down until its headers cost
// nothing. Those wait in the same way, until they have more work than the tip. Each sender may show
// one such at each tip, and further ones only with more work than any other header. That header may
// be invalid or have no body, so it alone must keep no branch out.
#pragma once

#include <set>

#include "slowpath/intake/inventory.h"
#include "slowpath/intake/loose_headers.h"
#include "slowpath/intake/party.h"

namespace tessera::slowpath {

class DeepForks {
 public:
  // In 55 MB. They are 69 days of 30 s blocks.
  static constexpr size_t kLooseHeaders = 200'000;

  explicit DeepForks(Inventory& inventory) : inventory_(inventory) {}

  // For the header of a block that is not validated. False also if the header breaks a rule or has
  // no known parent.
  bool defers(const ledger::Header& header, const ledger::Hash& hash, const Party& party,
              WallTime now);
  bool knows(const ledger::Hash& hash) const {
    return loose_.find(hash) != nullptr || inventory_.tree().find(hash) != nullptr;
  }
  // The most work that such a branch has shown lately, by the height of its fork. Only those that
  // have come near the tip are here, and they have cost as much as blocks.
  const std::map<ledger::Height, ledger::Work>& rivals() const { return rivals_; }

 private:
  void note_rival(const ledger::Anchor& end);
  std::optional<ledger::Anchor> extend(const ledger::Header& header, WallTime now) const;
  const ledger::Entry* adopt(const ledger::Header& end, WallTime now);
  bool leads_to_more_work(const ledger::Entry& entry);

  Inventory& inventory_;
  LooseHeaders loose_{kLooseHeaders};
  std::map<ledger::Height, ledger::Work> rivals_;
  const ledger::Entry* promising_ = nullptr;  // the end of a deep fork whose headers show more work
  // Those who have shown a cheap header with more work than this tip.
  const ledger::Entry* overtaken_ = nullptr;
  std::set<wire::Network> overtakers_;
};

}  // namespace tessera::slowpath
