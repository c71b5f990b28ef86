// The part of Bitcoin's peer protocol that a bridge speaks: framing, and the messages' payloads.
// Parsers take untrusted bytes, and return nothing for a malformed or oversized message.
#pragma once

#include "base/time.h"
#include "ledger/block.h"

namespace tessera::bridge {

inline constexpr std::string_view kAgent = "/tessera-bridge/";

// The four bytes that start each message and name the network.
using Magic = std::array<uint8_t, 4>;
inline constexpr Magic kRegtestMagic{0xfa, 0xbf, 0xb5, 0xda};

// The protocol's own limits.
inline constexpr size_t kMaxInventory = 50'000;
inline constexpr size_t kMaxHeaders = 2'000;
inline constexpr size_t kMaxLocator = 101;
inline constexpr size_t kMaxBlocksListed = 500;  // in the answer to getblocks
inline constexpr size_t kMaxMessageBytes = 4'000'000;

struct Frame {
  Magic magic{};
  std::array<char, 12> name{};
  uint32_t size = 0;
  std::array<uint8_t, 4> checksum{};

  static Frame of(const Magic& magic, std::string_view command, ByteView payload);
  std::string_view command() const { return {name.data(), strnlen(name.data(), name.size())}; }
  bool matches(ByteView payload) const;
};
static_assert(Plain<Frame> && sizeof(Frame) == 24);

struct Version {
  static constexpr uint64_t kServesBlocks = 1;  // All of them.
  static constexpr uint64_t kAnswersMempool = 4;
  static constexpr uint64_t kServesWitnesses = 8;
  // BIP 159: at least the newest kRecentBlocks.
  static constexpr uint64_t kServesRecentBlocks = 1024;
  static constexpr ledger::Height kRecentBlocks = 288;

  // The protocol's versions that brought each message. An older node may hang up on it.
  static constexpr uint32_t kWithSendHeaders = 70012;
  static constexpr uint32_t kWithCompactBlocks = 70014;
  // The last that announces transactions by txid alone.
  static constexpr uint32_t kOwn = 70015;

  uint64_t services = 0;
  uint64_t nonce = 0;
  std::string agent;
  ledger::Height height = 0;
  uint32_t protocol = kOwn;
  bool wants_transactions = true;

  bool has_witnesses() const { return (services & kServesWitnesses) != 0; }
};
Bytes encode(const Version& version, WallTime now);
std::optional<Version> parse_version(ByteView payload);

struct Item {
  static constexpr uint32_t kTransaction = 1;
  static constexpr uint32_t kBlock = 2;
  static constexpr uint32_t kCompactBlock = 4;  // Only in getdata.
  static constexpr uint32_t kWithWitnesses = 1U << 30;

  uint32_t type = 0;
  ledger::Hash hash;

  uint32_t kind() const { return type & ~kWithWitnesses; }
  friend bool operator==(const Item&, const Item&) = default;
};
// inv, getdata and notfound.
Bytes encode(const std::vector<Item>& items);
std::optional<std::vector<Item>> parse_items(ByteView payload);

// getheaders and getblocks.
struct Locator {
  std::vector<ledger::Hash> hashes;  // The sender's chain, newest first.
  ledger::Hash stop;                 // All zero: as many as fit.
};
Bytes encode(const Locator& locator);
std::optional<Locator> parse_locator(ByteView payload);

Bytes encode(const std::vector<ledger::Header>& headers);
std::optional<std::vector<ledger::Header>> parse_headers(ByteView payload);

// The block as a node that knows no witnesses expects it.
Bytes without_witnesses(const ledger::Block& block);

}  // namespace tessera::bridge
