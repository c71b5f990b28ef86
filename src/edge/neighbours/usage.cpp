#include "neighbours/usage.h"

#include <algorithm>
#include <cmath>

namespace tessera::neighbours {

double Usage::faded(const Account& account, Instant now) const {
  return account.amount *
         std::exp(-to_seconds(std::max(now - account.at, Duration{})) / to_seconds(memory_));
}

double Usage::of(wire::Network network, Instant now) const {
  const auto found = accounts_.find(network);
  return found != accounts_.end() ? faded(found->second, now) : 0;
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
  for (Account* account : {&accounts_[network], &total_})
    *account = {faded(*account, now) + amount, std::max(now, account->at)};
}

}  // namespace tessera::neighbours
