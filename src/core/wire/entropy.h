// A client's random numbers, all drawn from the one secret seed that its host gives it.
#pragma once

#include "base/time.h"
#include "ledger/hash.h"
#include "wire/channel.h"

namespace tessera::wire {

class Entropy {
 public:
  explicit Entropy(const Seed& seed) : seed_(seed) {}

  uint64_t word() { return siphash(Reader(seed_).get<Secret>(), bytes_of(++draws_)); }
  Seed key() { return ledger::sha256({seed_, bytes_of(++draws_)}).bytes; }
  Duration below(Duration bound) {
    return Duration(static_cast<int64_t>(word() % static_cast<uint64_t>(bound.count())));
  }

 private:
  Seed seed_;
  uint64_t draws_ = 0;
};

}  // namespace tessera::wire
