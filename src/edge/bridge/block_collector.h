// From one node to the relays: finds the blocks that the node has and they lack, and submits them
// parents first, a bounded number at a time.
//
// The node's announcements are the quick way; comparing chains every few seconds is the guarantee,
// and also the retry. While the bridge is not in step with the relays it cannot tell what they
// lack, so it submits only what the node newly announces: a pool that hears nothing still sends.
#pragma once

#include <map>

#include "bridge/ports.h"

namespace tessera::bridge {

class BlockCollector {
 public:
  static constexpr Duration kComparePeriod = 5s;
  // A rejection is final, but a relay's rules may be mended, so it is not remembered for ever.
  static constexpr Duration kRetryRejectedAfter = 10min;
  // A node may silently ignore a request, as for a block that it has pruned.
  static constexpr Duration kNodePatience = 60s;

  BlockCollector(NodePort& node, RelayPort& relays) : node_(node), relays_(relays) {}

  // The node would ignore a request for a block with its witnesses.
  void do_without_witnesses() { block_type_ = Item::kBlock; }

  // From the node. All throw Hangup.
  void on_announced(const ledger::Hash& block);
  void on_headers(const std::vector<ledger::Header>& headers);
  void on_block(Bytes bytes, Instant now);
  void on_missing(const ledger::Hash& block);

  void on_submitted(const client::SubmitResult& result, Instant now);

  void advance(Instant now);

  // Of the best block that the node has listed or announced.
  const ledger::Work& node_work() const { return node_work_; }
  // Work is counted anew from another root.
  void forget_node_work() { node_work_ = {}; }
  void compare_soon() { compare_now_ = true; }
  // The next headers are an answer.
  bool awaits_headers() const { return awaits_headers_; }

 private:
  enum class Stage : uint8_t { listed, requested, submitted };
  struct Pending {
    Stage stage = Stage::listed;
    size_t bytes = 0;
    ledger::Work work;  // Cumulative, or less if its ancestors are unknown.
  };
  struct Listed {
    ledger::Hash hash;
    ledger::Work work;
  };

  bool is_new(const ledger::Hash& block) const;
  bool has_room() const;
  // Nothing if the block is unknown.
  std::optional<ledger::Work> work_at(const ledger::Hash& block) const;
  void want(const ledger::Hash& block, const ledger::Work& work);
  void forget(const ledger::Hash& block);
  void compare(Instant now);
  void request_blocks(Instant now);

  NodePort& node_;
  RelayPort& relays_;
  uint32_t block_type_ = Item::kBlock | Item::kWithWitnesses;

  std::map<ledger::Hash, Pending> pending_;
  std::deque<ledger::Hash> listed_;
  std::deque<ledger::Hash> requested_;
  size_t submitted_bytes_ = 0;
  Instant progressed_{};
  ledger::Work node_work_;

  // The last header that the node listed. A comparison goes on from it while there is more.
  std::optional<Listed> last_listed_;
  std::optional<ledger::Hash> unconnected_;  // The last header whose parent was unknown.
  bool awaits_headers_ = false;
  bool more_to_list_ = false;
  bool compare_now_ = true;
  Instant compared_ = kLongAgo;
  std::map<ledger::Hash, Instant> rejected_;
};

}  // namespace tessera::bridge
