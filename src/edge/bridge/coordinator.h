// What a bridge's nodes share: one client of the relays, one view of their chain, and the counts.
// Everything happens on the thread of `io`; the client's own thread only posts there.
#pragma once

#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include "bridge/ahead_sender.h"
#include "bridge/bridge.h"
#include "bridge/call_router.h"
#include "bridge/compare_peer.h"
#include "bridge/connections.h"
#include "bridge/forecast_screen.h"
#include "bridge/gain_log.h"
#include "bridge/mempool_reader.h"
#include "bridge/miners_tip.h"
#include "bridge/peer.h"
#include "bridge/pool_blocks.h"
#include "bridge/quota.h"
#include "bridge/rpc_collector.h"
#include "bridge/transaction_reader.h"
#include "monitor/metrics.h"

namespace tessera::bridge {

class Coordinator : private client::Listener {
 public:
  // More than any site runs. It bounds memory.
  static constexpr size_t kMaxNodes = 64;

  Coordinator(boost::asio::io_context& io, const runner::Options& client, const Options& options);
  ~Coordinator() override;

  runner::Runner& runner() { return runner_; }
  const ledger::ChainParams& params() const { return roster_->chain; }
  const ChainView& chain() const { return chain_; }
  RpcNodes& rpc_nodes() { return rpc_nodes_; }
  CallRouter& router() { return router_; }
  std::string status_text() const { return diagnosis_ ? to_string(*diagnosis_) : "starting"; }
  // As it stands now. What the client's thread last posted may be from before a pause.
  std::optional<client::Diagnosis> diagnosis() const { return runner_.snapshot().diagnosis; }

  // `dialler` is null if the node made the connection.
  void adopt(Socket socket, Dialler* dialler);
  // Returns whether the result is the block's last, which is then logged and counted.
  using Done = std::function<bool(const client::SubmitResult&)>;
  // A block from pool software. It goes at once, behind no other.
  void submit(ledger::BlockPtr block, Duration timeout, bool is_pools, const Done& done);
  // Before or after submit(): it is from the pool's software, or the nodes have called it invalid.
  void claim(const ledger::Header& block, bool is_pools);
  bool hides() const { return hides_; }
  // Whether this block might never leave a hidden address if the bridge ended now. A restart would
  // know it by the state, but a spare that takes over would not.
  bool depends_on_this_run(const ledger::Hash& block) const;
  // There may be a spare, and a way is open by which blocks leave before it needs them.
  bool has_spare_and_way() const;

  Summary summary() const;
  void write_metrics(monitor::Metrics& metrics) const;

 private:
  class Node;

  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) override;
  void on_page(const ledger::BlockPtr& page) override;
  void on_validated(const ledger::Header& header) override;
  void on_tip_announced(const ledger::Entry& entry) override;
  void on_tip(const ledger::Entry& entry) override;
  void on_tip_stored(const ledger::Entry& entry);
  void on_root(const ledger::Entry& root, const ledger::Entry& tip) override;
  void on_forgotten(const std::shared_ptr<const ledger::HeaderTree>& old) override;
  void on_unavailable(const ledger::Entry& entry) override;
  void on_resumed(const ledger::Work& work) override { notifier_.on_resumed(work); }
  void on_risk(const client::Risk& risk) override { notifier_.on_risk(risk); }
  void on_unconfirmed(const ledger::Hash& block) override;
  void on_held_alone(const ledger::Hash& block) override;
  void on_withheld(const ledger::Hash& block, wire::RelayId relay) override;
  void on_diagnosis(const client::Diagnosis& diagnosis) override;
  void on_status(client::Status status) override;
  void on_route(client::Route route) override;
  void on_exposed(const wire::Endpoint& address, const ledger::Hash& block) override;
  void on_trouble(const runner::Trouble& trouble);
  void on_announcement(const wire::Announcement& announcement) override;
  void on_roster(const wire::RosterPtr& roster) override;

  void submit_in(uint64_t lane, ledger::BlockPtr block, Way way, std::string source,
                 const Done& done, client::SubmitOptions options = {});
  bool is_foreign(const ledger::Hash& block) const;
  ledger::Height top_of_nodes() const;
  Way way_of_last_block();
  Arrivals::Nodes nodes_that_are_up() const;
  boost::asio::awaitable<void> find_rpcs_of_peers();
  void note_new_tip(const ledger::Entry& entry);
  void record_tip(const ledger::Hash& tip, ledger::Height height, Instant heard);
  void record_tips_up_to(const ledger::Entry& tip, Instant heard);
  const ledger::Entry* settled_relays_tip() const;
  bool submit_from_rpc(ledger::BlockPtr block, bool foreign);
  void read_mempools(const std::vector<rpc::NodeAccess>& nodes);
  void on_template(const NodeTemplate& passed);
  void on_loan_ended(const Handover::EndedLoan& loan);
  boost::asio::awaitable<void> record_loan(Handover::EndedLoan loan);
  std::vector<runner::Trouble> node_troubles() const;
  void write_block_metrics(monitor::Metrics& metrics) const;
  void fetch(const ledger::Hash& block);
  bool fetch_for_feed(const ledger::Hash& block);
  void reach_back();
  void seek_header(const ledger::Hash& block);
  void update_services(const runner::Snapshot& client);
  void update_relay_tips(const std::vector<client::RelayView>& relays);
  bool make_room_for_node();
  size_t count_nodes(bool (Peer::*is)() const) const;
  void update_in_step();
  void update_miners_tip();
  void tick();
  // Applies `action` to the node's Peer and advances it. A Hangup drops the node.
  void drive(uint64_t node, const std::function<void(Peer&)>& action);
  void drive_all(const std::function<void(Peer&)>& action);
  void drop(uint64_t node, const std::string& reason);

  boost::asio::io_context& io_;
  boost::asio::steady_timer ticker_;
  const wire::RosterPtr roster_;
  const std::optional<Magic> magic_;
  const bool is_pool_;
  const bool send_all_transactions_;
  const bool sends_templates_;
  const bool asks_for_transactions_;
  const bool hides_;
  const bool has_spare_;  // or may have
  const bool trusts_node_blocks_;
  const bool instant_templates_;
  const uint64_t nonce_;
  notify::Notifier notifier_;  // Used on the client's thread.
  runner::Runner runner_;
  const std::vector<monitor::HostPort> dialled_;

  const Instant started_ = monotonic_now();
  ChainView chain_;
  RejectedBranches rejected_;
  Services services_;
  std::optional<client::Status> status_;
  bool was_fresh_ = false;  // at any time
  std::optional<client::Diagnosis> diagnosis_;
  std::map<wire::RelayId, ledger::Work> announced_;
  std::vector<RelayTip> relay_tips_;
  Instant level_since_ = kNever;  // See update_in_step().
  bool in_step_ = false;

  uint64_t last_id_ = 0;  // Of nodes and lanes.
  std::map<uint64_t, std::unique_ptr<Node>> nodes_;
  std::map<const Dialler*, ledger::Height> dialled_heights_;  // when each last hung up
  bool had_node_ = false;
  std::vector<runner::Trouble> node_troubles_;
  // Twice one node's, so that one alone cannot keep the others out.
  Quota submitted_{2 * runner::kMaxLaneBytes, 16 * runner::kMaxLaneBlocks};
  Quota refilled_{runner::kMaxLaneBytes, 8 * runner::kMaxLaneBlocks};
  RecentHashes claimed_;  // txids
  PoolBlocks pool_blocks_;
  MinersTip miners_tip_;
  std::set<ledger::Hash> held_back_;  // given to --rpc, and under way as foreign
  RecentHashes seen_;                 // wtxids that need not be taken from a template

  prometheus::Registry registry_;
  prometheus::Histogram& node_delay_;
  prometheus::Histogram& save_time_;
  prometheus::Histogram& lead_;
  Arrivals arrivals_;
  OwnBlocks own_blocks_;
  ledger::Hash pools_block_;  // its latest, while that is on its way and has a known parent
  client::Counters counted_;  // at the last block
  uint64_t hidden_blocks_ = 0;
  std::map<client::SubmitResult::State, uint64_t> results_;
  uint64_t transactions_ = 0;
  std::array<uint64_t, 2> loans_{};  // by whether they were confirmed

  // These two are used on the client's thread.
  ledger::Work noted_work_;
  ledger::Work early_work_;  // of the last block that a relay told of before it had stored it
  RpcNodes rpc_nodes_;
  CallRouter router_;
  std::multimap<ledger::Hash, uint64_t> under_way_;  // each submission, and its lane
  RpcCollector collector_;
  std::set<const NodeRpc*> rpcs_of_peers_;
  Instant find_rpcs_at_ = kLongAgo;
  TransactionReader reader_;
  ForecastScreen forecast_;
  AheadSender ahead_;
  GainLog gains_;
  FeeAccount fees_{io_.get_executor(), rpc_nodes_, gains_};
  boost::circular_buffer<ledger::Hash> recorded_{Arrivals::kKept};
  std::optional<ComparePeer> compare_peer_;
  std::optional<MempoolReader> mempools_;
};

}  // namespace tessera::bridge
