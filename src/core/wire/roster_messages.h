// How signed rosters are handed on: by a relay to its peers and clients, and by a serving port.
// All messages are sealed.
#pragma once

#include "base/time.h"
#include "wire/codec.h"
#include "wire/envelope.h"

namespace tessera::wire {

// How often a client asks one of its relays. With the wait for the next poll, that is four tries or
// more within 15 s.
inline constexpr Duration kRosterAskPeriod = 2500ms;
// How often a relay asks each of its peers.
inline constexpr Duration kPeerRosterAskPeriod = 1s;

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

// A client's first question to a relay. It is answered as an AskRoster for the next edition is, and
// tells the relay which edition the client has: serials repeat once a roster has started again.
struct AskNextRoster {
  static constexpr Type kType = Type::ask_next_roster;
  uint32_t held_serial = 0;
  uint64_t held_id = 0;  // Edition::id()
  TESSERA_FIELDS(held_serial, held_id)

  AskRoster next() const { return {held_serial + 1}; }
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
