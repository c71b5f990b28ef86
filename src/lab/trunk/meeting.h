// How the hosts of a run find each other, whichever starts first.
//
// Each listens, connects to every lower part and accepts every higher one. So each learns what all
// the others were given, and all name the same odd one out.
#pragma once

#include "base/files.h"
#include "base/time.h"
#include "trunk/hosts.h"

namespace tessera::trunk {

// What must be the same on every host. All but the seed are digests.
struct Terms {
  uint64_t build = 0;
  uint64_t scenario = 0;
  uint64_t seed = 0;
  uint64_t hosts = 0;  // meet() sets it.
};

// Returns a connection to each other part, by part. Throws InputError if one has not come within
// `patience`, or has other terms. It starts no thread.
std::vector<Descriptor> meet(const Hosts& hosts, uint32_t part, Terms terms, Duration patience);

}  // namespace tessera::trunk
