// Has the notices tell of the tip that pool software gets work on. The relays' notices come first
// as a rule. But a node may have a block before them, or without them, or keep its rival, and the
// block is then read from that node.
//
// Everything happens on the executor's thread.
#pragma once

#include "bridge/reminder.h"
#include "bridge/rpc_nodes.h"
#include "notify/notifier.h"

namespace tessera::bridge {

class Herald {
 public:
  // It must not be moved once it has advanced.
  Herald(boost::asio::any_io_executor executor, RpcNodes& nodes, const ChainView& chain,
         uint32_t witness_time, notify::Notifier& notifier)
      : executor_(std::move(executor)),
        nodes_(nodes),
        chain_(chain),
        witness_time_(witness_time),
        notifier_(notifier) {}

  // Call it when the nodes have changed, and a few times a second.
  void advance(Reminder::Due due);

 private:
  // What is known of the nodes' best tip, and how the reading of its block stands.
  struct Best {
    notify::NodesTip tip;
    bool is_being_read = false;
    Instant read_at = kLongAgo;  // After a failure.
  };

  boost::asio::awaitable<void> read(std::shared_ptr<Best> best, NodeRpc& node);

  boost::asio::any_io_executor executor_;
  RpcNodes& nodes_;
  const ChainView& chain_;
  uint32_t witness_time_;
  notify::Notifier& notifier_;
  std::shared_ptr<Best> best_;  // when one was last up
  bool has_news_ = false;       // The tip at a first start is none.
};

}  // namespace tessera::bridge
