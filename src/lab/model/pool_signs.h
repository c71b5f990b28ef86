// What tells someone on the path to a relay that an address is a pool's.
#pragma once

#include "wire/carried.h"

namespace tessera::model {

inline constexpr const char* kShownWhenHidden = "its key or its transactions at a hidden address";

// Whether the datagram is sealed by a member of the roster, or lists transactions to send ahead.
inline bool shows_a_pool(ByteView datagram) {
  using enum wire::Type;
  if (const auto wrapped = wire::Carried::split(datagram)) {
    // An upload has lost its version and its type, which the epoch follows.
    if (wrapped->is_upload()) return Reader(wrapped->rest).get<uint16_t>() == 0;
    datagram = wrapped->rest;
  }
  const wire::Type type = wire::type_of(datagram).value_or(hello);
  if (type < poll) return false;  // It is not sealed.
  return Reader(datagram).get<wire::Envelope>().epoch == 0 || type == marked_tx_list;
}

}  // namespace tessera::model
