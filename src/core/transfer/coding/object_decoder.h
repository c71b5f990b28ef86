// Takes the pieces of one object's stripes in any order, checks each stripe, and restores the
// object.
//
// 1. The caller gives each stripe one sender at a time, so a wrong stripe is that sender's fault.
// 2. It shows only stripes that match their digests.
// 3. A stripe takes memory from its first piece on: at most 16 / k times the object's size in all.
#pragma once

#include "transfer/assembler.h"

namespace tessera::transfer {

class ObjectDecoder {
 public:
  enum class Outcome : uint8_t {
    ignored,  // It is no piece of a stripe, or is not needed.
    taken,
    wrong,    // It ended a stripe that does not match its digest. That stripe is empty again.
    checked,  // It ended a stripe, which stripe() now gives.
    whole,    // The same, and that was the k-th: object() now gives the object.
  };

  // The manifest has been verified, and has such an object.
  ObjectDecoder(Assembler& assembler, const wire::Manifest& manifest, wire::Object object);

  // `offset` counts within what is sent of the stripe. Any input is safe.
  Outcome add(size_t stripe, uint32_t offset, ByteView piece);
  // Drops what has come of an unfinished stripe, before it is given to another sender.
  void forget(size_t stripe);

  const wire::ObjectInfo& info() const { return info_; }
  const StripeLayout& layout() const { return layout_; }
  // Null until it is checked. Once the object is whole, this is CodedObject::stripe().
  StripePtr stripe(size_t index) const;
  // Bit I: stripe I has come and is checked.
  uint16_t checked() const;
  // How many pieces of an unfinished stripe have come.
  uint32_t pieces_of(size_t stripe) const { return open_.at(stripe).count; }
  // What has not come of all that is sent of it.
  RangeSet missing(size_t stripe) const;
  // Null until it is whole.
  const CodedObjectPtr& object() const { return object_; }

 private:
  struct Open {
    std::unique_ptr<StripeBuffer> buffer;
    std::vector<bool> present;
    uint32_t count = 0;
  };

  Assembler& assembler_;
  ledger::Hash block_;
  wire::ObjectInfo info_;
  StripeLayout layout_;
  std::array<Open, wire::kCodedStripes> open_;
  StripeSet checked_;
  CodedObjectPtr object_;
};

}  // namespace tessera::transfer
