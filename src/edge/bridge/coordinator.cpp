#include "bridge/coordinator.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "base/error.h"
#include "bridge/message_stream.h"

namespace tessera::bridge {
namespace {

namespace asio = boost::asio;
using State = client::SubmitResult::State;

constexpr Duration kTick = 250ms;
// After the start, for the relays to say what they hold.
constexpr Duration kRelaysTime = 2500ms;
// Nodes announce a transaction within seconds of each other; this is over ten minutes' worth.
constexpr size_t kClaimsPerGeneration = 100'000;
// Transactions go to the client in batches: one datagram lists 128 of them.
constexpr Duration kBatchTime = 20ms;

std::optional<Magic> magic_for(const ledger::ChainParams& chain, const Options& options) {
  if (options.magic) return options.magic;
  if (chain.genesis == ledger::ChainParams::regtest().genesis) return kRegtestMagic;
  if (options.connect.empty()) return std::nullopt;
  throw InputError(
      "--connect needs --magic on the chain \"{}\": the four bytes that start the node's messages",
      chain.name);
}

prometheus::Histogram& add_histogram(prometheus::Registry& registry, const std::string& name,
                                     const std::string& help) {
  return prometheus::BuildHistogram().Name(name).Help(help).Register(registry).Add(
      {}, std::vector{0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0});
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
    peer.emplace(
        *link, *this,
        PeerOptions{dialler != nullptr, coordinator.send_all_transactions_, coordinator.nonce_},
        monotonic_now(), wall_now());
  }
  ~Node() override { link->close(); }

  const ChainView& chain() const override { return coordinator_.chain_; }
  const ledger::ChainParams& params() const override { return coordinator_.params(); }
  const Services& services() const override { return coordinator_.services_; }
  bool in_step() const override { return coordinator_.in_step_; }
  void fetch(const ledger::Hash& block) override { coordinator_.fetch(block); }
  void reach_back() override { coordinator_.reach_back(); }
  bool claim_transaction(const ledger::Hash& txid) override {
    return coordinator_.claim_transaction(txid);
  }
  void warn(std::string_view problem) override { spdlog::warn("{} {}", name, problem); }
  void record_delay(Duration delay) override {
    coordinator_.node_delay_.Observe(to_seconds(delay));
  }

  bool has_room_to_submit() const override { return coordinator_.submitted_.has_room(); }

  void submit(ledger::BlockPtr block, bool in_order) override {
    const Quota::Share share = coordinator_.submitted_.take(block->bytes().size());
    const auto done = [&coordinator = coordinator_, id = id_, share](const auto& result) {
      coordinator.drive(id, [&](Peer& each) { each.on_submitted(result, monotonic_now()); });
    };
    coordinator_.submit_in(in_order ? id_ : ++coordinator_.last_id_, std::move(block), name, done);
  }

  void add_transaction(ledger::TxPtr transaction, bool announced) override {
    if (coordinator_.is_pool_ && (announced || coordinator_.send_all_transactions_))
      ahead_[announced ? client::Audience::everyone : client::Audience::relays].push_back(
          transaction);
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
    for (auto& [audience, transactions] : std::exchange(ahead_, {})) {
      coordinator_.sent_ahead_ += transactions.size();
      coordinator_.runner_.send_ahead(std::move(transactions), audience);
    }
  }

  Coordinator& coordinator_;
  const uint64_t id_;
  asio::steady_timer batch_timer_;
  std::vector<ledger::TxPtr> received_;
  std::map<client::Audience, std::vector<ledger::TxPtr>> ahead_;
};

Coordinator::Coordinator(asio::io_context& io, runner::Options client, const Options& options)
    : io_(io),
      ticker_(io),
      roster_(client.roster),
      magic_(magic_for(roster_->chain, options)),
      is_pool_(client.pool_key.has_value()),
      send_all_transactions_(options.send_all_transactions),
      nonce_(Reader(wire::SecretKey::random_seed()).get<uint64_t>()),
      notifier_(options.notify, {}),
      runner_(std::move(client), *this, runner::Runner::Delivery::at_once),
      chain_(runner_.root()),
      node_delay_(add_histogram(registry_, "tessera_bridge_node_delay_seconds",
                                "From the bridge holding a new tip to a node having processed it")),
      save_time_(add_histogram(registry_, "tessera_bridge_save_seconds",
                               "From the bridge holding a block to two relays having saved it")) {
  if (options.node_rpc) {
    node_rpc_.emplace(io.get_executor(), *options.node_rpc, options.node_rpc_credentials);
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
  const auto mute =
      std::ranges::find_if(nodes_, [](const auto& node) { return !node.second->peer->ready(); });
  if (mute == nodes_.end()) return false;
  drop(mute->first, "it has not finished the handshake, and another node needs its place");
  return true;
}

void Coordinator::drive(uint64_t node, const std::function<void(Peer&)>& action) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return;
  try {
    Peer& peer = *found->second->peer;
    const bool was_ready = peer.ready();
    if (action) action(peer);
    peer.advance(monotonic_now());
    if (peer.ready() && !was_ready) found->second->log_connection();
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
  if (dropped->dialler != nullptr) dropped->dialler->redial();
}

void Coordinator::tick() {
  update_services();
  drive_all({});
  ticker_.expires_after(kTick);
  ticker_.async_wait([this](boost::system::error_code) { tick(); });
}

void Coordinator::on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) {
  asio::post(io_, [this, block, &entry] {
    const bool is_side = chain_.add_block(block, entry) && entry.work <= chain_.tip().work;
    drive_all([&](Peer& peer) {
      peer.on_block(block);
      if (is_side) peer.on_side_block(entry);
    });
    // Older ones are only passing through, for a node that catches up.
    const bool is_recent = entry.height + wire::kForkWindow >= chain_.tip().height;
    if (node_rpc_ && is_recent) node_rpc_->on_block(block, entry);
  });
  notifier_.on_block(block, entry);
}

void Coordinator::on_tip(const ledger::Entry& entry) {
  asio::post(io_, [this, &entry, now = monotonic_now()] {
    chain_.set_tip(entry);
    update_in_step();
    drive_all([&](Peer& peer) { peer.on_tip(now); });
    if (node_rpc_) node_rpc_->on_tip(entry);
    spdlog::info("tip {} at height {}", entry.hash.hex(), entry.height);
  });
  notifier_.on_tip(entry);
}

void Coordinator::on_root(const ledger::Entry& root, const ledger::Entry& tip) {
  notifier_.on_root(root, tip);
  asio::post(io_, [this, &root, &tip] {
    chain_.set_root(root, tip);
    // A node's whole chain is not submitted merely because the bridge has no tip for the moment.
    in_step_ = false;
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
    update_in_step();
    drive_all({});
  });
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

// In step from the moment when the tip has reached some relay's, for as long as relays answer.
void Coordinator::update_in_step() {
  const auto reached = [&](const auto& relay) { return relay.second <= chain_.tip().work; };
  in_step_ = status_ && *status_ != client::Status::stale &&
             (in_step_ || std::ranges::any_of(announced_, reached));
}

void Coordinator::submit(ledger::BlockPtr block, std::string source,
                         const runner::Runner::SubmitHandler& done) {
  submit_in(++last_id_, std::move(block), std::move(source), done);
}

void Coordinator::submit_in(uint64_t lane, ledger::BlockPtr block, std::string source,
                            const runner::Runner::SubmitHandler& done) {
  // NOLINTNEXTLINE(*NewDeleteLeaks): the analyser loses track inside std::function.
  auto record = [this, source = std::move(source), done,
                 since = monotonic_now()](const client::SubmitResult& result) {
    done(result);
    ++results_[result.state];
    if (result.state == State::saved) {
      save_time_.Observe(to_seconds(monotonic_now() - since));
      spdlog::info("block {} from {} is saved", result.block.hex(), source);
    } else {
      spdlog::warn("block {} from {} is {}: {}", result.block.hex(), source,
                   result.state == State::rejected ? "rejected" : "not saved", result.reason);
    }
  };
  runner_.submit(
      std::move(block),
      [this, record](const auto& result) { asio::post(io_, [record, result] { record(result); }); },
      {}, lane);
}

void Coordinator::fetch(const ledger::Hash& block) {
  runner_.fetch(block, [this, block] {
    asio::post(io_, [this, block] {
      // Its header may lie below the root. The node's sender fetches it again.
      reach_back();
      if (chain_.root().height > 0 && monotonic_now() - *reached_back_ < Peer::kReachBackTime)
        return;
      drive_all([&](Peer& peer) { peer.on_unavailable(block); });
    });
  });
}

void Coordinator::reach_back() {
  if (!reached_back_) reached_back_ = monotonic_now();
  if (chain_.root().height > 0) runner_.reach_back();
}

void Coordinator::update_services() {
  std::optional<ledger::Height> lowest = runner_.snapshot().lowest_block;
  // A node must be served although no relay answers.
  if (!lowest && !services_.truth() && monotonic_now() - started_ >= kRelaysTime) lowest = 1;
  if (lowest) services_.set_held(*lowest, chain_.tip().height);
}

bool Coordinator::claim_transaction(const ledger::Hash& txid) {
  auto& [newer, older] = claimed_;
  if (newer.size() == kClaimsPerGeneration) older = std::exchange(newer, {});
  return !older.contains(txid) && newer.insert(txid).second;
}

size_t Coordinator::count_nodes(bool (Peer::*is)() const) const {
  return std::ranges::count_if(nodes_, [&](auto& node) { return (*node.second->peer.*is)(); });
}

}  // namespace tessera::bridge
