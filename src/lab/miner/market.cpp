#include "miner/market.h"

#include <unordered_set>

namespace tessera::miner {
namespace {

constexpr FeeRates kNewRates{0.1, 10};
constexpr FeeRates kBacklogRates{0.1, 0.316};
// Those that a block takes whatever waits pay more than the backlog.
constexpr FeeRates kTakenRates{kBacklogRates.most, kNewRates.most};

}  // namespace

Market::Market(Miner& miner, size_t backlog_bytes) : miner_(miner) {
  for (Offer& offer : make(backlog_bytes, kBacklogRates)) {
    backlog_.push_back(offer.priced.transaction);
    arrived_.push_back(std::move(offer));
  }
}

std::vector<Market::Offer> Market::make(size_t bytes, FeeRates rates) {
  std::vector<Offer> offers;
  std::unordered_map<ledger::Hash, double> rate_of;
  for (const Priced& priced : miner_.priced_transactions(bytes, rates)) {
    const ByteView raw = priced.transaction->bytes();
    Offer offer{priced, static_cast<double>(priced.fee) / static_cast<double>(raw.size())};
    for (const ledger::TxInput& input : ledger::fields_of(raw).inputs) {
      const auto parent = rate_of.find(input.spends.txid);
      if (parent == rate_of.end()) continue;
      offer.rate = std::min(offer.rate, parent->second);
      offer.parents.push_back(parent->first);
    }
    rate_of[priced.transaction->txid()] = offer.rate;
    offers.push_back(std::move(offer));
  }
  return offers;
}

Market::Result Market::mine(const ledger::Hash& parent, const Order& order) {
  Result result;
  for (Offer& offer : make(order.arriving_bytes, kNewRates)) {
    result.arrivals.push_back(offer.priced.transaction);
    arrived_.push_back(std::move(offer));
  }
  size_t room = order.bytes - std::min(order.bytes, kEmptyBlockBytes);
  std::vector<const Offer*> taken;
  const auto take = [&](const Offer& offer) {
    room -= offer.priced.transaction->bytes().size();
    taken.push_back(&offer);
  };
  const std::vector<Offer> own = make(std::min(order.own_bytes, room), kTakenRates);
  std::ranges::for_each(own, take);
  for (const Offer& offer : own) result.arrivals.push_back(offer.priced.transaction);
  const std::vector<Offer> unseen = make(std::min(order.unseen_bytes, room), kTakenRates);
  std::ranges::for_each(unseen, take);

  // Among equals, parents stay first.
  const auto by_rate = [](std::vector<const Offer*>& offers) {
    std::ranges::stable_sort(offers, std::greater(), &Offer::rate);
  };
  Left left = left_[parent];
  for (; left.next < arrived_.size(); ++left.next) left.waiting.push_back(&arrived_[left.next]);
  by_rate(left.waiting);
  std::unordered_set<ledger::Hash> passed;
  for (const Offer* offer : std::exchange(left.waiting, {})) {
    const auto was_passed = [&](const ledger::Hash& txid) { return passed.contains(txid); };
    if (offer->priced.transaction->bytes().size() <= room &&
        std::ranges::none_of(offer->parents, was_passed)) {
      take(*offer);
    } else {
      passed.insert(offer->priced.transaction->txid());
      left.waiting.push_back(offer);
    }
  }
  by_rate(taken);
  std::vector<Priced> transactions(taken.size());
  std::ranges::transform(taken, transactions.begin(), &Offer::priced);
  result.mined = miner_.mine({.parent = parent, .given = std::move(transactions)});
  left_[result.mined.hash] = std::move(left);
  return result;
}

void Market::pass(const Mined& mined) { left_[mined.hash] = Left(left_[mined.header.parent]); }

}  // namespace tessera::miner
