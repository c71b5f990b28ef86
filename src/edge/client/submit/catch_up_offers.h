// Offers blocks to a relay that has been behind this client for a while, as when the mesh is split.
#pragma once

#include <deque>

#include "client/relays/contact.h"
#include "client/submit/uploads.h"

namespace tessera::client {

class CatchUpOffers {
 public:
  CatchUpOffers(Context& context, const ledger::HeaderTree& tree, Uploads& uploads)
      : context_(context), tree_(tree), uploads_(uploads) {}

  // Call about once a second.
  void look(std::deque<Contact>& contacts, const ledger::Entry& tip, Instant now);
  // The relay has this block. If it is the one last offered here, the next follows: were any other
  // answer to count, each would set off a run of offers of its own.
  void on_received(Contact& contact, const ledger::Hash& block, const ledger::Entry& tip,
                   Instant now);
  void forget() { lags_.clear(); }

 private:
  struct Lag {
    ledger::Hash tip;
    Instant since;
    std::optional<ledger::Hash> offered{};  // and not yet received
    std::optional<ledger::Hash> received{};
  };
  void offer_next(Contact& contact, Lag& lag, const ledger::Entry& tip, Instant now);

  Context& context_;
  const ledger::HeaderTree& tree_;
  Uploads& uploads_;
  std::map<wire::RelayId, Lag> lags_;
};

}  // namespace tessera::client
