// A bounded list of what strangers wait for, shared by network.
//
// Any network may use places that are free. When none is, the network with most gives up its
// oldest. So a network loses a place only while no other has two more, and to push out one that has
// a single place takes as many networks as there are places.
#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <optional>
#include <vector>

#include "wire/channel.h"
#include "wire/networks.h"

namespace tessera::neighbours {

// An Entry has a wire::Channel named `channel`, whose path does not change.
template <class Entry>
class Places {
 public:
  explicit Places(size_t capacity) : capacity_(capacity) {}

  void add(Entry entry) {
    const wire::Network network = network_of(entry);
    if (full() && !displace_for(network)) remove_oldest(network);
    ++counts_[network];
    entries_.push_back(std::move(entry));
  }
  // Removes the oldest of the network with most, if that has two more than this one.
  std::optional<Entry> displace_for(wire::Network network) {
    const auto own = counts_.find(network);
    const auto fullest = std::ranges::max_element(counts_, {}, &Counts::value_type::second);
    if (entries_.empty() || fullest->second < (own != counts_.end() ? own->second : 0) + 2)
      return std::nullopt;
    return remove_oldest(fullest->first);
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
  void uncount(const Entry& entry) {
    const auto count = counts_.find(network_of(entry));
    if (--count->second == 0) counts_.erase(count);
  }
  // The oldest of all, if that network has none.
  Entry remove_oldest(wire::Network network) {
    const auto oldest = counts_.contains(network) ? std::ranges::find(entries_, network, network_of)
                                                  : entries_.begin();
    uncount(*oldest);
    Entry entry = std::move(*oldest);
    entries_.erase(oldest);
    return entry;
  }

  size_t capacity_;
  std::vector<Entry> entries_;
  Counts counts_;  // No count is 0.
};

}  // namespace tessera::neighbours
