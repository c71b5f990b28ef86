// From one node to relays that lack blocks which the bridge has seen before: after a split whose
// other side has gone, or a restore from a backup. BlockCollector takes the blocks that are new.
//
// What the relays hold is what those that answer say now. Two that have the best chain are enough,
// so one that lies about its tip can neither start a refill beside two honest ones nor stop one.
// Otherwise each relay whose tip has stood still for a while gets a round, in turn:
//
// - The node is asked what follows that tip.
// - If neither it nor the bridge knows the tip, single blocks are offered from ever further down,
//   until one gets a receipt. The same goes for a new block that gets nowhere while no relay
//   answers directly.
// - From there the node's blocks go parents first, up to the first that is new to the bridge. They
//   take along the headers that overtake that tip.
#pragma once

#include "bridge/block_queue.h"
#include "bridge/branch_scout.h"

namespace tessera::bridge {

class Refill {
 public:
  // The mesh has 2 s. Bridges then start at different times, as one of them is enough.
  static constexpr Duration kLeastLag = 3s;
  static constexpr Duration kScatter = 2s;
  // A relay that has a block gives a receipt for the mere offer.
  static constexpr Duration kProbeTime = 3s;
  // For the node's headers.
  static constexpr Duration kAnswerTime = 10s;

  Refill(NodePort& node, RelayPort& relays, uint64_t salt)
      : node_(node),
        relays_(relays),
        queue_(node, relays, Errand::refill),
        patience_(kLeastLag + salt % (kScatter / 1ms) * 1ms) {}

  void do_without_witnesses() { queue_.do_without_witnesses(); }
  // A relay that needs an older block than BIP 159's is then left to other nodes.
  void do_with_recent_blocks() { has_old_blocks_ = false; }

  // From the node. Returns whether the headers are the answer that it waited for.
  bool on_headers(const std::vector<ledger::Header>& headers);
  // Returns whether they were only read ahead.
  bool on_scouted(const std::vector<ledger::Header>& headers) { return scout_.on_headers(headers); }
  // Returns whether it had asked for the block.
  bool on_block(const ledger::BlockPtr& block, Instant now);
  void on_missing(const ledger::Hash& block) { queue_.on_missing(block); }

  void on_held_alone(const ledger::Hash& block) { queue_.on_held_alone(block); }
  void on_withheld(const ledger::Hash& block) { queue_.on_withheld(block); }
  void on_submitted(const client::SubmitResult& result);

  // `base_of_news` is as in BlockCollector.
  void advance(const ledger::Entry* base_of_news, Instant now);

  bool awaits_headers() const { return round_ && round_->asked; }

 private:
  using Whom = std::optional<wire::RelayId>;  // Nothing: whichever relay neighbours lead to.
  struct Lag {
    ledger::Hash tip;
    Instant since;
    ledger::Work work;  // Zero if a relay does not say. Behind neighbours, the most that it may be.
  };
  struct Round {
    Whom whom;
    ledger::Hash tip;
    uint64_t depth = 0;  // below the bridge's tip, while the relay's is unknown
    std::optional<ledger::Hash> probe;
    // The relay holds this block, or has it on the way. More is to be listed from there.
    std::optional<ledger::Hash> base;
    std::optional<Locator> asked;
    Instant asked_at;
    bool must_ask = true;
  };

  void note_lags(const ledger::Entry* base_of_news, Instant now);
  bool is_past_root() const;
  void ask(Instant now);
  void list(const std::vector<ledger::Header>& headers);
  void end_round();

  NodePort& node_;
  RelayPort& relays_;
  BlockQueue queue_;
  BranchScout scout_{node_};
  const Duration patience_;
  bool has_old_blocks_ = true;
  std::map<Whom, Lag> lags_;
  std::optional<Round> round_;
};

}  // namespace tessera::bridge
