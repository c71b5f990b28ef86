// How much each network has lately had of one thing that strangers share.
//
// Usage fades by a factor of e in the time given, so it measures a rate. At most 1,024 networks are
// kept, and when that is reached the lighter half is forgiven. Whoever is served by least usage is
// delayed by no number of greedy networks that take more than it does.
//
// One IPv6 allocation has 65,536 networks. Each counts as having had at least a quarter of what its
// allocation has had, so together they get the shares of four, and one alone shuts out no other.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/time.h"
#include "wire/networks.h"

namespace tessera::neighbours {

class Usage {
 public:
  explicit Usage(Duration memory) : memory_(memory) {}

  double of(wire::Network network, Instant now) const;
  double total(Instant now) const { return faded(total_, now); }
  // Whether the network has had no more than all have left of `rate`, which is per second. One
  // alone gets half of that, and N greedy ones leave 1 / (N + 1) to those who ask for little.
  bool within_share(wire::Network network, double rate, Instant now) const {
    return of(network, now) <= rate * to_seconds(memory_) - total(now);
  }
  void charge(wire::Network network, double amount, Instant now);
  void clear() { *this = Usage(memory_); }

 private:
  static constexpr size_t kMostNetworks = 1024;
  static constexpr double kSharesOfAnAllocation = 4;
  struct Account {
    double amount = 0;
    Instant at = kLongAgo;
  };

  double account_of(wire::Network key, Instant now) const;
  void add(Account& account, double amount, Instant now) const;
  double faded(const Account& account, Instant now) const;

  Duration memory_;
  boost::unordered_flat_map<wire::Network, Account> accounts_;
  Account total_;
};

}  // namespace tessera::neighbours
