// A client's random numbers, all drawn from the one secret seed that its host gives it.
#pragma once

#include "base/time.h"
#include "ledger/hash.h"
#include "wire/channel.h"

namespace tessera::client {

class Entropy {
 public:
  explicit Entropy(const wire::Seed& seed) : seed_(seed) {}

  uint64_t word() { return wire::siphash(Reader(seed_).get<wire::Secret>(), bytes_of(++draws_)); }
  wire::Seed key() { return ledger::sha256({seed_, bytes_of(++draws_)}).bytes; }
  Duration below(Duration bound) {
    return Duration(static_cast<int64_t>(word() % static_cast<uint64_t>(bound.count())));
  }

 private:
  wire::Seed seed_;
  uint64_t draws_ = 0;
};

}  // namespace tessera::client
