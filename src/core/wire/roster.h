// Who takes part: the chain, the relays and the pools. It comes from a file. If that names signers,
// later editions that they have signed come from the network too (wire/roster_edition.h).
#pragma once

#include <memory>

#include "ledger/header_tree.h"
#include "ledger/params.h"
#include "wire/endpoint.h"
#include "wire/keys.h"

namespace tessera::wire {

// A relay's number. It stays the same when others are added or removed.
using RelayId = uint8_t;
// An announcement names the peers that its relay hears in 64 bits.
inline constexpr size_t kMaxRelays = 64;

// A participant's key, and the one that it will change to. Both are accepted.
struct KeyPair {
  PublicKey current;
  std::optional<PublicKey> next;

  std::vector<PublicKey> all() const {
    return next ? std::vector{current, *next} : std::vector{current};
  }
  bool has(const PublicKey& key) const { return key == current || key == next; }
  bool has(const KeyPair& keys) const {
    return has(keys.current) && (!keys.next || has(*keys.next));
  }
  bool operator==(const KeyPair&) const = default;
};

struct RosterRelay {
  RelayId id = 0;
  KeyPair keys;
  std::vector<Endpoint> addresses;       // for clients
  std::vector<Endpoint> mesh_addresses;  // for other relays

  bool operator==(const RosterRelay&) const = default;
};

struct RosterPool {
  std::string name;
  KeyPair keys;

  bool operator==(const RosterPool&) const = default;
};

// A coin snapshot from which new relays may start, and whose anchor clients trust.
struct RosterSnapshot {
  ledger::Anchor anchor;
  ledger::Hash digest;
};

// Who may sign the next edition of a roster, and how many of them must.
struct Signers {
  std::vector<PublicKey> keys;
  uint32_t quorum = 1;

  bool operator==(const Signers&) const = default;
};

// A member that was removed from a roster file without a signature, and the keys that the edition
// in force gave it at that time.
struct Dismissal {
  std::string member;  // as "relay 3"
  KeyPair keys;
  uint64_t file_edition = 0;  // Edition::id() of the file's last
};

struct Roster {
  ledger::ChainParams chain;
  std::vector<RosterRelay> relays;
  std::vector<RosterPool> pools;
  std::optional<RosterSnapshot> snapshot;
  Signers signers;
  // Every edition that has its signatures, from serial 1 on.
  std::vector<Bytes> editions;
  // The next one, while it has too few. Only a file has that.
  Bytes draft;
  // The pools of some editions, which hold only their hashes. Only a relay has them.
  std::vector<Bytes> pool_lists;
  std::vector<Dismissal> dismissals;

  uint32_t serial() const { return static_cast<uint32_t>(editions.size()); }
  const RosterRelay* find(RelayId id) const {
    for (const RosterRelay& relay : relays) {
      if (relay.id == id) return &relay;
    }
    return nullptr;
  }
};
using RosterPtr = std::shared_ptr<const Roster>;

}  // namespace tessera::wire
