// What fetching has cost so far.
#pragma once

#include <cstdint>

namespace tessera::transfer {

struct FetchCounters {
  uint64_t requests = 0;
  uint64_t timeouts = 0;
  uint64_t refusals = 0;
  uint64_t data_bytes = 0;
  uint64_t neighbour_bytes = 0;  // that were new
  uint64_t duplicate_bytes = 0;
  uint64_t failed_checks = 0;
  uint64_t answers = 0;  // to requests, other than `busy`
};

}  // namespace tessera::transfer
