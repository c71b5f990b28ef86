// Chooses the transactions that a relay expects in the next block. It is given only public ones.
//
// The best `capacity` bytes are expected: by fee rate in steps of 41%, and within a step the latest
// first. One that has been chosen counts as a second later than it came, so a bulk of equal
// transactions fills the forecast once, and does not churn through it. A transaction is given up
// when a block passes it over for later ones that pay no more.
//
// A transaction that only one pool has named competes with that pool's others and with those that
// several have named, and can displace nothing else. What is chosen on one pool's word is that
// pool's debt until it is mined. Each block halves the debts, and at twice the capacity a pool's
// word no longer suffices. So junk costs the others about one forecast's bytes for each block.
//
// Memory: it holds what the mempool does, and kMostNamed ids.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/time.h"
#include "transfer/mempool.h"

namespace tessera::slowpath {

class Candidates {
 public:
  explicit Candidates(const transfer::Mempool& mempool) : mempool_(mempool) {}

  // A pool has called the transaction with this brief id public.
  void on_named(uint64_t id, wire::PoolId pool);
  // It is in the mempool, marked public by this pool.
  void add(ledger::TxPtr transaction, wire::PoolId pool, Instant now);
  // It may be chosen from now on. False if it is no candidate.
  bool on_checked(const ledger::Transaction& transaction, ledger::Amount fee);
  void on_block(const ledger::Block& block);

  // Those that are expected and not chosen yet, as they came. They are chosen now.
  std::vector<ledger::TxPtr> choose();
  // Clients that come now will not get it, unless it is chosen again.
  void release(const ledger::Hash& wtxid);

  bool contains(const ledger::Hash& wtxid) const {
    return candidates_.contains(transfer::brief_id(wtxid));
  }
  // Half as much again as the largest recent block.
  size_t capacity() const;

 private:
  struct Candidate {
    ledger::TxPtr transaction;
    uint64_t serial = 0;
    Instant came;
    wire::PoolId pool = 0;
    std::optional<int> fee_step;  // once checked
    bool seconded = false;
    bool chosen = false;
    bool ever_chosen = false;
    bool owed = false;  // It is part of its pool's debt.

    size_t bytes() const { return transaction->bytes().size(); }
  };
  struct Naming {
    wire::PoolId first = 0;
    bool seconded = false;
  };
  static constexpr size_t kMostNamed = 100'000;

  void forget_evicted();

  const transfer::Mempool& mempool_;
  boost::unordered_flat_map<uint64_t, Candidate> candidates_;
  boost::unordered_flat_map<uint64_t, Naming> named_;  // and not here yet
  boost::unordered_flat_map<wire::PoolId, size_t> debts_;
  uint64_t next_serial_ = 0;
  size_t largest_block_ = 0;
};

}  // namespace tessera::slowpath
