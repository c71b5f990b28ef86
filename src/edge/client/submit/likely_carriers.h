// Which neighbours a pool sends a block by when it cannot reach the relays itself.
#pragma once

#include "client/submit/blind_pusher.h"
#include "neighbours/neighbourhood.h"

namespace tessera::client {

// All of them. Those that answer and have shown a way to a relay come first, and the nearer before
// the farther.
std::vector<BlindPusher::Carrier> likely_carriers(const neighbours::Neighbourhood& neighbourhood);

}  // namespace tessera::client
