// A whole block on its way through the relay.
#pragma once

#include "transfer/coding/parcel.h"

namespace tessera::slowpath {

struct Arrival {
  transfer::PreparedBlockPtr prepared;
  transfer::RangeSet novel;                // the part that was news to this relay
  std::optional<ledger::Height> rival_at;  // Its height, if it only equals the tip.
  transfer::Objects objects;               // once code() has been called
  // Once it is accepted, unless the relay is silent.
  transfer::ParcelPtr parcel;

  void code() {
    if (!objects.body) objects = transfer::code_objects(*prepared, novel);
  }
};

}  // namespace tessera::slowpath
