// Measures a pool's uplink between blocks, so that it is known when a block comes.
//
// A probe is a poll, a train of filler and another poll. The replies are as far apart as the uplink
// needed for the filler, which a relay discards and need not even get. The train is sized to fit a
// queue of 100 ms. A probe is 90 KB at most, and a fast link takes one every two minutes.
#pragma once

#include <deque>

#include "client/relays/contact.h"

namespace tessera::client {

class UplinkProbe {
 public:
  // Call only while the uplink is idle.
  Instant advance(const std::deque<Contact>& contacts, Context& context, Instant now);
  void on_poll_reply(uint64_t nonce, Instant arrived);

  // In bytes a second on the wire, if it is known. It is lower by what a full train would
  // show that had taken `error` longer.
  std::optional<double> rate(Duration error = {}) const;
  // It takes a block's first pushes to every relay as one burst.
  bool wide() const;
  // It is known not to.
  bool thin() const { return rate() && !wide(); }

 private:
  struct Mark {
    uint64_t nonce = 0;
    Instant replied = kNever;
  };

  void probe(const Contact& contact, transfer::Source& source, Context& context, Instant now);
  void take_sample(Duration spacing, Instant now);

  std::array<Mark, 2> marks_;  // before and behind the train
  bool awaited_ = false;
  uint32_t train_ = 0;  // datagrams; 0 for the least
  uint32_t futile_probes_ = 0;
  // Noise that makes a fast link seem thin would cost more than the reverse, so the highest counts.
  std::array<double, 3> samples_{};
  uint32_t samples_taken_ = 0;
  Instant probe_at_ = kLongAgo;
};

}  // namespace tessera::client
