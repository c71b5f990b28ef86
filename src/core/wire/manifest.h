// A relay's signed word on one block that it has validated, whether or not that is its tip. It says
// all that a receiver needs to check each part of the block as it comes, from whomever it comes.
#pragma once

#include "wire/messages.h"

namespace tessera::wire {

// A block travels as one of two objects: see transfer/coding/head.h. The body is all of it.
enum class Object : uint8_t { head, body };

inline constexpr size_t kCodedStripes = 16;

// It follows from an object's bytes: see transfer/coding/stripes.h. Stripes combine exactly if
// their manifests agree on this, whichever relays signed them.
struct ObjectInfo {
  uint32_t bytes = 0;
  std::array<uint64_t, kCodedStripes> digests{};  // truncated SHA-256 of each stripe
  TESSERA_FIELDS(bytes, digests)

  auto operator<=>(const ObjectInfo&) const = default;
};

struct Manifest {
  static constexpr uint8_t kKind = 0x7a;
  RelayId relay = 0;
  uint32_t height = 0;
  ledger::Work work{};
  BlockInfo info;
  ObjectInfo head;  // of 0 bytes if the block has none
  ObjectInfo body;
  TESSERA_FIELDS(relay, height, work, info, head, body)

  // What a client gets that takes objects of this kind.
  Object object_for(Object wanted) const { return head.bytes > 0 ? wanted : Object::body; }
  const ObjectInfo& of(Object object) const { return object == Object::head ? head : body; }
};

}  // namespace tessera::wire
