#include "fastpath/holdouts.h"

#include <algorithm>

namespace tessera::fastpath {

void Holdouts::on_poll(uint64_t client, wire::Network network, Reason reason, Instant now) {
  Place& place = places_[client % places_.size()];
  if (now > place.polled.load() + kLongestGap) {
    place.client = client;
    place.network = network;
    place.since = now;
    place.reason = Reason::unsaid;
  }
  if (place.client != client) return;
  place.polled = now;
  if (reason != Reason::unsaid) place.reason = reason;
  if (reason != Reason::unsaid || place.reason == Reason::blocks) place.asked = now;
}

void Holdouts::on_gone(uint64_t client) {
  Place& place = places_[client % places_.size()];
  if (place.client == client) place.polled = kLongAgo;
}

Holdouts::Count Holdouts::count(bool block_passed, Instant now) const {
  Count count;
  auto& [by_reason, networks] = count.tally;
  for (const Place& place : places_) {
    const Instant polled = place.polled;
    if (now > polled + kLongestGap || polled < place.since.load() + kSettling) continue;
    const Instant asked = place.asked;
    const Reason reason = now > asked + kLongestGap ? Reason::unsaid : place.reason.load();
    if (reason == Reason::unsaid && block_passed) continue;
    count.last_poll = std::max(count.last_poll, block_passed ? asked : polled);
    ++by_reason.at(static_cast<size_t>(reason));
    const wire::Network network = place.network;
    if (networks.size() < networks.capacity() && std::ranges::count(networks, network) == 0)
      networks.push_back(network);
  }
  return count;
}

}  // namespace tessera::fastpath
