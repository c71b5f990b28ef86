#include "fastpath/holdouts.h"

#include <algorithm>

namespace tessera::fastpath {

bool Holdouts::Place::is_free(Instant now) const {
  const bool is_missed = is_settled() && client != kNobody && reason != Reason::only_front;
  return now > polled.load() + (is_missed ? kLongestSilence : kLongestGap);
}

void Holdouts::on_poll(uint64_t client, wire::Network network, Reason reason, Instant now) {
  Place& place = places_[client % places_.size()];
  if (place.is_free(now)) {
    place.client = kNobody;
    place.since = now;
  }
  if (place.client != client) {
    const bool outranks = reason != Reason::unsaid && !place.asks();
    const bool is_taken = place.client != kNobody;
    place.is_shared = is_taken;
    if (is_taken && !outranks) return;
    place.client = client;
    place.network = network;
    place.reason = Reason::unsaid;
    place.asked = kLongAgo;
  }
  place.polled = now;
  if (reason != Reason::unsaid) place.reason = reason;
  if (reason != Reason::unsaid || place.reason == Reason::blocks) place.asked = now;
}

void Holdouts::on_gone(uint64_t client) {
  Place& place = places_[client % places_.size()];
  if (place.client != client) return;
  place.client = kNobody;
  if (!place.is_shared) place.polled = kLongAgo;
}

Holdouts::Tally Holdouts::count(bool block_passed, Instant now) const {
  Tally tally;
  auto& [by_reason, networks] = tally;
  for (const Place& place : places_) {
    if (place.is_free(now) || !place.is_settled()) continue;
    const Reason reason = place.asks() ? place.reason.load() : Reason::unsaid;
    if (reason == Reason::unsaid && block_passed) continue;
    ++by_reason.at(static_cast<size_t>(reason));
    const wire::Network network = place.network;
    if (networks.size() < networks.capacity() && std::ranges::count(networks, network) == 0)
      networks.push_back(network);
  }
  return tally;
}

}  // namespace tessera::fastpath
