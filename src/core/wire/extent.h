// Every relay's word on how far its chain goes, for a client that cannot ask them all itself.
#pragma once

#include "wire/neighbour_messages.h"

namespace tessera::wire {

// Sealed. A serving port asks on, and a relay asks its peers. Each relay answers apart.
struct AskExtents {
  static constexpr Type kType = Type::ask_extents;
  Nonce nonce{};
  uint8_t hops = 0;    // serving clients that have passed it on, or on the mesh relays
  uint64_t asked = 0;  // On the mesh: a bit for each relay that it need not be passed on to.
  TESSERA_FIELDS(nonce, hops, asked)
};

// "I held nothing beyond this after `root` was chosen." A relay that advertises nothing says it
// too.
struct Extent {
  static constexpr uint8_t kKind = 0x68;
  RelayId relay = 0;
  Nonce root{};               // of a NonceTree
  uint64_t heard = 0;         // as in an Announcement
  ledger::Work work{};        // of its best block
  uint32_t root_height = 0;   // It has the headers above this,
  uint32_t lowest_block = 0;  // and the blocks from this height up.
  TESSERA_FIELDS(relay, root, heard, work, root_height, lowest_block)
};

struct SignedExtent {
  static constexpr Type kType = Type::extent;
  Nonce nonce{};
  Branch branch;  // from `nonce` to the statement's root
  ByteView statement;
  TESSERA_FIELDS(nonce, branch, statement)
};

}  // namespace tessera::wire
