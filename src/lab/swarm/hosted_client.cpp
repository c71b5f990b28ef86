#include "swarm/hosted_client.h"

#include "base/error.h"
#include "client/risk.h"
#include "swarm/charging_assembler.h"
#include "swarm/delivery_log.h"

namespace tessera::swarm {
namespace {

std::shared_ptr<const ledger::HeaderTree> prefix_tree(const Setup& setup) {
  auto tree = std::make_shared<ledger::HeaderTree>(setup.roster->chain);
  for (const ledger::Header& header : setup.prefix) {
    const ledger::HeaderVerdict verdict = tree->add(header, WallTime::max());
    if (verdict != ledger::HeaderVerdict::ok) {
      throw InputError("block {} of the clients' prefix does not fit the roster's chain: {}",
                       tree->size(), to_string(verdict));
    }
  }
  return tree;
}

client::Options options_of(const SharedState& shared, ClientId id,
                           std::vector<wire::Endpoint> locals) {
  const ClientSpec& spec = shared.setup.clients[id];
  locals.resize(locals.size() - spec.hidden_addresses.size());
  SmallDice secrets(scramble(shared.setup.seed), id);
  client::Options options{.roster = shared.setup.roster,
                          .locals = std::move(locals),
                          .pool_key = spec.pool_key,
                          .randomness = shared.setup.venue->secret(secrets),
                          .headers = spec.knows_prefix ? shared.headers : nullptr,
                          .memory = spec.knows_prefix ? shared.memory() : client::Memory{}};
  if (spec.serves_mbit)
    options.serve = {static_cast<uint16_t>(spec.addresses.size()), *spec.serves_mbit};
  if (options.serve && spec.day) {
    const auto began = shared.setup.venue->wall() - spec.day->gone;
    options.memory.served_day = std::chrono::floor<std::chrono::days>(began);
    options.memory.served_bytes = spec.day->served_bytes;
    options.serve->day_begins = began - options.memory.served_day;
  }
  return options;
}

// The plain node at a hidden address, which has no mempool.
struct HiddenNode final : client::Listener {
  HiddenNode(SharedState& its_shared, ClientId its_id, size_t its_number,
             const wire::Endpoint& port, SharedChecks& announcements, Counters& counters)
      : shared(its_shared),
        id(its_id),
        number(its_number),
        local(port),
        assembler(*shared.setup.venue, shared.blocks, {0, SmallDice(~shared.setup.seed, id), id},
                  announcements, counters) {}

  void on_neighbours(const std::vector<wire::Endpoint>& known) override {
    shared.log_neighbours(id, known, number);
  }
  client::HiddenAddress address() {
    const bool knows = shared.setup.clients[id].knows_prefix;
    return {local,
            &assembler,
            this,
            shared.setup.roster,
            knows ? shared.headers : nullptr,
            knows ? shared.memory() : client::Memory{}};
  }

  SharedState& shared;
  ClientId id;
  size_t number;
  wire::Endpoint local;
  ChargingAssembler assembler;
  bool exposed = false;
};

class LibraryClient final : public HostedClient, client::Listener, wire::Outbox {
 public:
  LibraryClient(SharedState& shared, ClientId id, std::vector<wire::Endpoint> locals,
                wire::Outbox& link, SharedChecks& announcements, Counters& counters)
      : shared_(shared),
        id_(id),
        serving_port_(shared.setup.clients[id].serves_mbit ? locals.size() - 1 : SIZE_MAX),
        assembler_(*shared.setup.venue, shared.blocks, shared.share_of(id), announcements,
                   counters),
        middleman_(shared.setup.clients[id].middleman ? shared.setup.clients[id].middleman(link)
                                                      : nullptr),
        link_(middleman_ ? *middleman_ : link),
        client_(options_of(shared, id, locals), hide(locals, announcements, counters), *this,
                assembler_, *this, shared.setup.venue->now()) {}

  void receive(const wire::Path& path, ByteView datagram, Instant arrived) override {
    const auto passed = middleman_ ? middleman_->receive(path, datagram, arrived) : datagram;
    if (!passed) return;
    // The datagram that starts a wait is logged, and so is the one that ends it.
    const bool logged = logs(path);
    if (logged) deliveries_.on_receive(path.remote, *passed, arrived);
    client_.receive(path, *passed, arrived);
    if (!logged && logs(path)) deliveries_.on_receive(path.remote, *passed, arrived);
  }
  bool take(const wire::Path& path, const transfer::Pieces& pieces) override {
    if (middleman_ || !client_.receive(path, pieces)) return false;
    if (logs(path)) deliveries_.on_receive(path.remote, pieces);
    return true;
  }
  Instant advance(Instant now) override {
    const Instant middleman_due = middleman_ ? middleman_->advance(now) : kNever;
    const Instant due = client_.advance(now, shared_.setup.venue->wall());
    if (now >= risk_due_) review_risk(now);
    return std::min(middleman_due, due);
  }
  client::JoinedClient* client() override { return &client_; }
  std::vector<model::Exchange> exchanges(Instant origin) const override {
    Peers peers(*shared_.setup.roster, shared_.book);
    return deliveries_.exchanges(origin, [&](const wire::Endpoint& remote) {
      const Peer peer = peers.at(remote);
      if (peer.kind == Peer::Kind::outsider) return to_string(remote);
      return fmt::format("{} {}", peer.kind == Peer::Kind::relay ? "relay" : "client", peer.index);
    });
  }
  bool has_exposed(size_t hidden) const override { return hidden_[hidden]->exposed; }

  uint64_t admitted_by(Instant now) const override {
    const auto admitting = [&](const client::Client& client) {
      uint64_t relays = 0;
      for (const client::RelayView& view : client.relays(now)) {
        if (view.admitted && view.advertising) relays |= relay_bit(*shared_.setup.roster, view.id);
      }
      return relays;
    };
    uint64_t relays = admitting(client_.own());
    for (size_t i = 0; i < hidden_.size(); ++i) relays &= admitting(client_.hidden(i));
    return relays;
  }

 private:
  using Kind = Record::Kind;

  Instant now() const { return shared_.setup.venue->now(); }
  // As an exchange with the default limits would. It wakes no client, since each polls as often.
  void review_risk(Instant now) {
    risk_due_ = now + 500ms;
    const auto risk = risk_.update(
        {client_.headers(), client_.tip(), client_.status(), true, client_.dark_mining(now)}, now);
    if (risk && std::exchange(hold_, risk->hold) != risk->hold)
      shared_.log.add({.kind = Kind::hold, .client = id_, .reason = std::string(to_string(hold_))});
  }
  // What it does for others as a server is no part of its own wait.
  bool logs(const wire::Path& path) const {
    return deliveries_.lacks_a_block() && path.local != serving_port_;
  }
  void send_train(const wire::Path& path, ByteView train, size_t stride) override {
    if (logs(path)) deliveries_.on_send(path.remote, train, stride, now());
    link_.send_train(path, train, stride);
  }
  Instant takes_request_at() const override { return link_.takes_request_at(); }

  std::vector<client::HiddenAddress> hide(std::span<const wire::Endpoint> locals,
                                          SharedChecks& announcements, Counters& counters) {
    std::vector<client::HiddenAddress> addresses;
    for (const auto& local : locals.last(shared_.setup.clients[id_].hidden_addresses.size())) {
      hidden_.push_back(std::make_unique<HiddenNode>(shared_, id_, hidden_.size(), local,
                                                     announcements, counters));
      addresses.push_back(hidden_.back()->address());
    }
    return addresses;
  }

  void on_exposed(const wire::Endpoint& address, const ledger::Hash& block) override {
    for (const auto& node : hidden_) {
      if (node->local != address) continue;
      node->exposed = true;
      shared_.log.add(
          {.kind = Kind::left_hidden, .client = id_, .block = block, .seq = node->number});
    }
  }
  void on_neighbours(const std::vector<wire::Endpoint>& known) override {
    shared_.log_neighbours(id_, known);
  }

  void on_announcement(const wire::Announcement& announcement) override {
    deliveries_.on_announcement(announcement.relay, announcement.holdings.tip.header);
  }
  void on_header(const ledger::Entry& entry) override {
    deliveries_.on_header(entry.header, entry.hash, now());
  }
  void on_block(const ledger::BlockPtr& /*block*/, const ledger::Entry& entry) override {
    shared_.log.add({.kind = Kind::have,
                     .client = id_,
                     .block = entry.hash,
                     .arrival = deliveries_.on_block(entry.hash, now())});
  }
  void on_tip(const ledger::Entry& entry) override {
    shared_.log.add({.kind = Kind::tip, .client = id_, .block = entry.hash, .work = entry.work});
  }
  void on_roster(const wire::RosterPtr& roster) override {
    shared_.log.add({.kind = Kind::roster, .client = id_, .seq = roster->serial()});
  }
  void on_status(client::Status status) override {
    shared_.log.add({.kind = Kind::status, .client = id_, .status = status});
  }
  void on_submitted(const client::SubmitResult& result) override {
    const bool saved = result.state == client::SubmitResult::State::saved;
    shared_.log.add({.kind = saved ? Kind::saved : Kind::unsaved,
                     .client = id_,
                     .block = result.block,
                     .receipts = result.receipts,
                     .reason = result.reason});
  }

  SharedState& shared_;
  ClientId id_;
  size_t serving_port_;
  DeliveryLog deliveries_;
  ChargingAssembler assembler_;
  std::unique_ptr<Middleman> middleman_;
  wire::Outbox& link_;
  std::vector<std::unique_ptr<HiddenNode>> hidden_;
  client::JoinedClient client_;
  client::RiskWatch risk_{{}, {}};
  client::Risk::Hold hold_ = client::Risk::Hold::none;
  Instant risk_due_ = kLongAgo;
};

}  // namespace

SharedState::SharedState(Setup from)
    : setup(std::move(from)),
      headers(prefix_tree(setup)),
      blocks(setup.seed, setup.other_transactions),
      log(*setup.venue) {
  for (ClientId id = 0; id < setup.clients.size(); ++id) {
    if (!setup.clients[id].elsewhere) continue;
    for (const wire::Endpoint& port : setup.clients[id].fixed_ports) book.add(port, {.client = id});
  }
}

MempoolShare SharedState::share_of(ClientId client) const {
  return {setup.clients[client].known_tx, SmallDice(~setup.seed, client), client};
}

client::Memory SharedState::memory() const { return {.tip = headers->best()->hash}; }

void SharedState::log_neighbours(ClientId client, std::span<const wire::Endpoint> serving_ports,
                                 std::optional<size_t> hidden) {
  Record record{.kind = hidden ? Record::Kind::hidden_neighbours : Record::Kind::neighbours,
                .client = client,
                .seq = hidden.value_or(0)};
  for (const wire::Endpoint& port : serving_ports) {
    if (const auto server = book.find(port)) {
      record.servers.push_back(server->client);
    } else {
      record.ports.push_back(port);
    }
  }
  log.add(std::move(record));
}

uint64_t relay_bit(const wire::Roster& roster, wire::RelayId id) {
  const wire::RosterRelay* relay = roster.find(id);
  return relay == nullptr ? 0 : uint64_t{1} << (relay - roster.relays.data());
}

std::unique_ptr<HostedClient> make_library_client(SharedState& shared, ClientId id,
                                                  std::vector<wire::Endpoint> locals,
                                                  wire::Outbox& link, SharedChecks& announcements,
                                                  Counters& counters) {
  return std::make_unique<LibraryClient>(shared, id, std::move(locals), link, announcements,
                                         counters);
}

}  // namespace tessera::swarm
