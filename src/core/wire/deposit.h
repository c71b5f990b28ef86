// A *deposit* is an offer and the whole of its block, pushed to a serving port that the sender
// need not hear. Without an answer there is no session of its own, so it is sealed in this one,
// which everyone knows and which proves nothing.
#pragma once

#include "wire/keys.h"

namespace tessera::wire {

inline constexpr Session kDepositSession{};

}  // namespace tessera::wire
