// Keeps reading the best of each node's mempool, for instant templates.
//
// A round lists the mempool between two questions for the tip, ranks what is new by
// `getmempoolentry`, and fetches what is among the best kBlocks' worth, with its ancestors. Only
// the list belongs to a tip. A transaction's bytes and fee are true on any chain, and are kept
// while it is listed.
//
// A fee that is too high makes a block invalid. Bitcoin Core states the true one as `fees.base`.
// bcoin's `fee` includes what its operator has added, so there the fee is worked out from the
// coins. That also shows that they exist and are old enough, which bcoin's mempool does not ensure
// after a reorganisation. So it is done again after each.
//
// It has a thread and connections of its own, so a large mempool delays no block.
#pragma once

#include <boost/asio/io_context.hpp>
#include <thread>

#include "base/time.h"
#include "bridge/candidates.h"
#include "rpc/url.h"

namespace tessera::bridge {

class MempoolReader {
 public:
  // What comes in the last period before a block is missed: at a low demand, 2% of the next fees.
  static constexpr Duration kPeriod = 100ms;
  // The pause is at least this for each transaction listed, which is about ten times what it costs.
  static constexpr Duration kRestPerTransaction = 10us;
  // The new block takes one, and the next may come before the next round.
  static constexpr uint64_t kBlocks = 3;

  // It is called on the reader's thread, whenever a node's tip or mempool has changed.
  using Handler = std::function<void(size_t node, std::shared_ptr<const Candidates>,
                                     std::vector<ledger::TxPtr> fetched)>;

  MempoolReader(const std::vector<rpc::NodeAccess>& nodes, const ledger::ChainParams& chain,
                const Handler& on_read);
  ~MempoolReader();

 private:
  boost::asio::io_context io_;
  std::thread thread_;
};

}  // namespace tessera::bridge
