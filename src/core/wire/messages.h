// Every message of the protocol. docs/protocol.md tells how they are used together.
#pragma once

#include "wire/endpoint.h"
#include "wire/statements.h"

namespace tessera::wire {

// Admission. These three travel unsealed, after a version byte and a type byte. An answer is never
// larger than what asked for it.

struct Hello {
  static constexpr Type kType = Type::hello;
  uint64_t nonce = 0;
  std::array<uint8_t, 22> padding{};
  TESSERA_FIELDS(nonce, padding)
};

struct Cookie {
  static constexpr Type kType = Type::cookie;
  uint64_t nonce = 0;
  Pass cookie = 0;
  uint16_t epoch = 0;  // of the key that the relay signs with
  TESSERA_FIELDS(nonce, cookie, epoch)
};

// The epoch and the cookie lie where an envelope has them.
struct Join {
  static constexpr Type kType = Type::join;
  uint16_t epoch = 0;
  Pass cookie = 0;
  Seed one_time_public{};
  std::array<uint8_t, 32> padding{};
  TESSERA_FIELDS(epoch, cookie, one_time_public, padding)
};

// A ticket. It is sealed in the join's session, or in the session of the ticket that it renews.
struct Welcome {
  static constexpr Type kType = Type::welcome;
  Credential ticket{};
  Secret hidden_secret{};  // XOR derive_secret(the sealing session's secret, ticket)
  Pass pass = 0;
  TESSERA_FIELDS(ticket, hidden_secret, pass)
};

// Following.

// Why a client needs the relay that it polls, in case that drains: see drain.h.
enum class Need : uint32_t {
  unsaid,      // Any unknown value means the same.
  only_relay,  // No other serves it.
  blocks,      // Another answers its polls, but is not seen to bring it blocks.
  none,
};

struct Poll {
  static constexpr Type kType = Type::poll;
  uint64_t nonce = 0;
  Need need = Need::unsaid;
  uint32_t edition = 0;       // of the announcement that the client has from this relay
  ledger::Work heard_work{};  // the most that it has heard from this relay
  TESSERA_FIELDS(nonce, need, edition, heard_work)
};

// A slow path refreshes its announcement once a period. When that is past due, it may have stopped.
inline constexpr Duration kRefreshPeriod = 250ms;
inline constexpr Duration kRefreshDue = kRefreshPeriod + 150ms;

struct PollReply {
  static constexpr Type kType = Type::poll_reply;
  enum class State : uint8_t {
    unproven,   // The poll's pass was not valid. Poll again with this one.
    unchanged,  // The poll's edition is current. `rest` is empty, or a Behind.
    changed,    // `rest` is the signed announcement.
    silent,     // It advertises nothing, or less than the poll's work. `rest` is a Silence.
  };
  uint64_t nonce = 0;
  Pass pass = 0;
  State state = State::unproven;
  // The announcement has missed a refresh, or the relay is behind, so it proves nothing fresh.
  bool overdue = false;
  ByteView rest;
  TESSERA_FIELDS(nonce, pass, state, overdue, rest)
};

struct Silence {
  ledger::Work floor{};  // the most that the relay knows it has announced
  ledger::Hash tip{};    // the best block that it holds
  TESSERA_FIELDS(floor, tip)
};

// The relay runs, but cannot keep up with its peers. Nothing else makes the reply overdue, so it
// proves freshness to a client that has the work which the relay has lacked for too long.
struct Behind {
  uint32_t peers_height = 0;
  ledger::Work peers_work{};
  TESSERA_FIELDS(peers_height, peers_work)

  bool operator==(const Behind&) const = default;
};

// Asks for a Notice of each new announcement, for kSubscriptionLife.
struct Subscribe {
  static constexpr Type kType = Type::subscribe;
  ledger::Work heard_work{};
  // What should follow a new tip unasked.
  bool sketch = false;
  uint16_t body_datagrams = 0;  // with a sketch, only transactions that were news to the relay
  uint16_t damaged_pieces = 0;  // repair data to restore about this many
  bool backup = false;          // Another relay should tell this client first.
  TESSERA_FIELDS(heard_work, sketch, body_datagrams, damaged_pieces, backup)
};
inline constexpr Duration kSubscriptionLife = 30s;

struct Notice {
  static constexpr Type kType = Type::notice;
  bool data_follows = false;
  uint32_t tail_bytes = 0;  // If not 0, the data is just this much of the end of the body.
  Padding padding;          // to the size of a data datagram, so that it can lead their train
  ByteView announcement;
  TESSERA_FIELDS(data_follows, tail_bytes, padding, announcement)
};
static_assert(kMaxRelays <= Padding::kFiller, "an announcement starts with its relay's number");
// Sealed, with no padding and no announcement.
inline constexpr size_t kBareNoticeBytes =
    sizeof(Envelope) + sizeof(bool) + sizeof(Notice::tail_bytes) + kMacBytes;

// Shows a relay an announcement of its own that it seems to have forgotten.
struct Witness {
  static constexpr Type kType = Type::witness;
  ByteView announcement;
  TESSERA_FIELDS(announcement)
};

// A place in a relay's held headers, which are ordered by height, all branches together.
struct Cursor {
  uint32_t height = 0;
  uint32_t skip = 0;  // headers of that height to pass over

  auto operator<=>(const Cursor&) const = default;
};

// Answered by a train of Headers.
struct GetHeaders {
  static constexpr Type kType = Type::get_headers;
  // A skip above this passes over all of its height. The excess is the most pages that are wanted.
  static constexpr uint32_t kSkipAll = 1U << 31;
  Cursor from;
  TESSERA_FIELDS(from)

  static GetHeaders of_pages(uint32_t pages, uint32_t height) {
    return {{height - 1, kSkipAll + pages}};
  }
  uint32_t most_pages() const { return from.skip > kSkipAll ? from.skip - kSkipAll : UINT32_MAX; }
};

struct Headers {
  static constexpr Type kType = Type::headers;
  enum class Then : uint8_t { more_follow, ask_again, done };
  Cursor from;
  Cursor next;
  Then then = Then::done;
  List<ledger::Header, 14> headers;
  TESSERA_FIELDS(from, next, then, headers)
};

// Answered by a Description of each block.
struct Describe {
  static constexpr Type kType = Type::describe;
  List<ledger::Hash, 32> blocks;
  TESSERA_FIELDS(blocks)
};

struct Description {
  static constexpr Type kType = Type::description;
  ledger::Hash block{};
  bool held = false;
  uint32_t height = 0;
  BlockInfo info;
  TESSERA_FIELDS(block, held, height, info)
};

// Fetching.

// A recipe is only ever pushed.
enum class Part : uint8_t { body, sketch, body_repair, sketch_repair, recipe, recipe_repair };

struct Range {
  uint32_t begin = 0;
  uint32_t end = 0;

  uint32_t size() const { return end - begin; }
  bool operator==(const Range&) const = default;
};

// Asks for bytes of a block's body or sketch. Sent as Type::request it goes to a relay's cache, and
// as Type::archive_request to its store; pools, peers and serving clients take either.
//
// It stands in its supplier's queue until it is served, for kRequestLife at most. To send it again
// renews it and keeps its place. To send its token with no ranges withdraws it.
struct Request {
  static constexpr Type kType = Type::request;
  static constexpr size_t kMaxRanges = 140;
  ledger::Hash block{};
  uint64_t token = 0;  // the reply echoes it
  Part part = Part::body;
  uint8_t lost = 0;          // 255ths of it that make good what was lost from this supplier
  uint16_t patience_ms = 0;  // refuse rather than queue for longer
  List<Range, kMaxRanges> ranges;
  TESSERA_FIELDS(block, token, part, lost, patience_ms, ranges)

  bool withdraws() const { return ranges.empty(); }
  std::span<const Range> range_span() const { return {ranges.data(), ranges.size()}; }
};
// Less than the pass that proved its address has left.
inline constexpr Duration kRequestLife = 8s;

// What a Request is on its way to a client that has offered the block.
struct UploadRequest {
  static constexpr Type kType = Type::request;
  Request request;
  uint32_t received = 0;  // new bytes of the block so far, so that the client knows who hears it
  TESSERA_FIELDS(request, received)
};

inline uint16_t to_wire_ms(Duration duration) {
  return static_cast<uint16_t>(std::clamp<int64_t>(duration / 1ms, 0, UINT16_MAX));
}

// Sent once for each time that a request comes, if its data does not leave at once.
struct RequestStatus {
  static constexpr Type kType = Type::request_status;
  enum class State : uint8_t {
    queued,    // It will leave in about wait_ms.
    busy,      // It is dropped; the wait would have been wait_ms.
    uncached,  // The block is not in the cache. The store may have it.
    absent,    // The block is not held, or the ranges do not fit it.
  };
  uint64_t token = 0;
  State state = State::absent;
  uint16_t wait_ms = 0;
  TESSERA_FIELDS(token, state, wait_ms)
};

// Heads the chunks of a data datagram. From a relay to a client it travels unsealed as Type::data,
// guarded by its token and the block's hashes. Towards a relay it is sealed as Type::upload.
struct DataHeader {
  Part part = Part::body;
  uint8_t left = 0;      // datagrams still to come in this reply; 255 means that or more
  uint16_t wait_ms = 0;  // how long a request like this one queues at present
  uint64_t token = 0;
  TESSERA_FIELDS(part, left, wait_ms, token)
};
inline constexpr size_t kDataHeaderBytes = 12;
// A chunk is a 32-bit offset, a 16-bit size and the bytes.
inline constexpr size_t kChunkHeaderBytes = 6;
// The most bytes of a part in one datagram. A data datagram then has 1,200 bytes, an upload 1,230.
inline constexpr uint32_t kPieceBytes = 1180;
inline constexpr size_t kDataBytes = 2 + kDataHeaderBytes + kChunkHeaderBytes + kPieceBytes;
static_assert(kBareNoticeBytes + kMaxStatementBytes <= kDataBytes, "a notice is padded up to it");
// Of a full train of data datagrams.
inline constexpr uint32_t kTrainPieces = kMaxTrainBytes / kDataBytes;
// The most that one request may ask for.
inline constexpr uint32_t kMaxRequestBytes = 4 * kTrainPieces * kPieceBytes;

// Submitting.

// Whose block a pool offers. It decides the pool's share of the mining power.
enum class Claim : uint8_t {
  mined,
  unknown,    // It is news from the pool's node, which does not say who mined it.
  passed_on,  // It is nobody's news, or is carried for a neighbour.
};

struct Offer {
  static constexpr Type kType = Type::offer;
  BlockInfo info;
  uint64_t nonce = 0;  // for receipts; 0 asks for none
  bool data_follows = false;
  uint16_t rtt_ms = 0;  // as the client has measured it, which a relay cannot before it must ask
  std::optional<Claim> claim{};  // only from a pool to a relay
  TESSERA_FIELDS(info, nonce, data_follows, rtt_ms, claim)
};

struct OfferStatus {
  static constexpr Type kType = Type::offer_status;
  enum class State : uint8_t {
    fetching,  // The relay is collecting the body.
    received,  // It has the whole block.
    deferred,  // It cannot judge the block yet. Offer it again.
    rejected,  // The block, or this sender's body of it, is invalid.
  };
  ledger::Hash block{};
  State state = State::deferred;
  ByteView reason;  // text
  TESSERA_FIELDS(block, state, reason)
};

struct SignedReceipt {
  static constexpr Type kType = Type::receipt;
  ByteView receipt;
  TESSERA_FIELDS(receipt)
};

// A submitter measures its uplink with these. A relay discards them.
struct Filler {
  static constexpr Type kType = Type::filler;
  ByteView bytes;
  TESSERA_FIELDS(bytes)
};

// Sending transactions ahead. An id here is the first 8 bytes of a wtxid. Lists and data travel
// only inside the messages of ahead.h.

struct TxList {
  static constexpr size_t kMaxIds = 128;
  uint32_t batch = 0;
  List<uint64_t, kMaxIds> ids;
  TESSERA_FIELDS(batch, ids)
};

struct TxWant {
  static constexpr Type kType = Type::tx_want;
  uint32_t batch = 0;
  std::array<uint64_t, TxList::kMaxIds / 64> wanted{};  // a bit for each id; none ends the batch
  TESSERA_FIELDS(batch, wanted)
};

// A slice of a stream of transactions, each preceded by its CompactSize length.
struct TxData {
  uint32_t stream = 0;
  uint32_t offset = 0;
  uint32_t total = 0;
  ByteView bytes;
  TESSERA_FIELDS(stream, offset, total, bytes)
};

// Between relays.

// A relay hears a peer while that peer echoes a recent stamp of the relay's.
struct Heartbeat {
  static constexpr Type kType = Type::heartbeat;
  uint64_t stamp = 0;
  uint64_t echo = 0;     // the receiver's latest stamp
  uint32_t held_us = 0;  // how long ago that arrived
  uint64_t edition = 0;  // of the receiver's latest announcement seen
  Holdings holdings;
  TESSERA_FIELDS(stamp, echo, held_us, edition, holdings)
};

// What an Offer is on the mesh.
struct PeerOffer {
  static constexpr Type kType = Type::offer;
  BlockInfo info;
  uint64_t unused = 0;
  bool data_follows = false;
  TESSERA_FIELDS(info, unused, data_follows)
};

// A restarted relay's question to each peer.
struct Inquiry {
  static constexpr Type kType = Type::inquiry;
  uint64_t nonce = 0;
  TESSERA_FIELDS(nonce)
};

struct Testimony {
  static constexpr Type kType = Type::testimony;
  uint64_t nonce = 0;
  bool advertising = false;
  ledger::Hash tip{};
  ledger::Work work{};
  ByteView announcement;  // the asker's highest that this peer has seen, if any
  TESSERA_FIELDS(nonce, advertising, tip, work, announcement)
};

// A sealed Inquiry or Testimony on its way round a dead link, at its first or last step.
struct Detour {
  static constexpr Type kType = Type::detour;
  RelayId to = 0;
  ByteView datagram;
  TESSERA_FIELDS(to, datagram)
};

// Any step between those.
struct LongDetour {
  static constexpr Type kType = Type::long_detour;
  uint8_t hops = 0;  // the relays that have passed it on
  Detour detour;
  TESSERA_FIELDS(hops, detour)
};

// Asks a peer for a receipt on behalf of a submitter.
struct AskReceipt {
  static constexpr Type kType = Type::ask_receipt;
  ledger::Hash block{};
  uint64_t nonce = 0;
  TESSERA_FIELDS(block, nonce)
};

}  // namespace tessera::wire
