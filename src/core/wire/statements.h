// What relays sign: announcements, receipts and attestations. Anyone with the roster can check
// them, so they may be passed on.
#pragma once

#include "base/time.h"
#include "ledger/header.h"
#include "ledger/work.h"
#include "wire/codec.h"
#include "wire/roster.h"

namespace tessera::wire {

inline constexpr size_t kSegments = 16;

// What a receiver must know to fetch a block. It follows from the block's bytes, so every honest
// holder says the same; apart from the header it is a claim until the body is checked.
struct BlockInfo {
  ledger::Header header{};
  uint32_t body_bytes = 0;    // the whole serialised block
  uint32_t sketch_bytes = 0;  // 0: the block has no sketch
  // Truncated SHA-256 of each sixteenth of the body. They only locate damage: the header decides.
  std::array<uint64_t, kSegments> digests{};

  bool operator==(const BlockInfo& other) const {
    return std::memcmp(this, &other, sizeof other) == 0;
  }
};
static_assert(Plain<BlockInfo>);

// Blocks this far below the tip still start forks, and side blocks this recent are delivered.
inline constexpr uint32_t kForkWindow = 100;

// The validated blocks that a relay holds.
struct Holdings {
  BlockInfo tip;
  uint32_t height = 0;
  ledger::Work work{};
  uint64_t inventory = 0;       // sum of every held block's hash, for relays to compare
  uint16_t side_count = 0;      // ends of side branches in the fork window
  List<ledger::Hash, 8> sides;  // the newest of them
  TESSERA_FIELDS(tip, height, work, inventory, side_count, sides)

  // Of `sides`, in any order. 0 if there are none.
  uint64_t sides_digest() const;
};

struct Announcement {
  static constexpr uint8_t kKind = 1;
  RelayId relay = 0;
  uint64_t seq = 0;  // grows with every signature, across restarts
  // Since when it has announced its tip, or seen a peer with it: the low bits of its wall clock.
  uint32_t tip_since_ms = 0;
  uint32_t edition = 0;  // odd, and drawn anew whenever anything but seq and time changes
  int64_t time_ms = 0;   // the relay's wall clock
  uint64_t heard = 0;    // bit I: it hears relay I; its own bit is set
  uint8_t roster_size = 0;
  uint32_t port_mbit = 0;  // clients spread themselves in proportion
  bool crowded = false;    // It has far more clients than planned, or a strained port.
  Holdings holdings;
  TESSERA_FIELDS(relay, seq, tip_since_ms, edition, time_ms, heard, roster_size, port_mbit, crowded,
                 holdings)

  Duration tip_age() const { return (static_cast<uint32_t>(time_ms) - tip_since_ms) * 1ms; }
  bool hears_half() const { return 2 * std::popcount(heard) >= roster_size; }
  bool hears_all() const { return std::popcount(heard) >= roster_size; }
};

// "I hold this block, validated and on disk", said after `nonce` was chosen.
struct Receipt {
  static constexpr uint8_t kKind = 2;
  RelayId relay = 0;
  ledger::Hash block{};
  uint64_t nonce = 0;
  TESSERA_FIELDS(relay, block, nonce)
};

// "These were my tip and side blocks after `root` was chosen, and I am not behind, or my peers
// have no more than `peers_work`."
struct Attestation {
  static constexpr uint8_t kKind = 3;
  static constexpr uint8_t kHearsAll = 0x80;

  RelayId relay = 0;
  int64_t time_ms = 0;  // the relay's wall clock
  // 0 unless it hears half of the roster. Otherwise sides_mark(), plus kHearsAll if it does that.
  uint8_t mark = 0;
  std::array<uint8_t, 16> root{};  // of a NonceTree
  ledger::Header tip{};
  ledger::Work work{};
  std::optional<ledger::Work> peers_work{};  // only while the relay is behind its peers

  TESSERA_FIELDS(relay, time_ms, mark, root, tip, work, peers_work)

  bool hears_half() const { return mark > 0; }
  bool hears_all() const { return mark >= kHearsAll; }
  bool may_have_sides(uint64_t digest) const { return mark % kHearsAll == sides_mark(digest); }
  // From 1 to 127, for holdings with this sides_digest(). Two digests share it for one root in 126,
  // and none shares that of no side blocks.
  uint8_t sides_mark(uint64_t digest) const;
};

inline constexpr size_t kMaxStatementBytes = 768;

// The statement, then a signature over the protocol version, its kind, the chain and itself.
template <class Statement>
Bytes sign(const Statement& statement, const ledger::ChainParams& chain, const SecretKey& key);

// Reads a signed statement without checking it.
template <class Statement>
std::optional<Statement> peek(ByteView signed_statement);

template <class Statement>
bool signed_by(ByteView signed_statement, const ledger::ChainParams& chain, const PublicKey& key);

// The statement, if the relay that it names signed it with one of its roster keys.
template <class Statement>
std::optional<Statement> verify(ByteView signed_statement, const Roster& roster);

}  // namespace tessera::wire
