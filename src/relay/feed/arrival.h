// A whole block on its way through the relay.
#pragma once

#include "transfer/coding/parcel.h"

namespace tessera::feed {

struct Arrival {
  transfer::PreparedBlockPtr prepared;
  transfer::RangeSet novel;                // the part that was news to this relay
  std::optional<ledger::Height> rival_at;  // Its height, if it only equals the tip.
  transfer::Objects objects;               // if they were coded while it was validated
  // Once it is accepted, unless the relay is silent.
  transfer::ParcelPtr parcel;
  // Once it is told of. For each transaction, whether it was sent ahead as public, and so is in
  // most mempools.
  Bytes is_public;

  void code() {
    if (!objects.body)
      objects = code_objects(*prepared, prepared->split().ranges(*prepared->block()));
  }
};

}  // namespace tessera::feed
