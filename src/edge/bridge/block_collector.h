// From one node to the relays: finds the blocks that the node has and the bridge has not heard of
// from them, and submits them parents first. Refill takes those that it has heard of.
//
// The node's announcements are the quick way; comparing chains every few seconds is the guarantee,
// and also the retry. While the bridge is not in step with the relays it cannot tell what they
// lack, so it submits only what the node newly announces: a pool that hears nothing still sends.
#pragma once

#include <boost/circular_buffer.hpp>

#include "bridge/block_queue.h"
#include "bridge/branch_scout.h"

namespace tessera::bridge {

class BlockCollector {
 public:
  static constexpr Duration kComparePeriod = 5s;
  // A rejection is final, but a relay's rules may be mended, so it is not remembered for ever.
  static constexpr Duration kRetryRejectedAfter = 10min;
  // While the node's tip is a race's loser, and gets no child.
  static constexpr Duration kRetryUnjudgedAfter = 1min;

  BlockCollector(NodePort& node, RelayPort& relays)
      : node_(node), relays_(relays), queue_(node, relays, Errand::news) {}

  void do_without_witnesses() { queue_.do_without_witnesses(); }

  // From the node.
  void on_announced(const ledger::Hash& block);
  void on_headers(const std::vector<ledger::Header>& headers);
  // Returns whether they were only read ahead.
  bool on_scouted(const std::vector<ledger::Header>& headers) { return scout_.on_headers(headers); }
  // Before its header is given to on_headers().
  void on_compact(CompactBlock block) { queue_.on_compact(std::move(block)); }
  std::optional<Bytes> on_transactions(ByteView payload) const {
    return queue_.on_transactions(payload);
  }
  void on_block(const ledger::BlockPtr& block, Instant now);
  void on_missing(const ledger::Hash& block) { queue_.on_missing(block); }

  void on_held_alone(const ledger::Hash& block) { queue_.on_held_alone(block); }
  void on_withheld(const ledger::Hash& block) { queue_.on_withheld(block); }
  // Returns whether that is its last result.
  bool on_submitted(const client::SubmitResult& result, Instant now);

  void advance(Instant now);

  // Of the best block that the node has listed or announced.
  const ledger::Work& node_work() const { return node_work_; }
  const ledger::Hash& node_tip() const { return node_tip_; }
  // The chains are compared anew from another root.
  void on_root();
  void compare_soon() { compare_now_ = true; }
  // The next headers are an answer.
  bool awaits_headers() const { return awaits_headers_; }
  bool awaits(const ledger::Hash& block) const { return queue_.work_at(block).has_value(); }
  // The known block on which those under way build. Null if there are none.
  const ledger::Entry* base_of_news() const;

 private:
  struct Listed {
    ledger::Hash hash;
    ledger::Work work;
  };

  bool is_new(const ledger::Hash& block) const;
  // Nothing if the block is unknown.
  std::optional<ledger::Work> work_at(const ledger::Hash& block) const;
  void note_shown(const ledger::Hash& block, const ledger::Work& work);
  void want(const ledger::Hash& block, const ledger::Work& work);
  void retry_for(const ledger::Hash& pools_block, const std::vector<ledger::Header>& headers);
  void on_unconnected(const std::vector<ledger::Header>& headers, const ledger::Header& first);
  void start_over();
  void compare(Instant now);

  NodePort& node_;
  RelayPort& relays_;
  BlockQueue queue_;
  BranchScout scout_{node_};
  ledger::Hash base_of_news_;
  ledger::Work node_work_;
  ledger::Hash node_tip_;

  // The last header that the node listed. A comparison goes on from it while there is more.
  std::optional<Listed> last_listed_;
  std::optional<ledger::Hash> unconnected_;  // The last header whose parent was unknown.
  bool awaits_headers_ = false;
  bool more_to_list_ = false;
  bool compare_now_ = true;
  Instant compared_ = kLongAgo;
  std::map<ledger::Hash, Instant> rejected_;
  // The ends of the branches that were last rejected. It outlasts a window of verdicts.
  boost::circular_buffer_space_optimized<ledger::Hash> tried_for_{2 * runner::kMaxLaneBlocks};
  std::optional<ledger::Hash> unjudged_;
  Instant unjudged_at_ = kLongAgo;
};

}  // namespace tessera::bridge
