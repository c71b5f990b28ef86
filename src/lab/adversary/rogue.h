// A serving client that has turned bad. An honest client does the work, so the rogue stays listed
// and follows the chain, and this changes what passes through its serving port.
#pragma once

#include "ledger/block.h"
#include "swarm/middleman.h"

namespace tessera::adversary {

enum class RogueKind : uint8_t {
  silent,   // Its serving port says nothing.
  stall,    // It announces and takes requests, then sends one datagram of data every 250 ms.
  corrupt,  // One byte of each piece of data is wrong.
  old,      // It repeats the announcement and the proof that it last gave as an honest client.
  invalid,  // It announces and offers a block that no relay has signed for, and serves that.
  leave,    // Nothing passes either way, to relays or neighbours.
};

struct RogueOrder {
  uint16_t serving_local = 0;  // wire::Path::local of its serving port
  // What it is at that time. Nothing: honest.
  std::function<std::optional<RogueKind>(Instant)> kind_at;
};

// The link must outlive it.
std::unique_ptr<swarm::Middleman> rogue(RogueOrder order, wire::Outbox& link);

}  // namespace tessera::adversary
