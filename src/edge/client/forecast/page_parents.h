// Which neighbour to follow for the forecast, while no relay is heard.
//
// It is the one that should have each page and block here soonest, by its distance and by how many
// serving clients lie between it and a relay. It stays until it fails, since a new one has other
// pages. One that has failed is left alone for a while, so each is tried in turn.
#pragma once

#include "neighbours/neighbourhood.h"

namespace tessera::client {

class PageParents {
 public:
  using NeighbourPtr = std::shared_ptr<neighbours::Neighbour>;

  // `serves`: others may follow this client, and must not be its way to a relay.
  PageParents(const neighbours::Neighbourhood& neighbourhood, bool serves)
      : neighbourhood_(neighbourhood), serves_(serves) {}

  // Null if there is none to try.
  NeighbourPtr best(Instant now) const;
  // It has refused, been silent, or sent what is false.
  void on_failure(const neighbours::Neighbour& parent, Instant now);
  void on_gain(const neighbours::Neighbour& parent) { failures_.erase(parent.holder()); }

 private:
  struct Failure {
    wire::Endpoint address{};
    Instant rested = kLongAgo;
    uint32_t times = 0;
  };

  Failure failure_of(const neighbours::Neighbour& neighbour) const;

  const neighbours::Neighbourhood& neighbourhood_;
  bool serves_;
  std::map<transfer::HolderId, Failure> failures_;
};

}  // namespace tessera::client
