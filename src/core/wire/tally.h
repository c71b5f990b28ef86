// How a relay learns what share of its bytes reaches a peer.
#pragma once

#include "wire/codec.h"
#include "wire/envelope.h"

namespace tessera::wire {

// Both counts run on and wrap, so a lost tally or answer costs only time.
struct Tally {
  static constexpr Type kType = Type::tally;
  uint32_t sent = 0;  // bytes of datagrams to this peer, before this one
  TESSERA_FIELDS(sent)
};

struct TallyAnswer {
  static constexpr Type kType = Type::tally_answer;
  uint32_t sent = 0;      // as in the tally
  uint32_t received = 0;  // from its sender, when it came
  TESSERA_FIELDS(sent, received)
};

}  // namespace tessera::wire
