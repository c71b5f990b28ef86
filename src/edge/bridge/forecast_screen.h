// Picks from the forecast's pages what the nodes may safely be offered, so that a node
// that is cut off from its other peers still has transactions to mine.
//
// A node bans a peer for one bad signature, and a relay may lie, or take the pools' word. So each
// transaction is first tried on a node of --node-rpc, by `testmempoolaccept`. If the node has no
// such call, the bridge checks it against the node's coins, which it can for P2WPKH alone. Either
// way one that the node has, or has mined, fails too. But another node may lack what one has, so
// whatever has been read from a node, witnesses and all, is offered untried. A parent is offered a
// round before its child.
//
// Everything happens on the executor's thread.
#pragma once

#include <deque>

#include "bridge/node_rpc.h"
#include "bridge/recent_hashes.h"
#include "wire/forecast.h"

namespace tessera::bridge {

class ForecastScreen {
 public:
  static constexpr Duration kPeriod = 250ms;
  // 2,000 transactions or 4 MB a second, which is 15 times a chain's. bcoin hangs up on a peer
  // that owes it 10,000.
  static constexpr size_t kMostInRound = 500;
  static constexpr size_t kMostBytesInRound = 1'000'000;
  // After 1, 4 and 16 s: a node may lack a block or a parent as yet.
  static constexpr int kRetries = 3;

  struct Handlers {
    std::function<bool(const ledger::Hash& wtxid)> is_from_node;
    std::function<bool()> has_taker;
    std::function<void(std::span<const ledger::TxPtr>)> offer;
  };

  ForecastScreen(boost::asio::any_io_executor executor, std::vector<NodeRpc*> nodes,
                 Handlers handlers)
      : executor_(std::move(executor)), nodes_(std::move(nodes)), handlers_(std::move(handlers)) {}

  void on_page(ledger::BlockPtr page);
  // It may have lost its mempool, so the pages are gone through again.
  void on_node_connected();
  uint64_t offered() const { return offered_; }

 private:
  struct Waiting {
    ledger::TxPtr transaction;
    int failures = 0;
    Instant due = kLongAgo;
  };

  void enqueue(const ledger::Block& page);
  std::vector<Waiting> take_due();
  void wait(Waiting waiting);
  boost::asio::awaitable<void> screen(std::vector<Waiting> round);
  boost::asio::awaitable<void> run();

  const boost::asio::any_io_executor executor_;
  const std::vector<NodeRpc*> nodes_;
  const Handlers handlers_;
  // Each of these two has at most a forecast's bytes.
  std::deque<ledger::BlockPtr> pages_;
  size_t page_bytes_ = 0;
  std::deque<Waiting> waiting_;
  size_t waiting_bytes_ = 0;
  RecentHashes seen_;  // wtxids
  bool is_running_ = false;
  uint64_t offered_ = 0;
};

}  // namespace tessera::bridge
