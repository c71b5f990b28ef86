// Keeps asking a node whether it still takes the passwords of those whom the bridge answers in its
// place. A loan is made when the node is too busy to be asked, so its last word must be recent.
//
// Each password is tried every kPeriod, and again at each lent answer. One that the node denies is
// withdrawn. So is each of a node that fails, since it may start again with other rights.
//
// Everything happens on the executor's thread.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include "bridge/handover.h"
#include "bridge/node_rpc.h"

namespace tessera::bridge {

class PasswordWatch {
 public:
  static constexpr Duration kPeriod = 1s;
  // A node on the same site denies a call in 1 ms, unless it is validating. It costs a pool 0.05%.
  static constexpr Duration kPatience = 15ms;

  using Caller = Handover::Caller;

  PasswordWatch(boost::asio::any_io_executor executor,
                std::function<void(const Caller&)> on_withdrawn)
      : executor_(std::move(executor)), on_withdrawn_(std::move(on_withdrawn)) {}

  // The node has given this caller a template.
  void on_served(const Caller& caller, const std::string& authorization, NodeRpc& node);
  // Null if the caller is not watched.
  const NodeRpc* node_of(const Caller& caller) const;
  // Returns when the node has had its say, or has been silent for kPatience.
  boost::asio::awaitable<void> confirm(Caller caller);

 private:
  struct Watched {
    std::string authorization;
    NodeRpc* node = nullptr;
    Instant served;
    Instant asked = kNever;  // and not answered yet
    boost::asio::steady_timer pause;
    boost::asio::steady_timer patience;  // Cancelled by the answer.
  };
  using WatchedPtr = std::shared_ptr<Watched>;

  static void ask_now(Watched& watched);
  void withdraw(Caller caller);
  boost::asio::awaitable<void> watch(Caller caller, WatchedPtr watched);

  const boost::asio::any_io_executor executor_;
  const std::function<void(const Caller&)> on_withdrawn_;
  std::map<Caller, WatchedPtr> watched_;
};

}  // namespace tessera::bridge
