// The messages that carry transactions ahead of their block, from a pool and between relays. They
// travel encrypted.
#pragma once

#include "wire/encrypted.h"

namespace tessera::wire {

// Names a pool between relays, whose rosters may list the pools in different orders.
using PoolId = uint32_t;
inline constexpr PoolId kUnknownPool = 0;
inline constexpr PoolId kSeveralPools = 2;  // A pool's own id is odd.
inline PoolId pool_id(std::string_view name) {
  return static_cast<PoolId>(siphash({}, bytes_of_text(name))) | 1;
}

// Where a transaction came from, and who may be shown it before it is mined.
struct TxMark {
  PoolId pool = kUnknownPool;  // The relay that the pool talks to fills this in.
  bool is_public = false;      // The pool's node has announced it, as it does to any peer.
  TESSERA_FIELDS(pool, is_public)

  bool operator==(const TxMark&) const = default;
};

struct MarkedTxList {
  static constexpr Type kType = Type::marked_tx_list;
  std::array<uint64_t, TxList::kMaxIds / 64> is_public{};  // a bit for each id
  TxList list;
  TESSERA_FIELDS(is_public, list)
};

struct MarkedTxData {
  static constexpr Type kType = Type::marked_tx_data;
  // The most of a stream that one holds.
  static constexpr size_t kSliceBytes = kMaxPlaintext - sizeof(PoolId) - 1 - 3 * sizeof(uint32_t);
  TxMark mark;  // of all the stream's transactions
  TxData data;
  TESSERA_FIELDS(mark, data)
};

// Between relays: which pools have called these transactions public. It travels as the bytes of a
// MarkedTxData whose stream has no length, and is not acknowledged.
struct Namings {
  struct Sole {
    uint64_t id = 0;
    PoolId pool = kUnknownPool;
    TESSERA_FIELDS(id, pool)
  };
  // Of both lists together, beside their counts.
  static constexpr size_t kMostBytes = MarkedTxData::kSliceBytes - 4;
  static constexpr size_t kSoleBytes = sizeof(uint64_t) + sizeof(PoolId);
  List<uint64_t, kMostBytes / sizeof(uint64_t)> by_several;
  List<Sole, kMostBytes / kSoleBytes> by_one;
  TESSERA_FIELDS(by_several, by_one)

  bool full() const {
    return by_several.size() * sizeof(uint64_t) + (by_one.size() + 1) * kSoleBytes > kMostBytes;
  }
};

}  // namespace tessera::wire
