// The messages by which clients find, watch and serve each other. Headers, descriptions, requests,
// data, offers and receipts travel between them as they do to and from a relay.
// docs/protocol.md tells how they are used together.
#pragma once

#include "wire/channel.h"
#include "wire/nonce_tree.h"

namespace tessera::wire {

// The directory. These four are sealed between a client and a relay.

// Asks to have a serving port listed. The relay first sends a Challenge to that port.
struct Enlist {
  static constexpr Type kType = Type::enlist;
  Endpoint port{};  // Only its number counts. The address is always the sender's.
  uint32_t mbit = 0;
  uint64_t answer = 0;  // to the latest Challenge
  // Of the clients that have a relay, so that its daily budget lasts. Absent if none.
  std::optional<uint8_t> turned_away_percent{};

  TESSERA_FIELDS(port, mbit, answer, turned_away_percent)
};
inline constexpr Duration kListingLife = 100s;

struct Challenge {
  static constexpr Type kType = Type::challenge;
  uint64_t answer = 0;  // Modulo 8 it is the stripe that the port owns.

  TESSERA_FIELDS(answer)
};

struct AskNeighbours {
  static constexpr Type kType = Type::ask_neighbours;
  uint64_t nonce = 0;

  TESSERA_FIELDS(nonce)
};

struct NeighbourList {
  static constexpr Type kType = Type::neighbour_list;
  uint64_t nonce = 0;
  // How long this relay's port needs to give one byte to each of its clients. 0 if the listed
  // servers could not do that any sooner.
  uint32_t herd_ns_per_byte = 0;
  List<Endpoint, 4> near;  // in the asker's own AS
  List<Endpoint, 8> far;

  TESSERA_FIELDS(nonce, herd_ns_per_byte, near, far)
};

// Freshness through a chain. These two are sealed, between a client and a relay or a neighbour.

struct AskAttestation {
  static constexpr Type kType = Type::ask_attestation;
  Nonce nonce{};

  TESSERA_FIELDS(nonce)
};

struct Attested {
  static constexpr Type kType = Type::attested;
  Nonce nonce{};
  uint8_t hops = 0;  // Serving clients that passed it on, by their own word.
  Branch branch;     // from `nonce` to the attestation's root
  ByteView attestation;

  TESSERA_FIELDS(nonce, hops, branch, attestation)
};

// Between a client and a serving port. The first two travel unsealed.

struct Greet {
  static constexpr Type kType = Type::greet;
  uint64_t nonce = 0;
  std::array<uint8_t, 22> padding{};

  TESSERA_FIELDS(nonce, padding)
};

// The secret is good for the address that it was sent to, so using it proves that address. It is in
// the clear: whoever can read it is on the path, and can do no worse than a bad neighbour.
struct Greeting {
  static constexpr Type kType = Type::greeting;
  uint64_t nonce = 0;
  Secret secret{};
  uint16_t epoch = 0;
  uint32_t kbit = 0;  // its rate cap

  TESSERA_FIELDS(nonce, secret, epoch, kbit)
};
// A secret lasts at least this long.
inline constexpr Duration kGreetingLife = 120s;

// Asks for a Have of each block that the client lacks, now and for kWatchLife.
struct Watch {
  static constexpr Type kType = Type::watch;
  enum class Interest : uint8_t {
    none,
    blocks,  // once a block is whole
    news,    // Also as soon as it is announced. Any unknown value means the same.
    late,    // a little after it is whole, when others have had their turn
  };
  uint64_t nonce = 0;
  Interest interest = Interest::none;
  ledger::Work work{};         // of the client's tip
  List<uint64_t, 16> settled;  // mark_of() the holdings that it needs no word of

  TESSERA_FIELDS(nonce, interest, work, settled)
};
inline constexpr Duration kWatchLife = 65s;

// It covers all of them, so that no relay can give false holdings the mark of another's true ones.
inline uint64_t mark_of(const Holdings& holdings) {
  DatagramBuffer buffer;
  Writer out(buffer);
  encode(out, holdings);
  return siphash({}, out.written());
}

struct Watching {
  static constexpr Type kType = Type::watching;
  uint64_t nonce = 0;

  TESSERA_FIELDS(nonce)
};

// A relay's signed announcement, and how much of its tip the neighbour can serve.
struct Have {
  static constexpr Type kType = Type::have;
  uint16_t segments = 0;  // Bit I: segment I. With all of them it has the sketch too.
  uint16_t wait_ms = 0;   // how long a request queues at present
  bool unused = false;
  ByteView announcement;

  TESSERA_FIELDS(segments, wait_ms, unused, announcement)
};

// Answers the Have of a whole block whose relay does not hear all others. Nobody else may have that
// block, so such a Have is repeated until then.
struct Noted {
  static constexpr Type kType = Type::noted;
  uint64_t mark = 0;  // mark_of() its holdings

  TESSERA_FIELDS(mark)
};

}  // namespace tessera::wire
