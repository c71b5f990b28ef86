// How signed rosters are handed on: by a relay to its peers and clients, and by a serving port.
// Both messages are sealed.
#pragma once

#include "wire/codec.h"
#include "wire/envelope.h"

namespace tessera::wire {

// Only a relay's peers are given the pools.
enum class RosterPart : uint8_t { edition, pools };

// Answered by a few RosterPieces; and not at all by one who does not have that serial.
struct AskRoster {
  static constexpr Type kType = Type::ask_roster;
  uint32_t serial = 0;
  RosterPart part = RosterPart::edition;
  uint32_t offset = 0;
  TESSERA_FIELDS(serial, part, offset)
};

struct RosterPiece {
  static constexpr Type kType = Type::roster_piece;
  static constexpr size_t kBytes = 1180;  // of each but the last
  enum class Then : uint8_t {
    more_follow,
    ask_again,
    next_serial,  // This part is whole, and the sender has a later edition.
    done,
  };
  AskRoster place;
  Then then = Then::done;
  ByteView bytes;
  TESSERA_FIELDS(place, then, bytes)
};

}  // namespace tessera::wire
