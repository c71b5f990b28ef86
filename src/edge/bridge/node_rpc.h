// The JSON-RPC interface of the node behind a bridge.
//
// A node asks one peer at a time for a block, so by the peer protocol a slow peer that announced it
// first can keep it waiting for minutes. `submitblock` has no such turn. Everything happens on the
// executor's thread.
#pragma once

#include <boost/circular_buffer.hpp>
#include <filesystem>
#include <map>
#include <set>

#include "ledger/block.h"
#include "ledger/header_tree.h"
#include "monitor/dial.h"
#include "rpc/url.h"

namespace tessera::bridge {

class NodeRpc {
 public:
  // The largest answer is a block with every transaction decoded, ten times the block's size.
  static constexpr size_t kMostAnswerBytes = size_t{64} << 20;
  // Blocks that wait for the node. Beyond either, the lowest is left to the peer protocol.
  static constexpr size_t kMostWaitingBytes = size_t{64} << 20;
  static constexpr size_t kMostWaitingBlocks = 4096;
  static constexpr Duration kSubmitTime = 60s;

  // Throws InputError if the credentials' file is there and cannot be used.
  NodeRpc(boost::asio::any_io_executor executor, rpc::Url url, std::filesystem::path credentials);

  // Blocks that the relays have validated. Each goes to the node once, parents first, when the tip
  // has as much work. While the node does not answer, it is tried again every second.
  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry);
  void on_tip(const ledger::Entry& entry);
  // A pool's block, at once. Those that build on it wait for the answer. If the node does not take
  // it, as when its parent is still waiting, it goes again in its turn.
  boost::asio::awaitable<void> submit_now(ledger::BlockPtr block);

  // With the bridge's credentials, and as given. An empty target is the URL's. Both throw
  // std::runtime_error if there is no answer.
  boost::asio::awaitable<monitor::Response> call(monitor::Request request, Duration timeout);
  boost::asio::awaitable<monitor::Response> pass_on(monitor::Request request, Duration timeout);

 private:
  using Place = std::pair<ledger::Work, ledger::Hash>;

  // Returns whether the node answered.
  boost::asio::awaitable<bool> submit(ledger::BlockPtr block);
  void start_submitting();
  void drop_waiting(Place place);
  boost::asio::awaitable<void> submit_waiting();
  void note_failure(std::string_view cause);

  const boost::asio::any_io_executor executor_;
  const rpc::Url url_;
  const std::filesystem::path credentials_;
  std::string authorization_;

  std::map<Place, ledger::BlockPtr> waiting_;
  size_t waiting_bytes_ = 0;
  ledger::Work tip_work_;
  std::multiset<ledger::Hash> out_of_turn_;  // unanswered calls of submit_now()
  boost::circular_buffer<ledger::Hash> taken_{256};
  bool submitting_ = false;
  bool failing_ = false;
};

}  // namespace tessera::bridge
