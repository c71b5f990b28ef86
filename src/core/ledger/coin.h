// Unspent outputs. Only P2WPKH outputs can ever be spent, so no others are kept.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "ledger/transaction.h"

namespace tessera::ledger {

// Where a block stands in its branch, as far as transactions can tell.
struct BlockContext {
  Height height = 0;
  uint32_t median_time = 0;  // Of the blocks before it.
};

struct Coin {
  OutPoint at;
  KeyHash owner{};
  Amount value = 0;
  uint32_t height : 31 = 0;
  uint32_t is_reward : 1 = 0;
  uint32_t median_time = 0;
};
static_assert(Plain<Coin> && sizeof(Coin) == 72);

// Hashes and compares coins by their outpoint.
struct ByOutPoint {
  using is_transparent = void;
  using is_avalanching = void;
  size_t operator()(const OutPoint& at) const { return table_hash(at.txid, at.index); }
  size_t operator()(const Coin& coin) const { return (*this)(coin.at); }
  bool operator()(const OutPoint& at, const Coin& coin) const { return at == coin.at; }
  bool operator()(const Coin& a, const Coin& b) const { return a.at == b.at; }
};
// A block's tables are filled at once and at random. To fetch their memory in order first saves a
// quarter of the time.
template <class T>
struct TableAllocator : std::allocator<T> {
  static constexpr size_t kMostFetchedBytes = size_t{4} << 20;
  static constexpr size_t kLineBytes = 64;

  TableAllocator() = default;
  template <class Other>
  TableAllocator(const TableAllocator<Other>& /*other*/) {}  // NOLINT(*-explicit-*)

  T* allocate(size_t count) {
    T* table = std::allocator<T>::allocate(count);
    for (size_t at = 0; at < std::min(count * sizeof(T), kMostFetchedBytes); at += kLineBytes)
      reinterpret_cast<volatile uint8_t*>(table)[at] = 0;
    return table;
  }
};
using CoinSet = boost::unordered_flat_set<Coin, ByOutPoint, ByOutPoint, TableAllocator<Coin>>;
using OutPointSet =
    boost::unordered_flat_set<OutPoint, ByOutPoint, std::equal_to<>, TableAllocator<OutPoint>>;

Bytes p2wpkh_script(const KeyHash& owner);
// Appends the transaction's spendable outputs.
void append_coins(std::vector<Coin>& coins, const TxFields& tx, const Hash& txid,
                  BlockContext context);

class Block;

// What the block's inputs name, apart from the outputs of its own transactions.
OutPointSet earlier_inputs(const Block& block);

// What one block does to the coin set. A coin made and spent inside it is in both lists.
struct CoinChange {
  std::vector<Coin> created;
  std::vector<Coin> spent;  // One for each input after the coinbase's, in order.

  // The part of the change that cannot be read from the block: 36 bytes an input.
  Bytes undo_record() const;
  // Spent coins that the record lacks have only their outpoints.
  static CoinChange restore(const Block& block, BlockContext context, ByteView undo);
};

}  // namespace tessera::ledger
