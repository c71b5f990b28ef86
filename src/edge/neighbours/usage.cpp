#include "neighbours/usage.h"

#include <algorithm>
#include <cmath>

#include "transfer/serve/places.h"

namespace tessera::neighbours {

using transfer::allocation_of;

double Usage::faded(const Account& account, Instant now) const {
  return account.amount *
         std::exp(-to_seconds(std::max(now - account.at, Duration{})) / to_seconds(memory_));
}

double Usage::account_of(wire::Network key, Instant now) const {
  const auto found = accounts_.find(key);
  return found != accounts_.end() ? faded(found->second, now) : 0;
}

double Usage::of(wire::Network network, Instant now) const {
  return std::max(account_of(network, now),
                  account_of(allocation_of(network), now) / kSharesOfAnAllocation);
}

void Usage::add(Account& account, double amount, Instant now) const {
  account = {faded(account, now) + amount, std::max(now, account.at)};
}

void Usage::charge(wire::Network network, double amount, Instant now) {
  if (accounts_.size() >= kMostNetworks && !accounts_.contains(network)) {
    std::vector<double> amounts;
    amounts.reserve(accounts_.size());
    for (const auto& [each, account] : accounts_) amounts.push_back(faded(account, now));
    const auto median = amounts.begin() + kMostNetworks / 2;
    std::ranges::nth_element(amounts, median);
    boost::unordered::erase_if(
        accounts_, [&](const auto& entry) { return faded(entry.second, now) <= *median; });
  }
  add(accounts_[network], amount, now);
  if (allocation_of(network) != network) add(accounts_[allocation_of(network)], amount, now);
  add(total_, amount, now);
}

}  // namespace tessera::neighbours
