// A roster in the form that is signed and handed on. docs/roster.md has the rules and the layout.
//
// An edition holds the serial, the signers and the relays. Of the pools it holds only a hash, since
// they are most of a roster and no client needs them. Of the snapshot it holds only a hash, and of
// the chain's rules nothing, so no edition can change either. A signature covers the genesis too.
//
// An edition follows a roster if its serial is higher by exactly one and a quorum of that roster's
// signers have signed it. Nothing else counts: not who brought it, nor where it was stored.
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

  // Not signed yet.
  static Edition of(const Roster& roster, uint32_t serial);
  static std::optional<Edition> parse(ByteView bytes);
  Bytes bytes() const;

  void sign(const ledger::ChainParams& chain, const SecretKey& key);
  // How many more of `signers` must sign.
  uint32_t lacks(const ledger::ChainParams& chain, const Signers& signers) const;
  uint32_t serial() const { return Reader(content).get<uint32_t>(); }
  // Whose signatures the next one needs.
  Signers next_signers() const;
  std::vector<RosterRelay> relays() const;
};

bool fits_an_edition(const Roster& roster);
// Whether the roster says what its last edition does: it has one, and was not edited since.
bool is_as_signed(const Roster& roster);

// Moves the roster on to `edition` if that follows it. It then lists no pools.
bool take_edition(Roster& roster, ByteView edition);
// Takes each later edition that follows from a series which begins at serial 1. False if none does.
bool take_editions(Roster& roster, std::span<const Bytes> editions);

// Empty unless the roster's pools are those of its last edition.
Bytes signed_pool_list(const Roster& roster);
// Gives the roster these pools, if they are those of its last edition.
bool take_pool_list(Roster& roster, ByteView list);

}  // namespace tessera::wire
