// Quiets a crowd while a new block goes out. The lanes already put it last on the port, but serving
// it at full rate also takes the cores that validation and pushes need, and keeps the port's queue
// full.
//
// If clients other than the first generation were holding the port when the block came, they and
// all behind them get a tenth of it while their elders fetch the block, and for a second at most.
// For one thread at a time.
#pragma once

#include "fastpath/lanes.h"
#include "fastpath/state.h"
#include "transfer/pacer.h"

namespace tessera::fastpath {

class Hush {
 public:
  static constexpr Duration kLongest = 1s;

  Hush(const State& state, const transfer::Pacer& port) : state_(state), port_(port) {}

  // When `next`, the first in the lanes, may start. `published_bytes` grows with each new block.
  // `place` is Seniority's, and Seniority::kPlaces for a job over its share.
  Instant start_of(const Job& next, uint32_t place, uint64_t published_bytes, Instant now);
  void note_service(const Job& job, uint32_t place, Instant now);

 private:
  uint32_t standing_of(const Job& job) const {
    return state_.standing_of(job.session.credential.admitted);
  }

  const State& state_;
  const transfer::Pacer& port_;
  uint64_t published_bytes_ = 0;
  // The standing of the last who was first in the lanes and could be quieted.
  uint32_t holder_ = State::kJunior;
  Instant held_at_ = kLongAgo;
  Instant held_since_ = kLongAgo;

  uint32_t first_quieted_ = 0;  // a standing, and so the first of its places
  Instant began_ = kLongAgo;
  Instant ends_ = kLongAgo;
  Instant spent_to_ = kLongAgo;
};

}  // namespace tessera::fastpath
