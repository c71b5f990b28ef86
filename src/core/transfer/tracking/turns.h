// Backoff for work that has no timer of its own, and is offered a turn by another's.
#pragma once

#include <bit>
#include <cstdint>

namespace tessera::transfer {

// True for the turns 0, 1, 3, 7 and so on, and once in each `period` after the first.
constexpr bool takes_turn(uint64_t turn, uint64_t period) {
  return turn < period ? std::has_single_bit(turn + 1) : (turn + 1) % period == 0;
}

}  // namespace tessera::transfer
