// Gives the node each block by `submitblock`.
//
// A node asks one peer at a time for a block, so by the peer protocol a slow peer that announced it
// first can keep it waiting for minutes. `submitblock` has no such turn.
//
// - Blocks go parents first, when the relays' tip has as much work.
// - While the node is down, none is lost: the oldest is tried every second.
// - No block holds up the others for long. One that keeps getting no answer is given up once the
//   node has answered for a later one, and still not for it. But a pool's own may be nowhere else,
//   so it stays until the node has had six later ones, or the relays have its child.
// - A block whose parent the node lacks waits for that parent. If the parent does not wait too, the
//   node is asked where its chain ends, and the blocks after that are fetched a few at a time. So a
//   node may be any way behind. The block is also tried again with backoff, since the node may get
//   the parent elsewhere.
// - A node that stays behind when it has been given everything has lost blocks, or has a hole below
//   those that it keeps. It is given those above its tip again, with backoff.
//
// Everything happens on the executor's thread.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <boost/circular_buffer.hpp>
#include <map>

#include "bridge/arrivals.h"
#include "bridge/node_rpc.h"
#include "ledger/header_tree.h"

namespace tessera::bridge {

class NodeFeed {
 public:
  // Blocks that wait for the node. Beyond either, the highest go but one, whose turn then shows
  // what is missing.
  static constexpr size_t kMostWaitingBytes = size_t{64} << 20;
  static constexpr size_t kMostWaitingBlocks = 4096;
  // Half of those bytes, if each has 4 MB.
  static constexpr uint32_t kMostFetched = 8;
  // For the node's answer to a pool's block.
  static constexpr Duration kSubmitTime = 60s;
  // How long one call holds up later blocks. bcoin validates a full block in 2 s.
  static constexpr Duration kTurnTime = 10s;

  struct Handlers {
    // Depth 0 is the block itself. Nothing if the relays' headers do not reach there.
    std::function<std::optional<ledger::Hash>(const ledger::Hash&, uint32_t depth)> ancestor;
    // Returns whether it is to come through on_block().
    std::function<bool(const ledger::Hash&)> fetch;
    // Each answer to `submitblock`.
    std::function<void(const ledger::BlockPtr&, const NodeVerdict&)> judged;
  };
  NodeFeed(const boost::asio::any_io_executor& executor, NodeRpc& node, Arrivals& arrivals,
           Handlers handlers)
      : node_(node), arrivals_(arrivals), handlers_(std::move(handlers)), pause_(executor) {}

  // Blocks that the relays have validated.
  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry);
  // No block goes before `from`.
  void on_tip(const ledger::Entry& entry, Instant from = kLongAgo);
  // The node's chain lacks that of `tip`, the relays', from the height `first` up. At `enough` that
  // has more work than the node's.
  void on_behind(const ledger::Entry& tip, ledger::Height first, ledger::Height enough);
  // It is not, or is down.
  void on_not_behind() { lag_ = {}; }
  // A pool's block, at once. Those that build on it wait for the answer. If the node does not
  // answer, or lacks the parent, it goes again whether or not a relay ever has it.
  boost::asio::awaitable<NodeVerdict> submit_now(ledger::BlockPtr block, std::string more_params);
  // Returns when the node has the block, or at the deadline.
  boost::asio::awaitable<void> await_taken(ledger::Hash block, Instant deadline);
  // Whether it has fetched this block, however old.
  bool expects(const ledger::Hash& block) const { return expected_.contains(block); }
  // Lately, and as new to it.
  bool has_accepted(const ledger::Hash& block) const;

  // Why the node did not take the last block that it was given in turn. Empty if it did.
  const std::string& failure() const { return failure_; }

 private:
  // The work is zero for a pool's block that goes again.
  using Place = std::pair<ledger::Work, ledger::Hash>;
  struct Waiting {
    ledger::BlockPtr block;
    std::string more_params;
    Instant not_before = kLongAgo;  // kNever while its parent waits too
    Duration backoff{};
    ledger::Hash last_fetched;  // for it; it goes again when the node has that
    bool was_sent = false;
    uint32_t passed_by = 0;  // later blocks that the node has had
  };
  struct Taken {
    ledger::Hash block;
    bool accepted = false;
  };
  struct Lag {
    ledger::Hash tip;
    ledger::Height height = 0;  // of that
    ledger::Height first = 0;
    ledger::Height enough = 0;
    std::optional<ledger::Height> next;  // to be given again, while that goes on
    Instant not_before = kLongAgo;
    Duration backoff{};
  };

  void add(const Place& place, const Waiting& waiting);
  bool is_taken(const ledger::Hash& block) const;
  Instant due_at(const std::pair<const Place, Waiting>& entry) const;
  std::optional<Place> smallest_after(const Place& place) const;
  bool is_given_up(const Place& place, const Place& later, const ledger::Hash& laters_parent);
  void start();
  boost::asio::awaitable<void> feed();
  boost::asio::awaitable<void> pause_until(Instant end);
  // Returns whether the node answered.
  boost::asio::awaitable<bool> give(Place place);
  boost::asio::awaitable<NodeVerdict> doubt(NodeVerdict verdict, ledger::BlockPtr block,
                                            bool trusts_silence);
  void note_taken(const ledger::Hash& block, const NodeVerdict& verdict);
  boost::asio::awaitable<void> note_orphan(Place place);
  boost::asio::awaitable<uint32_t> depth_of_gap(ledger::Hash top);
  bool is_waiting(const ledger::Hash& block) const;
  bool is_coming(const ledger::Hash& block) const;
  bool is_fetching() const;
  bool fetch(const ledger::Hash& block);
  void fetch_lacking();
  void forget_taken(const ledger::Hash& block);
  void release_children(const ledger::Hash& parent);
  void drop(Place place);

  NodeRpc& node_;
  Arrivals& arrivals_;
  const Handlers handlers_;
  boost::asio::steady_timer pause_;

  std::map<Place, Waiting> waiting_;
  size_t waiting_bytes_ = 0;
  std::map<ledger::Hash, Instant> expected_;  // Fetched and not yet given; until when it may take.
  ledger::Work tip_work_;
  Instant held_until_ = kLongAgo;
  std::multimap<ledger::Hash, Instant> out_of_turn_;  // unanswered calls of submit_now()
  boost::circular_buffer<Taken> taken_{256};
  boost::circular_buffer<ledger::Hash> orphans_{256};
  std::multimap<ledger::Hash, std::weak_ptr<boost::asio::steady_timer>> awaited_;
  Lag lag_;
  boost::circular_buffer<ledger::Hash> given_again_{256};
  bool feeding_ = false;
  std::string failure_;
};

}  // namespace tessera::bridge
