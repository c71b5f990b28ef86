// Keeps a serving port listed at every relay in reach, and knows whether any reaches it.
//
// A relay lists only a port of the address from which it is asked. So the request names no address,
// and leaves from the serving port's if the client has bound that.
//
// Reviews ask each relay about three times in a listing's life, and with backoff until its
// challenge comes.
#pragma once

#include "neighbours/daily_budget.h"
#include "neighbours/setup.h"

namespace tessera::neighbours {

class Enlister {
 public:
  // `port`: the local address of the serving port, with the number by which others reach it.
  Enlister(const Setup& setup, const wire::Endpoint& port, double mbit, const DailyBudget& budget)
      : setup_(setup), port_(port), mbit_(static_cast<uint32_t>(mbit)), budget_(budget) {}

  // It came to the serving port, from this address of the relay.
  void on_challenge(wire::RelayId relay, const wire::Endpoint& from,
                    const wire::Challenge& challenge, Instant now);
  void review(uint64_t turn, Instant now);

  // The relays that have lately reached the port.
  size_t listed_at(Instant now) const;
  // Until a relay has told it, any will do.
  uint8_t owned_stripe() const { return owned_stripe_; }

 private:
  struct Standing {
    Instant challenged = kLongAgo;
    uint32_t unanswered = 0;  // reviews
    bool owed = true;
  };
  using Key = std::pair<wire::RelayId, bool>;  // and whether it is over IPv4

  bool asks_by(const wire::Path& path, Instant now) const;
  wire::Enlist request(uint64_t answer) const;

  const Setup& setup_;
  wire::Endpoint port_;
  uint32_t mbit_;
  const DailyBudget& budget_;
  uint8_t owned_stripe_ = 0;
  std::map<Key, Standing> standings_;
};

}  // namespace tessera::neighbours
