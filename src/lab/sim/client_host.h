// A machine that runs the production client, and tells the observer what that reports.
#pragma once

#include <set>

#include "adversary/rogue.h"
#include "client/client.h"
#include "sim/blocks.h"
#include "sim/hidden_line.h"
#include "sim/network.h"
#include "sim/process.h"
#include "sim/send_meter.h"
#include "swarm/known_blocks.h"
#include "transfer/assembler.h"

namespace tessera::sim {

class World;

struct ClientSpec {
  std::optional<size_t> pool_key;  // an index into the roster's pools
  Line line;
  size_t addresses = 1;
  bool knows_prefix = true;  // starts with the prefix's headers, and not the genesis alone
  uint32_t history = 0;
  bool forecasts = true;
  std::optional<double> serves_mbit;
  bool shared_as = false;       // see World::new_endpoint()
  double known_tx = 0;          // with World::known: the chance that it holds any one transaction
  Duration batch_time = kTurn;  // see Process
  size_t hidden_addresses = 0;
  std::optional<double> serves_gb_per_day;  // in place of the default
  std::string site;
};

// The verdict on each signed announcement seen so far.
using AnnouncementMemo = std::map<Bytes, std::optional<wire::Announcement>>;

class ClientHost final : client::Listener, wire::Outbox {
 public:
  ClientHost(World& world, size_t index, const ClientSpec& spec);

  void start();
  // Without `keep_state` the next start is that of a new client.
  void stop(bool keep_state = true);
  void pause();
  void resume();
  // As a NAT does, and without telling the client. A serving port is forwarded, and stays.
  void change_port();
  void set_skew(Duration skew);

  // From its next start on.
  void name_neighbour(const ClientHost& server) { named_.push_back(server.serving_port()); }
  // It must serve, and not be running.
  void move_serving_port();
  // It must serve. It stays so across restarts.
  void turn_rogue(adversary::RogueKind kind);

  // These do nothing unless the client runs.
  void submit(const Block& block, const client::SubmitOptions& options = {});
  void send_ahead(const std::vector<ledger::TxPtr>& transactions,
                  client::Audience audience = client::Audience::relays);
  void mine_on(const ledger::Hash& block);
  // Until its next start.
  void set_roster(const wire::Roster& roster);
  // Puts them in its mempool.
  void learn(const std::vector<ledger::TxPtr>& transactions);

  size_t index() const { return index_; }
  HostId host() const { return host_; }
  const ClientSpec& spec() const { return spec_; }
  const std::vector<wire::Endpoint>& locals() const { return port_.locals; }
  const wire::Endpoint& serving_port() const { return port_.locals.back(); }
  bool rogue() const { return rogue_kind_.has_value(); }
  // Whether that is among its neighbours, with the port on which it serves at present.
  bool knows(const ClientHost& server) const;
  const std::vector<wire::Endpoint>& neighbours() const { return known_; }
  swarm::MempoolShare share() const;
  const SendMeter& meter() const { return meter_; }
  bool running() const { return process_.running(); }
  // The one at the public addresses.
  const client::Client& client() const { return std::as_const(*client_).own(); }
  const client::JoinedClient& joined() const { return *client_; }
  std::optional<client::Status> status() const { return status_; }
  bool holds(const Block& block) const { return held_.contains(block.hash); }
  // The pages of forecasts that it has reported.
  const std::set<ledger::Hash>& pages() const { return pages_; }
  // The last one that it reported, across restarts that kept its state.
  const Block* tip() const { return tip_; }
  // Null until the submission has ended.
  const client::SubmitResult* result(const Block& block) const;

  Clock clock;
  std::deque<HiddenLine> hidden;

 private:
  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) override;
  void on_page(const ledger::BlockPtr& page) override { pages_.insert(page->hash()); }
  void on_tip_announced(const ledger::Entry& entry) override;
  void on_tip(const ledger::Entry& entry) override;
  void on_status(client::Status status) override;
  void on_announcement(const wire::Announcement& announcement) override;
  void on_submitted(const client::SubmitResult& result) override;
  void on_unconfirmed(const ledger::Hash& block) override;
  void on_exposed(const wire::Endpoint& address, const ledger::Hash& block) override;
  void send_train(const wire::Path& path, ByteView train, size_t stride) override;
  void on_header(const ledger::Entry& entry) override;
  void on_root(const ledger::Entry& root, const ledger::Entry& tip) override;
  void on_neighbours(const std::vector<wire::Endpoint>& known) override;

  std::unique_ptr<transfer::Assembler> make_assembler(bool has_mempool);
  Instant advance();
  const adversary::Forgery* forgery();
  void forget();
  void learn_header(const ledger::Header& header);
  void listen();
  const std::string& name() const;

  World& world_;
  size_t index_;
  ClientSpec spec_;
  HostId host_;
  Port port_;
  Process process_;
  SendMeter meter_;
  transfer::Mempool mempool_;
  std::unique_ptr<transfer::Assembler> assembler_;
  std::vector<wire::Endpoint> named_;
  std::vector<wire::Endpoint> known_;
  std::optional<adversary::RogueKind> rogue_kind_;
  std::map<const Block*, adversary::Forgery> forgeries_;  // by parent
  std::unique_ptr<swarm::Middleman> middleman_;           // It lets all pass until it turns.
  std::unique_ptr<client::JoinedClient> client_;
  bool from_relay_ = false;  // the datagram that the client is reading
  std::optional<client::Status> status_;
  std::map<ledger::Hash, client::SubmitResult> results_;
  std::set<ledger::Hash> unconfirmed_;
  std::set<ledger::Hash> pages_;

  // What survives a restart.
  client::Memory memory_;
  ledger::Anchor root_;
  std::vector<ledger::Header> headers_;
  std::set<ledger::Hash> held_;
  const Block* tip_ = nullptr;
};

}  // namespace tessera::sim
