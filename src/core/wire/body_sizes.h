// A relay's word on which body of a block it has validated. Before the chain's `witness_time` a
// header fits two, with witnesses and bare, and their sizes differ. It is needed only where a
// client or its server knows no catalogues.
#pragma once

#include "wire/messages.h"

namespace tessera::wire {

// Sealed, to a relay or a serving port. A relay answers with SignedSizes, and a port asks on.
struct AskSizes {
  static constexpr Type kType = Type::ask_sizes;
  uint8_t hops = 0;  // serving clients that have passed any of these on
  List<ledger::Hash, 16> blocks;
  TESSERA_FIELDS(hops, blocks)
};

// "I hold these blocks, validated, and they have these sizes."
struct BodySizes {
  static constexpr uint8_t kKind = 0x78;
  struct Body {
    ledger::Hash block{};
    uint32_t bytes = 0;

    bool operator==(const Body&) const = default;
  };
  RelayId relay = 0;
  List<Body, decltype(AskSizes::blocks)::static_capacity> bodies;
  TESSERA_FIELDS(relay, bodies)
};

struct SignedSizes {
  static constexpr Type kType = Type::sizes;
  ByteView statement;
  TESSERA_FIELDS(statement)
};

}  // namespace tessera::wire
