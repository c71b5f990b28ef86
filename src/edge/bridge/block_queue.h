// Blocks on their way from one node to the relays: listed, asked of the node, and submitted, in
// that order and a bounded number at a time.
#pragma once

#include <map>

#include "bridge/compact_block.h"
#include "bridge/ports.h"
#include "runner/submit_window.h"

namespace tessera::bridge {

class BlockQueue {
 public:
  // A node may silently ignore a request, as for a block that it has pruned.
  static constexpr Duration kNodePatience = 60s;
  // For `blocktxn`, which a pruned bcoin never sends. The block is then asked for whole.
  static constexpr Duration kCompactPatience = 500ms;

  BlockQueue(NodePort& node, RelayPort& relays, Errand errand)
      : node_(node), relays_(relays), errand_(errand) {}

  // The node would ignore a request for a block with its witnesses.
  void do_without_witnesses() { block_type_ = Item::kBlock; }

  // `work` is cumulative, or less if that is not known. What does not fit must be listed again.
  void list(const ledger::Hash& block, const ledger::Work& work);
  // For a block that came unasked. It is ignored if there is no room.
  void expect(const ledger::Hash& block);
  // If it is listed next, its transactions are asked for. A node gives those at once, and a whole
  // block only when it has validated that.
  void on_compact(CompactBlock block);
  // The bytes of the block that this `blocktxn` completes, if any. Throws Hangup.
  std::optional<Bytes> on_transactions(ByteView payload) const;
  // Returns whether the block was asked for. It then counts as submitted.
  bool take(const ledger::Block& block, Instant now);
  void on_missing(const ledger::Hash& block);
  // It leaves its place to the blocks that it waits for.
  void on_held_alone(const ledger::Hash& block);
  void on_withheld(const ledger::Hash& block);
  // Returns whether it will be asked of the node and submitted again.
  bool sets_aside(const client::SubmitResult& result) { return window_.sets_aside(result); }
  void forget(const ledger::Hash& block);
  // Forgets those that the node has not been asked for.
  void drop_listed();

  // Asks the node for more, and leaves out those that have become `needless`.
  void advance(Instant now, const std::function<bool(const ledger::Hash&)>& needless = {});

  // Nothing unless the block is in the queue.
  std::optional<ledger::Work> work_at(const ledger::Hash& block) const;
  bool empty() const { return pending_.empty(); }
  bool has_listed() const { return !listed_.empty(); }

 private:
  enum class Stage : uint8_t { listed, requested, submitted };
  struct Pending {
    Stage stage = Stage::listed;
    ledger::Work work;
  };
  struct Compact {
    CompactBlock block;
    bool is_asked = false;
    Instant due = kNever;
  };

  bool has_room() const;
  bool awaits_compact() const;
  void ask(const ledger::Hash& block, std::vector<Item>& whole, Instant now);

  NodePort& node_;
  RelayPort& relays_;
  const Errand errand_;
  uint32_t block_type_ = Item::kBlock | Item::kWithWitnesses;

  std::map<ledger::Hash, Pending> pending_;
  std::deque<ledger::Hash> listed_;
  std::deque<ledger::Hash> requested_;
  runner::SubmitWindow window_;
  Instant progressed_{};
  std::optional<Compact> compact_;
};

}  // namespace tessera::bridge
