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
  // The relay has this block, so it may be offered the next.
  void on_received(Contact& contact, const ledger::Hash& block, const ledger::Entry& tip,
                   Instant now);
  void forget() { lags_.clear(); }

 private:
  struct Lag {
    ledger::Hash tip;
    Instant since;
    const ledger::Entry* received = nullptr;
  };
  void offer_next(Contact& contact, const Lag& lag, const ledger::Entry& tip, Instant now);

  Context& context_;
  const ledger::HeaderTree& tree_;
  Uploads& uploads_;
  std::map<wire::RelayId, Lag> lags_;
};

}  // namespace tessera::client
