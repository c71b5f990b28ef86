// What a slow path and a front say to each other, over an ordered stream.
//
// 1. A front believes its slow path. The slow path believes a front only about the front itself and
//    about where a datagram came from. It opens each datagram again, and gives out no key that
//    signs, agrees a session, or opens the mesh.
// 2. The front speaks first, with its Vitals, and is then sent all that it needs to serve. So a new
//    stream needs nothing from an earlier one.
// 3. Every Instant is on the front's clock. The slow path counts from the stamp of the last Vitals,
//    as if that had taken no time, so a delay in either direction only makes its word look older.
//
// Both ends are of one kVersion, so these layouts may change with it.
#pragma once

#include "fastpath/cache.h"
#include "fastpath/holdouts.h"
#include "fastpath/key_table.h"
#include "gate/queue.h"
#include "wire/signed_pages.h"
#include "wire/usage.h"

namespace tessera::feed {

inline constexpr uint32_t kVersion = 4;

// A front sends its Vitals this often, but only once the last have been answered.
inline constexpr Duration kVitalsPeriod = 100ms;
// Longer than a stall under load. With a poll period and its repeat, a client has left a front
// 2.3 s after its feed was cut, and before its last proof of 3.4 s runs out.
inline constexpr Duration kLeaseLife = 1s;

// The gate's queues that a front reads, the most deserving first.
inline constexpr std::array kQueues{gate::Queue::slow_pools, gate::Queue::slow_nodes,
                                    gate::Queue::slow_crowd, gate::Queue::joins};
enum class Rank : uint8_t { pools, nodes, crowd, joins };
// So many datagrams of each may be on their way. The rest wait in the kernel's queues, so a crowd
// puts 2 ms of work ahead of a pool at most.
inline constexpr std::array<uint32_t, kQueues.size()> kWindows{4096, 256, 128, 8192};

// A front keeps the last so many Blocks. The messages below name one by its description.
inline constexpr size_t kBlocksAtHand = 8;

// A front says what it has received whenever so much more has come.
inline constexpr size_t kPieceBytes = 16 << 10;

enum class Kind : uint8_t {
  vitals,
  received,
  datagram,
  ask_join,
  usage,
  moved,
  lease,
  keys,
  taken,
  send,
  agreed,
  block,
  publish,
  bulletin,
  push,
  tell,
  outlook,
  piece,
  old_block,
  page,
};

// From a front.

struct Vitals {
  static constexpr Kind kKind = Kind::vitals;
  Instant stamp;
  uint32_t nodes = 0;  // subscribers
  uint32_t pools = 0;
  uint32_t carried_nodes = 0;
  uint32_t carried_pools = 0;
  uint32_t followers = 0;
  uint32_t seniors = 0;
  uint32_t port_mbit = 0;
  uint64_t sent_bytes = 0;
  uint64_t polls = 0;
  uint64_t joins = 0;
  uint64_t recipes = 0;
  bool pushing = false;
  bool strained = false;
  bool crowded = false;
  bool draining = false;
  bool drained = false;
  fastpath::Holdouts::Tally left;
  TESSERA_FIELDS(stamp, nodes, pools, carried_nodes, carried_pools, followers, seniors, port_mbit,
                 sent_bytes, polls, joins, recipes, pushing, strained, crowded, draining, drained,
                 left)
};

// So many more bytes of the feed have come, be they only a part of a message.
struct Received {
  static constexpr Kind kKind = Kind::received;
  uint32_t bytes = 0;
  TESSERA_FIELDS(bytes)
};

// A client's genuine datagram. Of a poll, only the riders count.
struct Datagram {
  static constexpr Kind kKind = Kind::datagram;
  Rank rank = Rank::crowd;
  wire::Path path;
  Instant arrived;
  Instant proven_until = kLongAgo;  // when its pass ends
  ByteView bytes;
  TESSERA_FIELDS(rank, path, arrived, proven_until, bytes)
};

// Its cookie is valid.
struct AskJoin {
  static constexpr Kind kKind = Kind::ask_join;
  wire::Path path;
  wire::Join join;
  TESSERA_FIELDS(path, join)
};

// From a front, and passed on to the others.

// It also goes to the peers, and comes from them.
struct Usage {
  static constexpr Kind kKind = Kind::usage;
  wire::Usage usage;
  TESSERA_FIELDS(usage)
};

// This client has newly subscribed, so no other front is to push to it.
struct Moved {
  static constexpr Kind kKind = Kind::moved;
  wire::Credential client{};
  wire::Endpoint address{};
  TESSERA_FIELDS(client, address)
};

// From the slow path.

// Answers Vitals.
struct Lease {
  static constexpr Kind kKind = Kind::lease;
  Instant until = kLongAgo;
  uint32_t peers_heard = 0;
  bool other_fronts = false;  // Another one serves.
  bool relay_drains = false;
  TESSERA_FIELDS(until, peers_heard, other_fronts, relay_drains)
};

// For a front on another machine: fastpath::Keyring::client_keys().
struct Keys {
  static constexpr Kind kKind = Kind::keys;
  ByteView table;
  TESSERA_FIELDS(table)
};

// Opens a window again.
struct Taken {
  static constexpr Kind kKind = Kind::taken;
  Rank rank = Rank::crowd;
  uint32_t datagrams = 0;
  TESSERA_FIELDS(rank, datagrams)
};

struct Send {
  static constexpr Kind kKind = Kind::send;
  wire::Path path;
  uint32_t stride = 0;
  ByteView train;
  TESSERA_FIELDS(path, stride, train)
};

// Answers each AskJoin.
struct Agreed {
  static constexpr Kind kKind = Kind::agreed;
  AskJoin asked;
  wire::Session session;  // With id 0, the join is refused.
  uint32_t admitted = 0;  // by the slow path's admission clock
  TESSERA_FIELDS(asked, session, admitted)
};

// It may still be in validation, and by itself lets the front serve nothing.
struct Block {
  static constexpr Kind kKind = Kind::block;
  wire::BlockInfo info;
  ByteView bytes;
  ByteView index;  // ledger::Block's. It adds a fifth, and spares the front all hashing.
  TESSERA_FIELDS(info, bytes, index)
};

// The block is valid.
struct Publish {
  static constexpr Kind kKind = Kind::publish;
  wire::BlockInfo block;
  bool is_tip = false;
  TESSERA_FIELDS(block, is_tip)
};

// What polls are told.
struct Bulletin {
  static constexpr Kind kKind = Kind::bulletin;
  Instant signed_at;
  uint64_t edition = 0;
  wire::Silence silence;
  wire::List<wire::Behind, 1> behind;
  ByteView announcement;  // Empty: the relay is silent.
  TESSERA_FIELDS(signed_at, edition, silence, behind, announcement)
};

// A block for the lanes.
struct Push {
  static constexpr Kind kKind = Kind::push;
  ByteView manifest;
  ByteView head;
  TESSERA_FIELDS(manifest, head)
};

// Subscribers are to be told of an announcement. The rest is the Arrival of its news, if any.
struct Tell {
  static constexpr Kind kKind = Kind::tell;
  ByteView announcement;
  ledger::Work work{};
  wire::List<wire::BlockInfo, 1> block;
  wire::List<ledger::Height, 1> rival_at;
  ByteView novel;  // ranges
  ByteView is_public;
  Push parcel;
  TESSERA_FIELDS(announcement, work, block, rival_at, novel, is_public, parcel)
};

// Which pages the forecast has.
struct Outlook {
  static constexpr Kind kKind = Kind::outlook;
  wire::PageRange current;
  uint32_t oldest = 0;
  uint32_t waiting_bytes = 0;
  TESSERA_FIELDS(current, oldest, waiting_bytes)

  bool operator==(const Outlook&) const = default;
};

// The next bytes of a second stream, of the messages below, which can wait.
struct Piece {
  static constexpr Kind kKind = Kind::piece;
  ByteView bytes;
  TESSERA_FIELDS(bytes)
};

// A valid block other than the tip, for the cache alone.
struct OldBlock {
  static constexpr Kind kKind = Kind::old_block;
  Block block;
  TESSERA_FIELDS(block)
};

// It counts from the next Outlook on.
struct Page {
  static constexpr Kind kKind = Kind::page;
  uint32_t number = 0;
  wire::PageSeal seal;
  ByteView bytes;
  ByteView index;
  TESSERA_FIELDS(number, seal, bytes, index)
};

}  // namespace tessera::feed
