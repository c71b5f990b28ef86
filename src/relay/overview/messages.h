// What relays tell each other so that each has the overview of the whole network. Times are ages,
// so no wall clock matters.
#pragma once

#include "wire/networks.h"
#include "wire/pool_mark.h"
#include "wire/reach.h"

namespace tessera::overview {

using wire::mark_of;
using wire::PoolMark;

// A relay's own state.
struct Vitals {
  bool advertising = false;
  bool behind = false;
  uint8_t peers_heard = 0;
  uint32_t height = 0;
  uint32_t nodes = 0;  // that subscribe
  uint32_t pools = 0;
  uint32_t port_mbit = 0;
  uint32_t load_ppm = 0;  // of its ports, over about a minute
  uint32_t uptime_s = 0;

  TESSERA_FIELDS(advertising, behind, peers_heard, height, nodes, pools, port_mbit, load_ppm,
                 uptime_s)
};

// A report as a relay has taken it, with the tag revealed.
struct Sighting {
  uint16_t ago_ms = 0;
  wire::Network network = 0;
  wire::List<PoolMark, 1> pool;
  wire::Report report;

  TESSERA_FIELDS(ago_ms, network, pool, report)
};

struct PassageNews {
  ledger::Hash block;
  uint32_t height = 0;
  uint32_t bytes = 0;
  PoolMark pool = 0;  // without its lowest bit, unless the pool claims the block
  // How long ago it was offered, given, held and announced.
  std::array<Duration, 4> ago{};

  TESSERA_FIELDS(block, height, bytes, pool, ago)
};

// Goes to every peer once a second, and whenever it is full.
struct News {
  static constexpr wire::Type kType = wire::Type::news;
  uint32_t run = 0;  // new at every start
  uint32_t serial = 0;
  Vitals vitals;
  wire::List<PassageNews, 12> passages;
  wire::List<Sighting, 48> sightings;

  TESSERA_FIELDS(run, serial, vitals, passages, sightings)
};

// The calls that have come to a relay, with their tags as in a Sighting. It goes as News does.
struct CallsNews {
  static constexpr wire::Type kType = wire::Type::calls_news;
  wire::List<wire::Call, 72> calls;

  TESSERA_FIELDS(calls)
};

// What clients have said of the relays' addresses. It is a CallsNews of no calls, with more behind.
struct ReachNews {
  static constexpr wire::Type kType = wire::Type::calls_news;
  struct Word {
    uint64_t tag = 0;  // as in a Sighting
    wire::Reach reach;

    TESSERA_FIELDS(tag, reach)
  };
  CallsNews none;
  wire::List<Word, 14> words;  // So many of the longest fit.

  TESSERA_FIELDS(none, words)
};

// Goes with the News of a relay that has fronts on other machines, or that drains.
struct FrontsNews {
  static constexpr wire::Type kType = wire::Type::fronts_news;
  struct Front {
    enum class State : uint8_t { lost, serving, draining };
    wire::List<char, 20> name;  // The one on the relay's own machine has none.
    State state = State::lost;
    uint32_t nodes = 0;
    uint32_t pools = 0;
    uint32_t load_ppm = 0;

    TESSERA_FIELDS(name, state, nodes, pools, load_ppm)
  };
  wire::List<Front, 33> fronts;  // The first is on its own machine, and drains if the relay does.

  TESSERA_FIELDS(fronts)
};

struct AskRecord {
  static constexpr wire::Type kType = wire::Type::ask_record;
  uint32_t offset = 0;

  TESSERA_FIELDS(offset)
};

struct RecordPiece {
  static constexpr wire::Type kType = wire::Type::record_piece;
  uint64_t checksum = 0;  // of the whole, which tells one copy from the next
  uint32_t age_ms = 0;
  uint32_t size = 0;
  uint32_t offset = 0;
  ByteView bytes;

  TESSERA_FIELDS(checksum, age_ms, size, offset, bytes)
};

}  // namespace tessera::overview
