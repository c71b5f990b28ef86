// The nodes of --node-rpc: where each one's chain ends, and which of them gets a call.
//
// Each is given every block. A call goes to the first that is up and has the best tip. A call that
// is not safe to repeat may be about one node's wallet, so it stays with a node that is merely a
// moment behind. A node that has fallen silent gives way to one with a worse tip only once its
// question has timed out: old work is worse than late work. A chain counts only up to a block that
// the relays have rejected, or up to a deep fork that they have not taken.
//
// Each is asked for its tip every second, since it may lose blocks, or get them elsewhere.
// Everything happens on the executor's thread.
#pragma once

#include "bridge/handover.h"
#include "bridge/node_feed.h"
#include "bridge/rejected_branches.h"

namespace tessera::bridge {

class RpcNodes {
 public:
  static constexpr Duration kWatchPeriod = 1s;
  // While miners wait. It matters only for a block that the node has from another peer.
  static constexpr Duration kHurriedPeriod = 20ms;
  // A node that has not named its tip for so long counts as down. bcoin validates for up to 2 s.
  static constexpr Duration kLongestSilence = 2s;

  class Node {
   public:
    Node(RpcNodes& all, const rpc::NodeAccess& access, Arrivals& arrivals,
         NodeFeed::Handlers handlers);

    bool is_down(Instant now = monotonic_now()) const {
      return failed_ || asked_ <= now - kLongestSilence;
    }

    bool has_failed() const { return failed_; }
    const NodeTip& tip() const { return tip_; }

    NodeRpc rpc;
    NodeFeed feed;

   private:
    friend RpcNodes;

    NodeTip tip_;
    bool failed_ = false;     // to name it
    Instant asked_ = kNever;  // and not answered yet
    Instant ask_at_ = kNever;
    Instant ranked_ = kLongAgo;  // when the last question that it has answered began
    Instant behind_since_ = kNever;
    ledger::Hash refused_;      // the last
    ledger::BlockPtr doubted_;  // See has_discarded().
    // A block of its chain that the relays have rejected.
    std::optional<ledger::Header> rejected_;
    bool forks_deep_ = false;  // See forks_deep().
    boost::asio::steady_timer pause_;
  };
  using Tried = std::vector<const Node*>;
  struct Handlers {
    std::function<void()> on_change;  // of a tip, or of who is down
    std::function<void(const ledger::Hash&, bool by_all)> on_refused;
  };

  // A single node is first asked when it has been given a block or a call, or has had none for a
  // while, unless it is `watched`.
  RpcNodes(boost::asio::any_io_executor executor, const std::vector<rpc::NodeAccess>& nodes,
           bool watched, const ChainView& chain, const RejectedBranches& rejected,
           Arrivals& arrivals, const NodeFeed::Handlers& for_feeds, Handlers handlers);

  bool empty() const { return nodes_.empty(); }
  size_t size() const { return nodes_.size(); }
  auto begin() { return nodes_.begin(); }
  auto end() { return nodes_.end(); }
  auto begin() const { return nodes_.begin(); }
  auto end() const { return nodes_.end(); }

  bool is_any_up(Instant now = monotonic_now()) const;
  // Null if all that may answer have been tried. While none is up, each gets its turn.
  Node* choose(const Tried& tried);
  // For a call that is not safe to repeat. There must be a node.
  Node& choose_only();
  // Whether one that has not been tried has a better tip, or as good a one and is up unlike this.
  bool is_outdone(const Node& node, const Tried& tried = {}) const;
  // Whether the chain of the node that calls go to, or wait for, has a rejected block.
  bool best_is_rejected() const;
  // That of the node which a call would go to. Nothing if none is up and has named one.
  std::optional<NodeTip> best_tip();
  // Of those that have neither failed to name one, nor been passed over for a rejected block. It is
  // zero until a node has been asked.
  std::vector<NodeTip> tips() const;

  // Whether each that is up has been compared with the relays' chain as it was then, or later.
  bool are_ranked_since(Instant time) const;

  // Whether miners wait for the nodes to reach a tip.
  void set_hurried(bool hurried);
  // The node has shown a tip in passing, and is asked if that is unexpected.
  void on_glimpse(Node& node, const ledger::Hash& tip);
  static void ask_now(Node& node);

 private:
  // Whether it has answered, its work, whether its chain has no rejected block, and its height.
  using Rank = std::tuple<bool, ledger::Work, bool, ledger::Height>;

  // The last block of its chain that counts. Null if all do.
  const ledger::Entry* strays_from(const Node& node) const;
  // By its last tip, and then also by whether it is up.
  Rank rank_of(const Node& node) const;
  std::pair<Rank, bool> rank_of(const Node& node, Instant now) const;
  void on_refused(Node& node, const ledger::Hash& block);
  void on_judged(Node& node, const ledger::BlockPtr& block, const NodeVerdict& verdict);
  void tell_feed(Node& node) const;
  void set_tip(Node& node, const std::optional<NodeTip>& tip);
  boost::asio::awaitable<std::optional<NodeTip>> ask_tip(Node& node);
  boost::asio::awaitable<std::optional<ledger::Header>> find_rejected(Node& node, NodeTip tip);
  const ledger::Entry* deepest_fork() const;
  boost::asio::awaitable<bool> forks_deep(Node& node, NodeTip tip);
  static boost::asio::awaitable<bool> has_discarded(Node& node, ledger::BlockPtr block);
  boost::asio::awaitable<void> watch(Node& node);

  const boost::asio::any_io_executor executor_;
  const ChainView& chain_;
  const RejectedBranches& rejected_;
  const Handlers handlers_;
  bool hurried_ = false;
  std::deque<Node> nodes_;
};

}  // namespace tessera::bridge
