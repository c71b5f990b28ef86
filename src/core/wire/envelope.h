// The outside of every datagram, and the keyed hashes that protect it.
//
// A sealed datagram is an Envelope, a payload, and an 8-byte SipHash-2-4 of both under the
// session's secret. The relay keeps no session: it derives a ticket's secret from the ticket, and
// looks a roster member's up in its keyring. Whoever reads a sealed datagram can only repeat it.
//
// The kernel gate compiles this file too, so it uses no library.
#pragma once

#include <stddef.h>  // NOLINT(modernize-deprecated-headers)
#include <stdint.h>  // NOLINT(modernize-deprecated-headers)

namespace tessera::wire {

inline constexpr uint8_t kVersion = 1;
// IPv6's least MTU of 1,280 bytes, less the IPv6 and UDP headers.
inline constexpr size_t kMaxDatagram = 1232;

enum class Type : uint8_t {
  // Not sealed.
  hello = 0x01,
  join = 0x02,
  cookie = 0x03,
  data = 0x04,
  greet = 0x05,
  greeting = 0x06,
  // Sealed; on a relay's client port the fast path takes these.
  poll = 0x10,
  request = 0x11,
  poll_reply = 0x12,
  welcome = 0x13,
  draining = 0x14,
  // Sealed; on a relay's client port the slow path takes these.
  subscribe = 0x20,
  witness = 0x21,
  get_headers = 0x22,
  headers = 0x23,
  describe = 0x24,
  description = 0x25,
  archive_request = 0x26,
  request_status = 0x27,
  notice = 0x28,
  offer = 0x29,
  offer_status = 0x2a,
  receipt = 0x2b,
  upload = 0x2c,
  tx_want = 0x2e,
  filler = 0x2f,
  enlist = 0x30,
  challenge = 0x31,
  ask_neighbours = 0x32,
  neighbour_list = 0x33,
  ask_attestation = 0x34,
  attested = 0x35,
  get_chain = 0x36,
  chain_anchor = 0x37,
  marked_tx_list = 0x38,
  marked_tx_data = 0x39,
  forecast = 0x3a,
  recipe_notice = 0x3b,
  ask_roster = 0x3c,
  roster_piece = 0x3d,
  ask_blocks = 0x3e,
  ask_checkpoint = 0x60,
  votes = 0x61,
  block_slice = 0x4c,  // only ever from a relay
  rival_notice = 0x67,
  ask_extents = 0x68,
  extent = 0x69,
  ask_survey = 0x6a,
  survey = 0x6b,
  alive = 0x6f,
  ask_next_roster = 0x64,
  branch_page = 0x6c,
  branch_taken = 0x6d,
  ask_voucher = 0x72,
  voucher = 0x73,
  ask_sizes = 0x78,
  sizes = 0x79,
  page_push = 0x6e,
  signed_pages = 0x66,
  hold_lanes = 0x74,
  lanes_held = 0x75,
  stripe_follows = 0x76,
  ask_stripe = 0x77,
  ask_full = 0x7a,
  full = 0x7b,
  ask_catalogue = 0x7c,
  call = 0x7e,
  report = 0x7f,
  validated = 0x3f,
  // A sealed datagram on its way through neighbours. The second never reaches a relay.
  carried = 0x70,
  carried_upload = 0x71,
  // Sealed; between relays only.
  heartbeat = 0x40,
  inquiry = 0x41,
  testimony = 0x42,
  ask_receipt = 0x43,
  snapshot_request = 0x44,
  snapshot_data = 0x45,
  detour = 0x46,
  long_detour = 0x47,
  usage = 0x48,
  ask_vote = 0x58,
  lives = 0x59,
  path_probe = 0x5b,
  path_echo = 0x5c,
  tally = 0x5d,
  tally_answer = 0x5e,
  news = 0x4d,
  ask_record = 0x4e,
  record_piece = 0x4f,
  fronts_news = 0x08,
  calls_news = 0x09,
  ask_miners = 0x0a,
  miners = 0x0b,
  passed_offer = 0x3f,
  // Sealed; between a client and a serving port only.
  watch = 0x50,
  watching = 0x51,
  have = 0x52,
  noted = 0x53,
  word = 0x56,
  descriptions = 0x5f,
  ask_history = 0x49,
  history = 0x4a,
  about = 0x4b,
};
// Set in the type byte of what a relay seals for a client, so that it cannot be reflected.
inline constexpr uint8_t kToClient = 0x80;

// The slow path takes 0x20 to 0x3f, and 0x60 to 0x7f.
inline constexpr uint8_t kSlowPathMask = 0xa0;
constexpr bool is_slow_path_type(uint8_t type) { return (type & kSlowPathMask) == 0x20; }

// What may come without a pass. A pool must submit while it hears nothing. An upload draws no
// reply, is of no use without its token, and comes from a carrier's address on a one-way path.
constexpr bool may_be_blind(Type type, bool pool) {
  return type == Type::upload || (pool && (type == Type::offer || type == Type::alive));
}

// IPv4 addresses are held in their IPv6-mapped form.
struct Endpoint {
  uint8_t address[16];
  uint16_t port;  // host order
};

// The first or second half of an address, as a little-endian number.
constexpr uint64_t address_word(const Endpoint& endpoint, int half) {
  uint64_t word = 0;
  for (int i = 0; i < 8; ++i) word |= uint64_t{endpoint.address[8 * half + i]} << (8 * i);
  return word;
}

// Who sealed a datagram. A ticket says when its holder was first admitted; it is tied to no
// address, so it outlives a NAT's change of port.
struct Credential {
  uint64_t id;
  uint32_t admitted;  // quarter seconds since 2025; 0 for a roster member
  uint16_t epoch;     // names the relay key that issued the ticket; 0 for a roster member
  uint16_t unused;
};

struct Secret {
  uint64_t k0;
  uint64_t k1;
};

// Proof that a session received a reply at its address within the last three ticks: 30 bits of
// keyed hash over address, port, credential and tick, then the tick's low 2 bits. With credential
// id 0 it is the cookie that answers a hello.
using Pass = uint32_t;

struct Envelope {
  uint8_t version;
  uint8_t type;
  uint16_t epoch;
  // From a fast path: for how many ms a request would queue. Between relays: the receiver's latest
  // stamp, shortened, or 0. On a relay's OfferStatus: likewise the offer's nonce.
  Pass pass;
  uint64_t id;
  uint32_t admitted;
  uint32_t counter;  // makes each datagram differ, so that the gate can drop repeats
};

// These head a datagram that neighbours carry: see carried.h.
struct Way {
  uint8_t version;
  Type type;
  uint8_t relay;
  uint8_t carriers;  // that have passed it on
};
struct CarriedHead {
  Way way;
  Endpoint from;  // as the first carrier saw it
  uint16_t unused;
  uint64_t voucher;
};

// The gate knows these two unsealed datagrams by their sizes.
inline constexpr size_t kHelloBytes = 32;
inline constexpr size_t kJoinBytes = 72;
inline constexpr size_t kMacBytes = 8;
inline constexpr size_t kMaxPayload = kMaxDatagram - sizeof(Envelope) - kMacBytes;

// SipHash-2-4, a word at a time.
class SipHash {
 public:
  constexpr explicit SipHash(const Secret& key)
      : v0_(key.k0 ^ 0x736f6d6570736575),
        v1_(key.k1 ^ 0x646f72616e646f6d),
        v2_(key.k0 ^ 0x6c7967656e657261),
        v3_(key.k1 ^ 0x7465646279746573) {}

  constexpr SipHash& add(uint64_t word) {
    v3_ ^= word;
    round();
    round();
    v0_ ^= word;
    return *this;
  }
  // `tail` holds the message's last `size % 8` bytes.
  constexpr uint64_t finish(uint64_t size, uint64_t tail = 0) {
    add(size << 56 | tail);
    v2_ ^= 0xff;
    round();
    round();
    round();
    round();
    return v0_ ^ v1_ ^ v2_ ^ v3_;
  }

 private:
  static constexpr uint64_t rotate(uint64_t word, int bits) {
    return word << bits | word >> (64 - bits);
  }
  constexpr void round() {
    v0_ += v1_;
    v2_ += v3_;
    v1_ = rotate(v1_, 13) ^ v0_;
    v3_ = rotate(v3_, 16) ^ v2_;
    v0_ = rotate(v0_, 32) + v3_;
    v2_ += v1_;
    v1_ = rotate(v1_, 17) ^ v2_;
    v3_ = rotate(v3_, 21) ^ v0_;
    v2_ = rotate(v2_, 32);
  }

  uint64_t v0_, v1_, v2_, v3_;
};

// A ticket's secret under its epoch's master secret. Under a session's secret it is the pad that
// hides the secret of the next ticket.
constexpr Secret derive_secret(const Secret& master, const Credential& ticket) {
  SipHash hash(master);
  hash.add(ticket.id).add(uint64_t{ticket.admitted} << 16 | ticket.epoch);
  SipHash second = hash;
  // Lengths that no datagram has keep these apart from every MAC.
  return {hash.finish(17, 0), second.finish(17, 1)};
}

// A tick is 2^32 ns (4.3 s) of the relay's monotonic clock, so no clock step touches a pass.
constexpr uint64_t tick_at(uint64_t monotonic_ns) { return monotonic_ns >> 32; }

constexpr Pass make_pass(const Secret& key, const Endpoint& from, uint64_t id, uint64_t tick) {
  SipHash hash(key);
  hash.add(address_word(from, 0)).add(address_word(from, 1)).add(id).add(tick << 16 | from.port);
  return static_cast<Pass>(hash.finish(32) << 2 | (tick & 3));
}

constexpr bool pass_is_valid(Pass pass, const Secret& key, const Endpoint& from, uint64_t id,
                             uint64_t tick) {
  const uint64_t age = (tick - pass) & 3;
  return age < 3 && pass == make_pass(key, from, id, tick - age);
}

}  // namespace tessera::wire
