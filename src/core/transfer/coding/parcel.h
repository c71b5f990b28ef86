// A block made ready for lanes: its signed manifest and its two coded objects.
#pragma once

#include "transfer/coding/prepared_block.h"
#include "transfer/coding/stripes.h"

namespace tessera::transfer {

struct Objects {
  CodedObjectPtr head;  // null if the block has none
  CodedObjectPtr body;

  const CodedObjectPtr& of(wire::Object object) const {
    return object == wire::Object::head ? head : body;
  }
};

// The costly part, which needs neither a key nor a verdict on the block. It only reads what never
// changes of `block`, so it may run on another thread.
Objects code_objects(const PreparedBlock& block, const RangeSet& split);

struct Parcel {
  wire::Manifest manifest;
  Bytes signed_manifest;
  Objects objects;
};
using ParcelPtr = std::shared_ptr<const Parcel>;

// Completes `manifest` with what it says of the objects, and signs it.
ParcelPtr make_parcel(wire::Manifest manifest, Objects objects, const ledger::ChainParams& chain,
                      const wire::SecretKey& key);

}  // namespace tessera::transfer
