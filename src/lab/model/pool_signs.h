// What tells someone on the path to a relay that an address is a pool's.
#pragma once

#include "wire/channel.h"

namespace tessera::model {

inline constexpr const char* kShownWhenHidden = "its key or its transactions at a hidden address";

// Whether the datagram is sealed by a member of the roster, or lists transactions to send ahead.
// Their data proves nothing, since any submitter measures its uplink with filler of that type.
inline bool shows_a_pool(ByteView datagram) {
  using enum wire::Type;
  const wire::Type type = wire::type_of(datagram).value_or(hello);
  if (type < poll) return false;  // It is not sealed.
  return Reader(datagram).get<wire::Envelope>().epoch == 0 || type == tx_list ||
         type == marked_tx_list;
}

}  // namespace tessera::model
