// A roster in the form that is signed and handed on. docs/protocol.md has the layout.
//
// An edition holds the serial, a link, the signers and the relays. Of the pools it holds only a
// hash, since they are most of a roster and no client needs them. Of the chain's rules and the
// snapshot it holds nothing, so no edition can change either. A signature covers the genesis too.
//
// An edition follows another if:
// - its serial is higher by exactly one, so that a thief cannot use the serials up;
// - its link is that one's hash. The first edition's link is random, so no two networks have an
//   edition in common, and neither has a network with its own past once it has started again;
// - a quorum of that one's signers has signed it, and a quorum of its own, so that the signers
//   never become keys that nobody holds.
//
// Editions of release 0.2.0 have no link, and need only the first quorum. They count only where
// they are read from this host's disk, or at a relay if half of its peers give them, and never
// after an edition that has a link.
#pragma once

#include <map>

#include "wire/roster.h"

namespace tessera::wire {

inline constexpr size_t kMaxSigners = 32;
// 64 relays with two keys and 16 addresses each take 23 KB.
inline constexpr size_t kMaxEditionBytes = 32 << 10;
inline constexpr size_t kMaxPoolListBytes = 4 << 20;

struct Edition {
  Bytes content;
  std::map<PublicKey, Signature> signatures;

  // The roster as it stands, as the edition after its last. Not signed yet.
  static Edition next_of(const Roster& roster);
  // The roster must have one.
  static Edition last_of(const Roster& roster);
  static std::optional<Edition> parse(ByteView bytes);
  Bytes bytes() const;

  uint32_t serial() const { return Reader(content).get<uint32_t>(); }
  // Tells editions of one serial apart.
  uint64_t id() const;
  bool has_link() const;
  Signers signers() const;
  std::vector<RosterRelay> relays() const;
  // Whether it has the roster's signers, relays and pools.
  bool describes(const Roster& roster) const;
  // Whether its serial and its link put it next in the roster's history, whoever has signed it.
  bool continues(const Roster& roster) const;

  void sign(const ledger::ChainParams& chain, const SecretKey& key);
  // How many more of `signers` must sign.
  uint32_t lacks(const ledger::ChainParams& chain, const Signers& signers) const;
  // Those who still lack their quorum, if it is to be next in the roster's history.
  std::vector<Signers> awaits(const Roster& roster) const;
};

bool fits_an_edition(const Roster& roster);
// Whether the roster says what its last edition does: it has one, and was not edited since.
bool is_as_signed(const Roster& roster);

Bytes encode_pools(const std::vector<RosterPool>& pools);
std::optional<std::vector<RosterPool>> decode_pools(ByteView list);
// Whether these are the pools of the roster's last edition.
bool is_signed_pool_list(const Roster& roster, ByteView list);
// Those pools, from the roster's own or its pool lists. Empty if it has them in neither.
Bytes signed_pool_list(const Roster& roster);

}  // namespace tessera::wire
