// A bounded list of what strangers wait for, shared by network.
//
// Any network may use places that are free. When none is, the network with most gives up its
// oldest. So a network loses a place only while no other has two more, and to push out one that has
// a single place takes as many networks as there are places. The networks of one IPv6
// allocation count as one against all others, and then share its places in the same way.
#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <optional>
#include <vector>

#include "wire/channel.h"
#include "wire/networks.h"

namespace tessera::transfer {

// Its IPv6 /32, which is no network. An IPv4 network stands for itself.
inline wire::Network allocation_of(wire::Network network) {
  return (network & wire::kIpv4Network) != 0 ? network
                                             : (network & ~0xffffULL) | wire::kIpv4Network << 2;
}

// An Entry has a `channel.path`, which does not change.
template <class Entry>
class Places {
 public:
  explicit Places(size_t capacity) : capacity_(capacity) {}

  void add(Entry entry) {
    const wire::Network network = network_of(entry);
    if (full() && !displace_for(network)) remove_oldest(network);
    ++counts_[network];
    ++allocations_[allocation_of(network)];
    entries_.push_back(std::move(entry));
  }
  // Removes the oldest of the network with most, if that or its allocation has two more than this.
  std::optional<Entry> displace_for(wire::Network network) {
    if (entries_.empty()) return std::nullopt;
    const wire::Network own = allocation_of(network);
    const auto [fullest, most] =
        *std::ranges::max_element(allocations_, {}, &Counts::value_type::second);
    if (most >= count_in(allocations_, own) + 2) return remove_oldest(fullest_of(fullest));
    if (!allocations_.contains(own)) return std::nullopt;
    const wire::Network beside = fullest_of(own);
    if (count_in(counts_, beside) < count_in(counts_, network) + 2) return std::nullopt;
    return remove_oldest(beside);
  }
  template <class Predicate>
  void remove_if(Predicate predicate) {
    std::erase_if(entries_, [&](Entry& entry) {
      if (!predicate(entry)) return false;
      uncount(entry);
      return true;
    });
  }

  size_t size() const { return entries_.size(); }
  bool full() const { return size() == capacity_; }
  // The oldest first.
  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }
  auto begin() const { return entries_.begin(); }
  auto end() const { return entries_.end(); }

 private:
  using Counts = boost::container::flat_map<wire::Network, size_t>;

  static wire::Network network_of(const Entry& entry) {
    return wire::network_of(entry.channel.path.remote);
  }
  static size_t count_in(const Counts& counts, wire::Network key) {
    const auto found = counts.find(key);
    return found != counts.end() ? found->second : 0;
  }
  wire::Network fullest_of(wire::Network allocation) const {
    return std::ranges::max_element(counts_, {},
                                    [&](const auto& each) {
                                      return allocation_of(each.first) == allocation ? each.second
                                                                                     : 0;
                                    })
        ->first;
  }
  void uncount(const Entry& entry) {
    const wire::Network network = network_of(entry);
    if (--counts_[network] == 0) counts_.erase(network);
    if (--allocations_[allocation_of(network)] == 0) allocations_.erase(allocation_of(network));
  }
  // That of its allocation if the network has none, or else the oldest of all.
  Entry remove_oldest(wire::Network network) {
    const auto oldest = std::ranges::find_if(entries_, [&](const Entry& entry) {
      if (counts_.contains(network)) return network_of(entry) == network;
      return !allocations_.contains(allocation_of(network)) ||
             allocation_of(network_of(entry)) == allocation_of(network);
    });
    uncount(*oldest);
    Entry entry = std::move(*oldest);
    entries_.erase(oldest);
    return entry;
  }

  size_t capacity_;
  std::vector<Entry> entries_;
  // No count is 0.
  Counts counts_;
  Counts allocations_;
};

}  // namespace tessera::transfer
