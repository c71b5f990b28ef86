// Which neighbours a client sends by when it cannot reach the relays itself.
#pragma once

#include "neighbours/neighbours.h"

namespace tessera::client {

// The serving ports of all its neighbours. Those that have lately shown a way to the relays come
// first, and the nearer before the farther.
std::vector<wire::Path> likely_carriers(const neighbours::Neighbours& neighbours, Instant now);

}  // namespace tessera::client
