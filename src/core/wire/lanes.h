// The messages of lanes, on which a parent pushes coded stripes of each new block. All are sealed,
// between a client and a relay or a serving port. transfer/push/ has the rules.
#pragma once

#include "wire/manifest.h"

namespace tessera::wire {

// An object needs eight stripes at most. Smaller ones come with up to two to spare. For the
// largest, a client with a wide line holds further ranks, and stops those that it turns out not to
// need.
inline constexpr size_t kLanes = 8;
inline constexpr size_t kSpareLanes = 2;

struct Lane {
  uint8_t rank = 0;  // among all of the client's lanes
  uint8_t stripe = 0;

  bool operator==(const Lane&) const = default;
};

// What a client says to all of its parents.
struct LaneTerms {
  Object object = Object::head;
  uint8_t passed_on = 0;   // Others wait for what so many of its first ranks bring.
  uint32_t line_kbit = 0;  // for all of its lanes together
  // The sizes of the objects that it takes.
  uint32_t least_bytes = 0;
  uint32_t most_bytes = 0;
  TESSERA_FIELDS(object, passed_on, line_kbit, least_bytes, most_bytes)

  bool operator==(const LaneTerms&) const = default;
};

// Replaces all that its sender holds at this parent, for as long as a subscription or a watch lasts
// there. With no lanes it is not answered.
struct HoldLanes {
  static constexpr Type kType = Type::hold_lanes;
  uint32_t serial = 0;
  LaneTerms terms;
  List<Lane, kLanes> lanes;  // by rank
  TESSERA_FIELDS(serial, terms, lanes)
};

// The answer. It comes again when the parent takes a lane back, and to servers when it loses or
// regains its relays.
struct LanesHeld {
  static constexpr Type kType = Type::lanes_held;
  uint32_t serial = 0;
  uint8_t granted = 0;  // the first so many
  uint8_t hops = 0;     // 0 if the parent is a relay or hears one, and otherwise 1
  // What a usual stripe takes of its uplink: on one lane, on all up to this client's newest, on
  // all, and on those that take bodies.
  uint32_t lane_us = 0;
  uint16_t place_ms = 0;
  uint16_t load_ms = 0;
  uint16_t bodies_ms = 0;
  TESSERA_FIELDS(serial, granted, hops, lane_us, place_ms, load_ms, bodies_ms)
};

// Leads the data datagrams of one stripe. A client that has the manifest can do without it. With
// no such stripe it only says what its sender holds.
struct StripeFollows {
  static constexpr Type kType = Type::stripe_follows;
  Object object = Object::head;
  uint8_t stripe = 0;
  bool holds_object = false;  // The parent can be asked for any of its stripes,
  bool holds_block = false;   // and for any bytes of the block.
  Padding padding;            // to the size of a data datagram, so that they make one train
  ByteView manifest;
  TESSERA_FIELDS(object, stripe, holds_object, holds_block, padding, manifest)
};

// From one who holds a lane, or to a serving port. It replaces what that parent still has to send
// it of this stripe, so with no ranges it stops a push, unless it gives a new rate.
struct AskStripe {
  static constexpr Type kType = Type::ask_stripe;
  ledger::Hash block{};
  Object object = Object::head;
  uint8_t stripe = 0;
  uint32_t kbit = 0;
  List<Range, 64> ranges;  // of whole pieces
  uint16_t lost = 0;       // so many pieces, if it is stopped for heavy loss
  bool sure = false;       // that the parent has this manifest, so that no StripeFollows is needed
  TESSERA_FIELDS(block, object, stripe, kbit, ranges, lost, sure)
};

}  // namespace tessera::wire
