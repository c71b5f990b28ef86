// The one rule for what makes a transaction public: a node says, in so many words, that it tells
// strangers of it. Whatever a node does not report counts against. So only Bitcoin Core can give
// the proof: bcoin lists no fee filter, and neither it nor btcd says how a peer was chosen.
//
// - A stranger is a peer that the node has drawn from the network's addresses by itself. One that
//   has called, or that the operator has named, may be the pool's own. So may a drawn one, by
//   chance, so it takes more strangers than the pool has nodes.
// - It is told of a transaction if it takes transactions, has loaded no Bloom filter, had been
//   there for a while when that came, and has a fee filter that the transaction's own fee reaches.
// - What the node's own user has given it needs more: a peer must have fetched it. In a hijack a
//   node lists its peers for 20 minutes after they have gone.
// - The proof is of one witness. Another node may have the same payment with one that is private.
//
// It does no I/O. The node's answers may have any form.
#pragma once

#include <nlohmann/json.hpp>

#include "ledger/transaction.h"

namespace tessera::bridge {

class Strangers {
 public:
  // `peers` is the answer to `getpeerinfo`. The bridge knows of `pools_nodes` nodes.
  Strangers(const nlohmann::json& peers, size_t pools_nodes);

  bool are_enough() const { return all_.size() >= needed_; }
  // `entry` is the same node's answer to `getmempoolentry`.
  bool make_public(const ledger::Transaction& transaction, const nlohmann::json& entry) const;

 private:
  struct Stranger {
    int64_t fee_rate;  // for 1,000 virtual bytes
    uint64_t since_s;  // by the node's clock
  };

  size_t needed_;
  std::vector<Stranger> all_;
};

}  // namespace tessera::bridge
