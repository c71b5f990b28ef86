// Keeps a serving port listed at every relay in reach.
#pragma once

#include "neighbours/setup.h"

namespace tessera::neighbours {

class Enlister {
 public:
  Enlister(const Setup& setup, const wire::Endpoint& port, double mbit)
      : setup_(setup), port_(port), mbit_(static_cast<uint32_t>(mbit)) {}

  // It came to the serving port, from this address of the relay.
  void on_challenge(wire::RelayId relay, const wire::Endpoint& from,
                    const wire::Challenge& challenge, Instant now);
  // It rides on the polls of the relays, and needs no wake-up of its own.
  void advance(Instant now);

  // The relays that have lately reached the port.
  size_t listed_at(Instant now) const;

 private:
  struct Standing {
    Instant ask_at = kLongAgo;
    Instant challenged = kLongAgo;
    uint32_t unanswered = 0;
  };
  using Key = std::pair<wire::RelayId, bool>;  // and whether it is over IPv4

  std::vector<RelayPath> paths(Instant now) const;

  const Setup& setup_;
  wire::Endpoint port_;
  uint32_t mbit_;
  std::map<Key, Standing> standings_;
  Instant look_at_ = kLongAgo;
};

}  // namespace tessera::neighbours
