// A serving client that has turned bad. An honest client does the work, so the rogue stays listed
// and follows the chain, and this changes what passes through its serving port. No kind
// takes a block that is offered to it. It does no I/O and reads no clock.
#pragma once

#include "swarm/middleman.h"
#include "wire/statements.h"

namespace tessera::adversary {

enum class RogueKind : uint8_t {
  silent,   // Its serving port says nothing.
  stall,    // It announces and takes requests, then sends one datagram of data every 250 ms.
  corrupt,  // One byte of each piece of data is wrong, and it says that it has what is offered.
  old,      // It repeats the first announcement and the first proof that it had, and nothing else.
  invalid,  // It announces, serves and offers a Forgery in place of the true block.
  leave,    // Nothing passes either way, to relays or neighbours.
  padded,   // Its attestations are true, and their branches as long as a message allows.
  withholding,  // It passes on true attestations, from changing relays, and nothing else.
  mute,         // It answers greetings and polls, and nothing else. So do the next two.
  hoarding,  // It offers a Forgery to every server that it knows, and uploads four bytes a second.
  asking,    // It asks each of them for headers a hundred times a second.
};

// An invalid block with real work, and an announcement of it that no relay has signed.
struct Forgery {
  Forgery(Bytes block, const ledger::Work& work, ledger::Height height, const wire::Roster& roster);

  Bytes body;
  wire::BlockInfo info;
  ledger::Hash hash;
  Bytes announcement;
};

struct RogueOrder {
  uint16_t serving_local = 0;  // wire::Path::local of its serving port
  // What it is at that time. Nothing: honest.
  std::function<std::optional<RogueKind>(Instant)> kind_at;
  // The one to push at that time, which must outlive the rogue. May be null.
  std::function<const Forgery*(Instant)> forgery_at;
};

// The link must outlive it.
std::unique_ptr<swarm::Middleman> rogue(RogueOrder order, wire::Outbox& link);

}  // namespace tessera::adversary
