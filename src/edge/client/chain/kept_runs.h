// Which blocks each relay in reach keeps below its tip.
//
// A relay may prune what lies deeper than the fork window, so its tip alone says nothing of that.
// It is asked whenever it has gained so many blocks since it was last heard of. So every block that
// it gains is covered by an answer before it can lie that deep.
//
// Only a pool's hidden clients need the answers. All ask, so that those do not stand out.
#pragma once

#include "client/client.h"
#include "transfer/tracking/questions.h"
#include "wire/chain_messages.h"

namespace tessera::client {

class KeptRuns {
 public:
  KeptRuns(const ledger::HeaderTree& tree, transfer::Questions& questions)
      : tree_(tree), questions_(questions) {}

  void review(Instant now);
  void on_anchor(transfer::HolderId id, const wire::ChainAnchor& message, Instant now);
  std::optional<KeptRun> of(wire::RelayId relay) const;

 private:
  struct Relay {
    ledger::Hash counted_from;
    uint32_t unanswered = 0;
    std::optional<KeptRun> run{};
  };

  const ledger::HeaderTree& tree_;
  transfer::Questions& questions_;
  std::map<transfer::HolderId, Relay> relays_;
};

}  // namespace tessera::client
