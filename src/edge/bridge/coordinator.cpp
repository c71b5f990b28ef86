#include "bridge/coordinator.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/post.hpp>

#include "base/error.h"
#include "base/warm_heap.h"
#include "bridge/message_stream.h"
#include "wire/nonce_tree.h"

namespace tessera::bridge {
namespace {

namespace asio = boost::asio;
using State = client::SubmitResult::State;

constexpr Duration kTick = 250ms;
// After the start, for the relays to say what they hold.
constexpr Duration kRelaysTime = 2500ms;
// A node that works answers the comparison of chains in every period.
constexpr Duration kQuiet = 2 * BlockCollector::kComparePeriod;
// As a peer a node is sent half as many bytes as by `submitblock`, or a hundredth. So the call
// waits for as long as that takes on one site: to read both at once would delay the node.
constexpr Duration kPeersHeadStart = 10ms;
// It also waits while an instant template is filled and read, since the pool then has its work.
constexpr Duration kPoolsHeadStart = 25ms;
constexpr size_t kLeastBytesForHeadStart = 250'000;
// Transactions go to the client in batches: one datagram lists 128 of them.
constexpr Duration kBatchTime = 20ms;

std::optional<Magic> magic_for(const ledger::ChainParams& chain, const Options& options) {
  if (options.magic) return options.magic;
  if (chain.genesis == ledger::ChainParams::regtest().genesis) return kRegtestMagic;
  if (options.connect.empty() && !options.compare_peer) return std::nullopt;
  throw InputError(
      "{} needs --magic on the chain \"{}\": the four bytes that start the node's messages",
      options.connect.empty() ? "--compare-peer" : "--connect", chain.name);
}

prometheus::Histogram& add_histogram(prometheus::Registry& registry, const std::string& name,
                                     const std::string& help, bool also_negative = false) {
  std::vector bounds{0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0};
  if (also_negative) bounds.insert(bounds.begin(), {-10, -2.5, -1, -0.25, -0.1, -0.025, 0});
  return prometheus::BuildHistogram().Name(name).Help(help).Register(registry).Add({}, bounds);
}

runner::Options telling(std::function<void(const runner::Trouble&)> on_trouble,
                        std::function<void(const ledger::Entry&)> on_tip_stored,
                        runner::Options options) {
  options.on_trouble = std::move(on_trouble);
  options.on_tip_stored = std::move(on_tip_stored);
  return options;
}

// Older blocks are only passing through, for a node that catches up.
bool is_recent(const ledger::Entry& entry, const ChainView& chain) {
  return entry.height + wire::kForkWindow >= chain.tip().height || entry.work > chain.tip().work;
}

std::vector<NodeRpc*> rpcs_of(RpcNodes& nodes) {
  std::vector<NodeRpc*> rpcs;
  for (RpcNodes::Node& node : nodes) rpcs.push_back(&node.rpc);
  return rpcs;
}

std::string name_of(const Socket& socket) {
  boost::system::error_code ignored;
  return (std::ostringstream() << "node " << socket.remote_endpoint(ignored)).str();
}

}  // namespace

// One node's connection, and its side of the coordinator.
class Coordinator::Node : public RelayPort {
 public:
  Node(Coordinator& coordinator, uint64_t id, Socket socket, Dialler* dialled_by)
      : name(name_of(socket)),
        dialler(dialled_by),
        link(std::make_shared<MessageStream>(
            std::move(socket), coordinator.magic_,
            std::max<size_t>(kMaxMessageBytes, coordinator.params().max_block_bytes))),
        coordinator_(coordinator),
        id_(id),
        batch_timer_(coordinator.io_) {
    peer.emplace(*link, *this,
                 PeerOptions{dialler != nullptr, coordinator.send_all_transactions_,
                             coordinator.asks_for_transactions_, coordinator.nonce_,
                             coordinator.dialled_heights_[dialler]},
                 monotonic_now(), wall_now());
  }
  ~Node() override { link->close(); }

  const ChainView& chain() const override { return coordinator_.chain_; }
  const ledger::ChainParams& params() const override { return coordinator_.params(); }
  const Services& services() const override { return coordinator_.services_; }
  bool in_step() const override { return coordinator_.in_step_; }
  const std::vector<RelayTip>& relay_tips() const override { return coordinator_.relay_tips_; }
  void fetch(const ledger::Hash& block) override { coordinator_.fetch(block); }
  void reach_back() override { coordinator_.reach_back(); }
  void read_transaction(const ledger::Hash& txid, bool announced) override {
    coordinator_.reader_.want({txid, id_, announced});
  }
  bool claim_transaction(const ledger::Hash& txid) override {
    return coordinator_.claimed_.add(txid);
  }
  void warn(std::string_view problem) override { spdlog::warn("{} {}", name, problem); }
  void record_delay(Duration delay) override {
    coordinator_.node_delay_.Observe(to_seconds(delay));
  }
  void record_sent(const ledger::Hash& block) override {
    if (peer->is_node()) coordinator_.arrivals_.on_taken(block, name, false);
  }
  void record_from_other_peer(const ledger::Hash& block, bool just_now) override {
    coordinator_.arrivals_.on_other_peer(block, just_now, monotonic_now(), wall_now());
  }

  bool has_from_pool(const ledger::Hash& block) const override {
    return block == coordinator_.pools_block_;
  }
  std::optional<ledger::Hash> find_pools_block(std::span<const ledger::Header> headers) override {
    if (headers.empty()) return std::nullopt;
    const std::optional<ledger::Hash> given = coordinator_.pool_blocks_.on_listed(headers);
    const bool is_newer = !coordinator_.pool_blocks_.contains(headers.back().hash());
    return coordinator_.trusts_node_blocks_ && is_newer ? headers.back().hash() : given;
  }
  bool has_room_to_submit(Errand errand) const override {
    return (errand == Errand::news ? coordinator_.submitted_ : coordinator_.refilled_).has_room();
  }

  void submit(ledger::BlockPtr block, bool in_order, client::SubmitOptions options) override {
    const Quota::Share share = coordinator_.submitted_.take(block->bytes().size());
    const auto done = [&coordinator = coordinator_, id = id_, share](const auto& result) {
      bool is_last = true;
      coordinator.drive(id,
                        [&](Peer& each) { is_last = each.on_submitted(result, monotonic_now()); });
      return is_last;
    };
    // One that builds on a known block has nothing to wait for, least of all a withheld rival.
    if (!in_order || chain().find(block->header().parent) != nullptr)
      lane_ = ++coordinator_.last_id_;
    options.foreign = coordinator_.is_foreign(block->hash());
    coordinator_.submit_in(lane_, std::move(block), Way::node, name, done, std::move(options));
  }

  void refill(ledger::BlockPtr block, client::SubmitOptions options) override {
    const Quota::Share share = coordinator_.refilled_.take(block->bytes().size());
    const auto done = [&coordinator = coordinator_, id = id_, share](const auto& result) {
      asio::post(coordinator.io_, [&coordinator, id, result] {
        if (result.state == State::saved) {
          spdlog::info("block {}, which relays lacked, is saved again", result.block.hex());
        }
        coordinator.drive(id, [&](Peer& each) { each.on_refilled(result); });
      });
    };
    options.foreign = coordinator_.is_foreign(block->hash());
    options.claim = wire::Claim::passed_on;
    // It may still be under way as news, for relays that have gone, and with too short a branch.
    coordinator_.runner_.submit(std::move(block), done, std::move(options), refill_lane_, true);
  }

  void withdraw(const ledger::Hash& block) override { coordinator_.runner_.withdraw(block); }

  void add_transaction(ledger::TxPtr transaction) override { take(std::move(transaction), false); }
  void take(ledger::TxPtr transaction, bool announced) {
    if (!coordinator_.sends_templates_) coordinator_.seen_.add(transaction->wtxid());
    if (coordinator_.is_pool_) ahead_[announced].push_back(transaction);
    received_.push_back(std::move(transaction));
    if (received_.size() > 1) return;
    batch_timer_.expires_after(kBatchTime);
    batch_timer_.async_wait([&coordinator = coordinator_, id = id_](boost::system::error_code) {
      if (coordinator.nodes_.contains(id)) coordinator.nodes_.at(id)->hand_over_transactions();
    });
  }

  void log_connection() const {
    const Version& version = *peer->version();
    spdlog::info("{} is connected: {:?} at height {}", name, version.agent, version.height);
    if (coordinator_.send_all_transactions_ && (version.services & Version::kAnswersMempool) == 0) {
      spdlog::warn("{} does not list its mempool; only what it announces is sent ahead", name);
    }
  }

  const std::string name;
  Dialler* const dialler;
  const std::shared_ptr<MessageStream> link;
  std::optional<Peer> peer;

 private:
  void hand_over_transactions() {
    coordinator_.transactions_ += received_.size();
    coordinator_.runner_.add_transactions(std::exchange(received_, {}), id_);
    for (auto& [announced, transactions] : std::exchange(ahead_, {})) {
      coordinator_.ahead_.offer(std::move(transactions), announced);
    }
  }

  Coordinator& coordinator_;
  const uint64_t id_;
  uint64_t lane_ = id_;
  const uint64_t refill_lane_ = ++coordinator_.last_id_;
  asio::steady_timer batch_timer_;
  std::vector<ledger::TxPtr> received_;
  std::map<bool, std::vector<ledger::TxPtr>> ahead_;  // by whether they were announced
};

Coordinator::Coordinator(asio::io_context& io, const runner::Options& client,
                         const Options& options)
    : io_(io),
      ticker_(io),
      roster_(client.roster),
      magic_(magic_for(roster_->chain, options)),
      is_pool_(client.pool_key.has_value()),
      send_all_transactions_(options.send_all_transactions),
      sends_templates_(is_pool_ && options.send_templates),
      asks_for_transactions_(options.ask_for_transactions),
      hides_(!client.hidden_bind.empty()),
      has_spare_(!client.site.empty()),
      trusts_node_blocks_(options.trust_node_blocks),
      instant_templates_(options.instant_templates),
      nonce_(Reader(wire::SecretKey::random_seed()).get<uint64_t>()),
      notifier_(options.notify, client),
      runner_(telling(std::bind_front(&Coordinator::on_trouble, this),
                      std::bind_front(&Coordinator::on_tip_stored, this), client),
              *this, runner::Runner::Delivery::at_once),
      dialled_(options.connect),
      chain_(runner_.root(), runner_.stored_tip()),
      rejected_(chain_, client.state),
      pool_blocks_(client.state),
      miners_tip_(client.state, !options.node_rpc.empty() || !options.connect.empty()),
      node_delay_(add_histogram(registry_, "tessera_bridge_node_delay_seconds",
                                "From the bridge holding a new tip to a node having processed it")),
      save_time_(add_histogram(registry_, "tessera_bridge_save_seconds",
                               "From the bridge holding a block to two relays having saved it")),
      lead_(add_histogram(registry_, "tessera_bridge_lead_seconds",
                          "From the relays' copy of a block to a node announcing another peer's",
                          true)),
      arrivals_(
          [this](Duration lead) { lead_.Observe(to_seconds(lead)); },
          [this](const Arrivals::Block& block) {
            gains_.add(
                {.block = block.hash, .time = wall_now(), .bridge_first = block.bridge_first});
          }),
      rpc_nodes_(
          io.get_executor(), options.node_rpc, options.instant_templates, chain_, rejected_,
          arrivals_,
          {std::bind_front(&ChainView::ancestor, &chain_),
           std::bind_front(&Coordinator::fetch_for_feed, this)},
          {[this] { router_.review(); },
           [this](const ledger::Hash& block, bool by_all) { router_.on_refused(block, by_all); }}),
      router_(io.get_executor(), rpc_nodes_, Handover(chain_, params(), options.instant_templates),
              TemplateFiller(chain_, params()),
              Herald(io.get_executor(), rpc_nodes_, chain_, params().witness_time, notifier_),
              options.rpc.has_value(),
              // The snapshot may be ahead of the first tip, which is posted to this thread.
              {[this] { return was_fresh_ && runner_.snapshot().status == client::Status::fresh; },
               std::bind_front(&FeeAccount::on_lent, &fees_),
               std::bind_front(&Coordinator::on_loan_ended, this),
               std::bind_front(&Coordinator::on_template, this)}),
      collector_(io.get_executor(), rpc_nodes_, chain_, params().witness_time,
                 {std::bind_front(&Coordinator::settled_relays_tip, this),
                  [this] { return submitted_.is_unused(); },
                  std::bind_front(&Coordinator::submit_from_rpc, this),
                  [this](const ledger::Block& block) { return is_foreign(block.hash()); }}),
      reader_(io.get_executor(), rpcs_of(rpc_nodes_),
              [this](const TransactionReader::Wanted& wanted, ledger::TxPtr transaction) {
                if (const auto node = nodes_.find(wanted.peer); node != nodes_.end())
                  node->second->take(std::move(transaction), wanted.announced);
              }),
      forecast_(io.get_executor(), rpcs_of(rpc_nodes_),
                {std::bind_front(&TransactionReader::has_read, &reader_),
                 [this] { return count_nodes(&Peer::takes_transactions) > 0; },
                 [this](auto good) { drive_all([&](Peer& peer) { peer.offer(good); }); }}),
      ahead_(io.get_executor(), rpcs_of(rpc_nodes_), send_all_transactions_,
             [this](AheadSender::Transactions transactions, client::Audience audience) {
               for (const ledger::TxPtr& each : transactions) seen_.add(each->wtxid());
               runner_.send_ahead(std::move(transactions), audience);
             }),
      gains_(client.state) {
  if (options.rpc && !rpc_nodes_.empty()) notifier_.follow_nodes();
  if (instant_templates_) read_mempools(options.node_rpc);
  if (const auto stored = runner_.stored_tip()) {
    notifier_.set_stored_tip(*stored);
    router_.on_restart();
  }
  if (options.compare_peer && magic_) {
    compare_peer_.emplace(io, *options.compare_peer, *magic_, nonce_,
                          [this](const ledger::Hash& block, Duration lead) {
                            gains_.add({.block = block, .time = wall_now(), .peer_lead = lead});
                          });
  }
  tick();
}

Coordinator::~Coordinator() = default;

void Coordinator::adopt(Socket socket, Dialler* dialler) {
  if (dialler == nullptr && !make_room_for_node()) {
    return spdlog::warn("{} is refused: {} nodes are connected", name_of(socket), nodes_.size());
  }
  const uint64_t id = ++last_id_;
  Node& node = *(nodes_[id] = std::make_unique<Node>(*this, id, std::move(socket), dialler));
  const auto on_message = [this, id](std::string_view command, Bytes payload) {
    drive(id, [&](Peer& peer) { peer.on_message(command, std::move(payload), monotonic_now()); });
  };
  node.link->start({on_message, [this, id] { drive(id, {}); },
                    [this, id](const std::string& reason) { drop(id, reason); }});
  drive(id, {});
}

// Connections that say nothing must not keep a node out.
bool Coordinator::make_room_for_node() {
  if (nodes_.size() < kMaxNodes) return true;
  const auto last_word = [](const auto& node) {
    return node.second->peer->ready() ? node.second->peer->last_heard() : kLongAgo;
  };
  const auto quietest = std::ranges::min_element(nodes_, {}, last_word);
  if (monotonic_now() - last_word(*quietest) < kQuiet) return false;
  drop(quietest->first, "it is silent, and another node needs its place");
  return true;
}

void Coordinator::drive(uint64_t node, const std::function<void(Peer&)>& action) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return;
  try {
    Peer& peer = *found->second->peer;
    const bool was_ready = peer.ready();
    const bool took_transactions = peer.takes_transactions();
    if (action) action(peer);
    peer.advance(monotonic_now());
    had_node_ |= peer.is_node();
    if (peer.takes_transactions() && !took_transactions) forecast_.on_node_connected();
    if (peer.ready() && !was_ready) {
      found->second->log_connection();
      find_rpcs_at_ = kLongAgo;
    }
  } catch (const Hangup& hangup) {
    drop(node, hangup.what());
  }
}

void Coordinator::drive_all(const std::function<void(Peer&)>& action) {
  for (auto next = nodes_.begin(); next != nodes_.end();) drive((next++)->first, action);
}

void Coordinator::drop(uint64_t node, const std::string& reason) {
  const auto dropped = std::move(nodes_.extract(node).mapped());
  spdlog::warn("{} is disconnected: {}", dropped->name, reason);
  if (dropped->peer->may_have_refused()) {
    services_.on_refused(*dropped->peer->version());
    spdlog::warn(
        "{} seems to refuse a peer that lacks old blocks. It is served when it connects "
        "again, if it needs none that the relays have dropped",
        dropped->name);
  }
  if (dropped->dialler == nullptr) return;
  dialled_heights_[dropped->dialler] = dropped->peer->height();
  dropped->dialler->redial();
}

void Coordinator::tick() {
  const runner::Snapshot client = runner_.snapshot();
  update_services(client);
  update_relay_tips(client.relays);
  // A refill alone is not worth a hidden address.
  for (const runner::Snapshot::Hidden& address : client.hidden) {
    if (relay_tips_.empty() && address.blocks_sent > 0) update_relay_tips(address.relays);
  }
  update_in_step();
  drive_all({});
  if (is_pool_) update_miners_tip();
  if (monotonic_now() >= find_rpcs_at_ && count_nodes(&Peer::is_node) > 0)
    co_spawn(io_, find_rpcs_of_peers(), asio::detached);
  arrivals_.advance(nodes_that_are_up(), monotonic_now());
  router_.review();
  if (compare_peer_) compare_peer_->advance(monotonic_now());
  if (auto troubles = node_troubles(); troubles != node_troubles_) {
    runner_.set_troubles(node_troubles_ = std::move(troubles));
  }
  keep_heap_warm(4);  // A block as text, and as a message.
  ticker_.expires_after(kTick);
  ticker_.async_wait([this](boost::system::error_code) { tick(); });
}

// Templates come from the node that calls go to.
void Coordinator::update_miners_tip() {
  std::pair<ledger::Work, ledger::Hash> best;
  if (rpc_nodes_.empty()) {
    for (const auto& [id, node] : nodes_) best = std::max(best, node->peer->tip());
  } else if (const std::optional<NodeTip> called = rpc_nodes_.best_tip()) {
    best.second = called->hash;
  }
  if (const auto tip = miners_tip_.update(best.second, had_node_)) runner_.mine_on(*tip);
}

Arrivals::Nodes Coordinator::nodes_that_are_up() const {
  Arrivals::Nodes up;
  for (const auto& [id, node] : nodes_) {
    if (node->peer->is_node()) up.peers.push_back(node->name);
  }
  for (const RpcNodes::Node& node : rpc_nodes_) {
    if (node.is_down()) continue;
    (rpcs_of_peers_.contains(&node.rpc) ? up.rpc_of_peers : up.rpc_only).push_back(node.rpc.name());
  }
  return up;
}

void Coordinator::on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) {
  note_new_tip(entry);  // It may have come by another way than an announcement.
  asio::post(io_, [this, block, &entry, now = monotonic_now(), way = way_of_last_block()] {
    const bool is_new = chain_.add_block(block, entry);
    if (instant_templates_) router_.review();
    const bool is_side = is_new && entry.work <= chain_.tip().work;
    if (is_new || entry.work > chain_.tip().work)
      arrivals_.on_validated(entry, way, now, wall_now(), status_.has_value());
    drive_all([&](Peer& peer) {
      peer.on_block(block);
      if (is_side) peer.on_side_block(entry);
    });
    for (RpcNodes::Node& node : rpc_nodes_) {
      if (is_new || is_recent(entry, chain_) || node.feed.expects(entry.hash))
        node.feed.on_block(block, entry);
    }
  });
  notifier_.on_block(block, entry);
}

// On the client's thread. It is the way that brought most of the bytes since the block before.
Way Coordinator::way_of_last_block() {
  const runner::Snapshot client = runner_.snapshot();
  const client::Counters before = std::exchange(counted_, client.counters);
  const uint64_t all = counted_.data_bytes - before.data_bytes;
  const uint64_t from_neighbours = counted_.neighbour_bytes - before.neighbour_bytes;
  uint64_t hidden = 0;
  for (const runner::Snapshot::Hidden& address : client.hidden) hidden += address.blocks_brought;
  if (hidden_blocks_ < hidden) {
    ++hidden_blocks_;
    return Way::hidden;
  }
  // On one-way paths only the questions go by neighbours.
  const bool chained = client.hops > 0 && client.route != client::Route::one_way;
  return chained || 2 * from_neighbours > all ? Way::neighbours : Way::relay;
}

void Coordinator::on_tip(const ledger::Entry& entry) {
  asio::post(io_, [this, &entry, now = monotonic_now()] {
    record_tips_up_to(entry, now);
    chain_.set_tip(entry);
    update_in_step();
    drive_all([&](Peer& peer) { peer.on_tip(now); });
    const ledger::BlockPtr body = chain_.body(entry.hash);
    Instant from = kLongAgo;
    if (body && body->bytes().size() >= kLeastBytesForHeadStart) {
      if (count_nodes(&Peer::is_node) >= rpc_nodes_.size()) from = now + kPeersHeadStart;
      if (router_.lent() == entry.hash) from = monotonic_now() + kPoolsHeadStart;
    }
    for (RpcNodes::Node& node : rpc_nodes_) node.feed.on_tip(entry, from);
    own_blocks_.review(chain_);
  });
}

void Coordinator::on_tip_stored(const ledger::Entry& entry) {
  asio::post(io_, [hash = entry.hash, height = entry.height] {
    spdlog::info("tip {} at height {}", hash.hex(), height);
  });
  notifier_.on_tip(entry);
}

void Coordinator::on_root(const ledger::Entry& root, const ledger::Entry& tip) {
  notifier_.on_root(root, tip);
  asio::post(io_, [this, &root, &tip] {
    chain_.set_root(root, tip);
    // A node's whole chain is not submitted merely because the bridge has no tip for the moment.
    in_step_ = false;
    level_since_ = kNever;
    update_in_step();
    drive_all([](Peer& peer) { peer.on_root(monotonic_now()); });
  });
}

// What was posted before may still use its entries.
void Coordinator::on_forgotten(const std::shared_ptr<const ledger::HeaderTree>& old) {
  asio::post(io_, [old] {});
}

void Coordinator::on_unavailable(const ledger::Entry& entry) {
  asio::post(io_, [this, block = entry.hash] {
    drive_all([&](Peer& peer) { peer.on_unavailable(block); });
  });
}

void Coordinator::on_unconfirmed(const ledger::Hash& block) {
  spdlog::warn("block {} is not confirmed yet, though it has got out; it is still offered",
               block.hex());
}

void Coordinator::on_held_alone(const ledger::Hash& block) {
  asio::post(io_, [this, block] { drive_all([&](Peer& peer) { peer.on_held_alone(block); }); });
}

void Coordinator::on_withheld(const ledger::Hash& block, wire::RelayId /*relay*/) {
  asio::post(io_, [this, block] { drive_all([&](Peer& peer) { peer.on_withheld(block); }); });
}

void Coordinator::on_diagnosis(const client::Diagnosis& diagnosis) {
  notifier_.on_diagnosis(diagnosis);
  asio::post(io_, [this, diagnosis] {
    diagnosis_ = diagnosis;
    const bool well = diagnosis.reason == client::Reason::none;
    spdlog::log(well ? spdlog::level::info : spdlog::level::warn, "status: {}", status_text());
  });
}

void Coordinator::on_status(client::Status status) {
  notifier_.on_status(status);
  asio::post(io_, [this, status] {
    status_ = status;
    was_fresh_ |= status == client::Status::fresh;
    router_.review();
    update_in_step();
    drive_all({});
  });
}

void Coordinator::on_route(client::Route route) {
  notifier_.on_route(route);
  spdlog::log(route == client::Route::relay ? spdlog::level::info : spdlog::level::warn,
              "route: {} ({})", to_string(route), explain(route));
}

void Coordinator::on_exposed(const wire::Endpoint& address, const ledger::Hash& block) {
  spdlog::warn(
      "nothing else worked, so block {} leaves from the hidden address {}; it may now be exposed",
      block.hex(), to_string(address));
}

void Coordinator::on_trouble(const runner::Trouble& trouble) {
  notifier_.on_trouble(trouble);
  spdlog::log(trouble.ended ? spdlog::level::info : spdlog::level::warn, "{}", to_string(trouble));
}

std::vector<runner::Trouble> Coordinator::node_troubles() const {
  std::vector<runner::Trouble> troubles;
  const auto add = [&](const std::string& subject, std::string_view problem) {
    troubles.push_back(
        {runner::Trouble::Kind::node, subject, fmt::format("{} {}", subject, problem)});
  };
  std::set<std::string> connected;
  for (const auto& [id, node] : nodes_) {
    if (node->peer->lags()) add(node->name, "lags behind the relays' tip");
    if (node->peer->ready() && node->dialler != nullptr)
      connected.insert(node->dialler->address().text());
  }
  for (const monitor::HostPort& address : dialled_) {
    if (!connected.contains(address.text())) add("node " + address.text(), "is not connected");
  }
  if (dialled_.empty() && had_node_ && count_nodes(&Peer::is_node) == 0)
    add("no node", "is connected");
  for (const RpcNodes::Node& node : rpc_nodes_) {
    if (!node.rpc.failure().empty()) {
      add("the node at " + node.rpc.name(), "does not answer: " + node.rpc.failure());
    } else if (!node.feed.failure().empty()) {
      add("the node at " + node.rpc.name(), node.feed.failure());
    }
  }
  return troubles;
}

void Coordinator::on_announcement(const wire::Announcement& announcement) {
  asio::post(io_, [this, relay = announcement.relay, work = announcement.holdings.work] {
    announced_[relay] = work;
    if (in_step_) return;
    update_in_step();
    drive_all({});
  });
}

void Coordinator::on_roster(const wire::RosterPtr& roster) {
  spdlog::info("the signed roster of serial {} is in force", roster->serial());
}

void Coordinator::update_relay_tips(const std::vector<client::RelayView>& relays) {
  relay_tips_.clear();
  for (const client::RelayView& relay : relays) {
    if (!relay.reachable) continue;
    relay_tips_.push_back({relay.id, relay.held_tip, relay.held_work.value_or(ledger::Work{})});
  }
}

// The bridge is level with the relays while it is not stale, or knows the tip of each that answers.
// At the start that may hold before the tip has come, so it is in step only once the tip has
// reached an announced one, or a block that it lacked would have made it stale.
void Coordinator::update_in_step() {
  const auto is_known = [&](const RelayTip& each) { return chain_.find(each.tip) != nullptr; };
  const auto reached = [&](const auto& relay) { return relay.second <= chain_.tip().work; };
  const Instant now = monotonic_now();
  const bool follows = status_ && *status_ != client::Status::stale;
  const bool is_level =
      follows || (!relay_tips_.empty() && std::ranges::all_of(relay_tips_, is_known));
  level_since_ = is_level ? std::min(level_since_, now) : kNever;
  in_step_ = is_level && (in_step_ || now - level_since_ > wire::kWordLife ||
                          (follows && std::ranges::any_of(announced_, reached)));
}

void Coordinator::submit(ledger::BlockPtr block, Duration timeout, bool is_pools,
                         const Done& done) {
  if (chain_.find(block->header().parent) != nullptr) pools_block_ = block->hash();
  if (!is_pools) held_back_.insert(block->hash());
  submit_in(++last_id_, std::move(block), Way::pool, "pool software", done,
            {.timeout = timeout, .ends_branch = true, .foreign = !is_pools});
}

void Coordinator::submit_in(uint64_t lane, ledger::BlockPtr block, Way way, std::string source,
                            const Done& done, client::SubmitOptions options) {
  if (chain_.find(block->hash()) == nullptr) arrivals_.on_local(block->hash(), way, wall_now());
  own_blocks_.on_submitting(*block, way, wall_now());
  // The relays that rejected its branch may lie or be out of date, so the pool's is worth a try.
  const bool may_be_pools =
      pool_blocks_.contains(block->hash()) || rpc_nodes_.empty() || rpc_nodes_.best_is_rejected();
  options.rejected = rejected_.on_submitting(block->header(), may_be_pools) && way != Way::pool;
  options.foreign |= options.rejected;
  under_way_.emplace(block->hash(), lane);
  options.claim = pool_blocks_.was_given(block->hash()) ? wire::Claim::mined : wire::Claim::unknown;
  // NOLINTNEXTLINE(*NewDeleteLeaks): the analyser loses track inside std::function.
  auto record = [this, source = std::move(source), done, way, header = block->header(),
                 since = monotonic_now()](const client::SubmitResult& result) {
    under_way_.extract(result.block);
    held_back_.erase(result.block);
    if (!done(result)) return;
    if (pools_block_ == result.block) pools_block_ = {};
    ++results_[result.state];
    if (result.state == State::saved) {
      const Duration took = monotonic_now() - since;
      save_time_.Observe(to_seconds(took));
      own_blocks_.on_saved(result.block, took);
      spdlog::info("block {} from {} is saved after {} ms", result.block.hex(), source, took / 1ms);
    } else {
      spdlog::warn("block {} from {} is {}: {}", result.block.hex(), source,
                   result.state == State::rejected     ? "rejected"
                   : result.state == State::not_judged ? "not judged"
                                                       : "not confirmed",
                   result.reason);
    }
    if (result.state == State::rejected) {
      own_blocks_.review(chain_);
      // Pool software may have left out witnesses that the node's copy has.
      if (way == Way::node && rejected_.on_rejected(header, top_of_nodes()))
        std::ranges::for_each(rpc_nodes_, RpcNodes::ask_now);
      own_blocks_.on_rejected(result.block);
    }
    own_blocks_.review(chain_);
  };
  runner_.submit(
      std::move(block),
      [this, record](const auto& result) { asio::post(io_, [record, result] { record(result); }); },
      std::move(options), lane);
}

void Coordinator::fetch(const ledger::Hash& block) {
  runner_.fetch(block, [this, block] { asio::post(io_, [this, block] { seek_header(block); }); });
}

// It may lie below the root, so the block is gone only if no relay has older headers. Until then
// the node's sender fetches it again.
void Coordinator::seek_header(const ledger::Hash& block) {
  const auto look = [this, block](const ledger::HeaderTree& headers, const auto& older) {
    const ledger::Entry* entry = headers.find(block);
    if (entry != nullptr && entry->parent != nullptr) return;
    if (older.answer != runner::Whereabouts::Answer::nobody_knows) return;
    asio::post(io_, [this, block] { drive_all([&](Peer& peer) { peer.on_unavailable(block); }); });
  };
  runner_.locate(chain_.root().header.parent, look);
}

// A node that is fetching old blocks as a peer is not given them twice.
bool Coordinator::fetch_for_feed(const ledger::Hash& block) {
  const ledger::Entry* entry = chain_.find(block);
  const auto is_fetching = [](const auto& node) {
    return node.second->peer->is_fetching(monotonic_now());
  };
  if (entry == nullptr || (!is_recent(*entry, chain_) && std::ranges::any_of(nodes_, is_fetching)))
    return false;
  entry == &chain_.root() ? reach_back() : runner_.fetch(block);
  return entry != &chain_.root();
}

void Coordinator::reach_back() {
  if (chain_.root().height > 0) runner_.reach_back();
}

void Coordinator::update_services(const runner::Snapshot& client) {
  std::optional<ledger::Height> lowest = client.lowest_block;
  // A node may connect before the first tip has come.
  ledger::Height tip = chain_.tip().height;
  for (const client::RelayView& relay : client.relays)
    tip = std::max(tip, relay.height.value_or(0));
  // A node must be served although no relay answers.
  if (!lowest && !services_.truth() && monotonic_now() - started_ >= kRelaysTime) lowest = 1;
  if (lowest) services_.set_held(*lowest, tip);
}

size_t Coordinator::count_nodes(bool (Peer::*is)() const) const {
  return std::ranges::count_if(nodes_, [&](auto& node) { return (*node.second->peer.*is)(); });
}

}  // namespace tessera::bridge
