// Between relays: a pool is pushing this block to the sender, which passes those datagrams on
// unchecked. It does not hold the block. See slowpath/intake/cut_through.h.
#pragma once

#include "wire/messages.h"

namespace tessera::wire {

struct PassedOffer {
  static constexpr Type kType = Type::passed_offer;
  BlockInfo info;
  uint64_t token = 0;  // of the uploads that follow
  TESSERA_FIELDS(info, token)
};

}  // namespace tessera::wire
