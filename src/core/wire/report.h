// What a client tells the relays' operators of itself. Nothing in the protocol acts on it, and it
// draws no answer.
//
// It rides on a poll. A client that reaches no relay has a neighbour carry it (see carried.h), and
// needs only its voucher for that, since it can get no pass. The neighbour can drop or repeat it,
// but neither forge it nor pose as its sender.
#pragma once

#include "wire/channel.h"

namespace tessera::wire {

// A node reports at least this often, a pool twice as often.
inline constexpr Duration kReportPeriod = 7s;
inline constexpr size_t kMostSiteBytes = 32;

// Enough to tell apart the blocks of some days.
inline uint32_t short_name(const ledger::Hash& block) {
  return Reader(block.bytes).get<uint32_t>();
}

struct Report {
  static constexpr Type kType = Type::report;
  enum class Route : uint8_t { relay, neighbours, one_way, leaving };
  struct Held {
    uint32_t block = 0;   // its short_name()
    uint16_t ago_ms = 0;  // before the report arrives, so that no wall clock matters

    TESSERA_FIELDS(block, ago_ms)
  };

  uint64_t tag = 0;        // The same at every relay until the client restarts. See toggle_tag().
  uint32_t uptime_ds = 0;  // in tenths of a second, from 1. It shows a repeat for what it is.
  Route route = Route::relay;
  List<Held, 32> blocks;            // that it has lately come to hold, or has submitted
  List<char, kMostSiteBytes> site;  // of a pool
  uint32_t height = 0;              // of its tip

  TESSERA_FIELDS(tag, uptime_ds, route, blocks, site, height)
};

// "No relay answers me directly." It rides on an unanswered poll, and needs no pass. Where it
// arrives, the way to the relay works, and so the way back does not.
struct Call {
  static constexpr Type kType = Type::call;
  uint64_t tag = 0;     // as in a Report
  uint64_t relays = 0;  // Bit I: it calls each address of relay I.

  TESSERA_FIELDS(tag, relays)
};

// Hides a tag from all but the relay of that session, or reveals it again.
inline uint64_t toggle_tag(uint64_t tag, const Session& session) {
  return tag ^ siphash(session.secret, bytes_of_text("tag"));  // No datagram is as short.
}

}  // namespace tessera::wire
