#include "client/submit/catch_up_offers.h"

namespace tessera::client {
namespace {

using ledger::Entry;

// The mesh has 2 s. Clients then start at random over the next seconds, as one of them is enough.
constexpr Duration kLeastLag = 2s;
constexpr Duration kScatter = 3s;

}  // namespace

void CatchUpOffers::look(std::deque<Contact>& contacts, const Entry& tip, Instant now) {
  for (Contact& contact : contacts) {
    const Entry* theirs = tree_.find(contact.held_tip());
    if (theirs == nullptr || theirs->work >= tip.work || contact.best_source(now) == nullptr) {
      lags_.erase(contact.id());
      continue;
    }
    Lag& lag = lags_[contact.id()];
    if (lag.tip != theirs->hash) lag = {theirs->hash, now + context_.entropy.below(kScatter)};
    if (contact.last_answered() >= lag.since + kLeastLag) offer_next(contact, lag, tip, now);
  }
}

void CatchUpOffers::on_received(Contact& contact, const ledger::Hash& block, const Entry& tip,
                                Instant now) {
  const auto lag = lags_.find(contact.id());
  if (lag == lags_.end() || lag->second.offered != block) return;
  lag->second.received = std::exchange(lag->second.offered, std::nullopt);
  offer_next(contact, lag->second, tip, now);
}

void CatchUpOffers::offer_next(Contact& contact, Lag& lag, const Entry& tip, Instant now) {
  using ledger::HeaderTree;
  const Entry* theirs = tree_.find(lag.received.value_or(lag.tip));
  const Entry* next = HeaderTree::ancestor(&tip, HeaderTree::fork_point(&tip, theirs)->height + 1);
  const Uploads::Item* item = next != nullptr ? uploads_.find(next->hash) : nullptr;
  transfer::Source* source = contact.best_source(now);
  if (item == nullptr || source == nullptr) return;
  lag.offered = next->hash;
  wire::Offer offer = offer_of(item->info, *source);
  if (contact.is_pool()) offer.claim = wire::Claim::passed_on;
  source->channel.send(offer);
}

}  // namespace tessera::client
