// Loose transactions that may appear in a block, in bounded memory.
//
// When it is full, the sender that holds most of it loses its oldest transaction, so no sender can
// push out the share of another. Nothing here says that a transaction is valid.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <map>

#include "ledger/block.h"
#include "ledger/transaction.h"
#include "wire/ahead.h"

namespace tessera::transfer {

// The first 8 bytes of a wtxid. Two transactions that share them cost a round trip, no more.
inline uint64_t brief_id(const ledger::Hash& wtxid) { return Reader(wtxid.bytes).get<uint64_t>(); }

class Mempool {
 public:
  // About 40 full blocks. Matching a sketch costs 10 ns for each transaction held.
  static constexpr size_t kDefaultBytes = size_t{64} << 20;

  explicit Mempool(size_t max_bytes = kDefaultBytes) : max_bytes_(max_bytes) {}

  // False if that is no news: it is held already, and this mark does not make it public.
  bool add(ledger::TxPtr transaction, uint64_t sender = 0, wire::TxMark mark = {});
  void remove(const ledger::Hash& wtxid);
  void remove_mined(const ledger::Block& block);

  ledger::TxPtr find(uint64_t id) const;
  // The first public mark that it came with, or else the first. Private if it is not held.
  wire::TxMark mark_of(uint64_t id) const;
  bool empty() const { return held_.empty(); }
  bool has_private() const { return private_count_ > 0; }
  size_t size() const { return held_.size(); }
  size_t bytes() const { return bytes_; }

  // Both in the same, arbitrary order. Matching a sketch reads all of the first.
  std::span<const ledger::Hash> wtxids() const { return wtxids_; }
  std::span<const ledger::TxPtr> transactions() const { return transactions_; }

 private:
  struct Share {
    size_t bytes = 0;
    std::list<ledger::Hash> oldest_first;
  };
  struct Held {
    size_t index = 0;  // in the two lists
    uint64_t sender = 0;
    std::list<ledger::Hash>::iterator place;
    wire::TxMark mark;
  };

  size_t max_bytes_;
  size_t bytes_ = 0;
  size_t private_count_ = 0;
  std::vector<ledger::Hash> wtxids_;
  std::vector<ledger::TxPtr> transactions_;
  boost::unordered_flat_map<uint64_t, Held> held_;
  std::map<uint64_t, Share> shares_;
};

}  // namespace tessera::transfer
