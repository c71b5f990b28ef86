// Chooses the transactions that a relay expects in the next block. It is given only public ones,
// and chooses none that has not been both checked and seconded.
//
// The best `capacity` bytes are expected: by fee rate, and among equals the latest first. One that
// has been chosen counts as a second later than it came, so a bulk of equal transactions fills the
// forecast once, and does not churn through it. A transaction is given up when a block passes it
// over for later ones that pay no more.
//
// The bytes stay in the mempool, and what has left that is not chosen. A choice costs steps for the
// expected transactions only, and a block one pass over all.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/time.h"
#include "transfer/mempool.h"

namespace tessera::slowpath {

class Candidates {
 public:
  // `by_weight`: the chain limits a block's weight, so that is what miners sell.
  explicit Candidates(const transfer::Mempool& mempool, bool by_weight = false)
      : mempool_(mempool), by_weight_(by_weight) {}

  // It is in the mempool, marked public.
  void add(const ledger::Transaction& transaction, Instant now);
  // Each returns the transaction's size if it may be chosen from now on, and otherwise 0.
  size_t on_checked(const ledger::Transaction& transaction, ledger::Amount fee);
  size_t on_seconded(uint64_t id);
  void on_block(const ledger::Block& block);

  // Those that are expected and not chosen yet, in the order in which a miner would take them. They
  // are chosen now.
  std::vector<ledger::TxPtr> choose();
  // Clients that come now will not get it, unless it is chosen again.
  void release(const ledger::Hash& wtxid);

  bool contains(const ledger::Hash& wtxid) const {
    return candidates_.contains(transfer::brief_id(wtxid));
  }
  // Half as much again as the largest recent block.
  size_t capacity() const;

 private:
  using Rank = std::tuple<int64_t, Instant, uint64_t>;
  struct Candidate {
    ledger::Hash wtxid;
    size_t bytes = 0;
    uint64_t serial = 0;
    Instant came;
    std::optional<int64_t> rate;  // once checked
    bool seconded = false;
    bool chosen = false;
    bool ever_chosen = false;

    Rank rank() const;
  };

  size_t rank_if_ready(uint64_t id, const Candidate& candidate);
  template <class Predicate>
  void remove_if(Predicate predicate);

  const transfer::Mempool& mempool_;
  bool by_weight_;
  boost::unordered_flat_map<uint64_t, Candidate> candidates_;
  std::map<Rank, uint64_t, std::greater<>> ranked_;  // the ids of those that may be chosen
  uint64_t next_serial_ = 0;
  size_t largest_block_ = 0;
};

}  // namespace tessera::slowpath
