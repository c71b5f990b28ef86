// Bounds the work that senders can cause, so that none of them can use up another's part.
//
// A cost is the time that the budget needs to earn it. Nodes, pools and peers each have a common
// budget, which goes to whoever comes. While that is spent they draw on a reserve of the same size,
// of which a ticket may have 1/256, a host 1/64, a network, pool or peer 1/16, an allocation a
// quarter, and the nodes that name one block half. Every debt is capped. It takes 256 KB.
#pragma once

#include <vector>

#include "fastpath/shares.h"
#include "ledger/hash.h"
#include "slowpath/intake/party.h"

namespace tessera::slowpath {

class Ration {
 public:
  struct Asker {
    Party party;
    std::optional<ledger::Hash> block;
    bool has_reserve = true;  // False: it has only the common budget.
  };

  // `key` is random.
  explicit Ration(const wire::Secret& key) : shares_(lines_.data(), lines_.size(), key) {}
  Ration(const Ration&) = delete;

  bool allows(const Asker& asker, Instant now) const;
  void spend(const Asker& asker, Duration cost, Instant now);

 private:
  // Each adds the cost, and returns whether there was room before.
  bool charge_common(const Asker& asker, Duration cost, Instant now) const;
  bool charge_reserve(const Asker& asker, Duration cost, Instant now) const;

  std::vector<fastpath::ShareLine> lines_{4096};
  fastpath::Shares shares_;
};

}  // namespace tessera::slowpath
