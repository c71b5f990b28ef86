// From a relay to the pools, while it waits for its disk: it has validated this child of its tip.
//
// That is no announcement and no receipt. The relay may yet lose the block, so no tip moves by it.
// It is all that an instant template needs.
#pragma once

#include "wire/messages.h"

namespace tessera::wire {

// It is signed, since a front can seal anything.
struct Validation {
  static constexpr uint8_t kKind = 9;
  RelayId relay = 0;
  ledger::Header header;
  TESSERA_FIELDS(relay, header)
};

struct Validated {
  static constexpr Type kType = Type::validated;
  ByteView validation;
  TESSERA_FIELDS(validation)
};

}  // namespace tessera::wire
