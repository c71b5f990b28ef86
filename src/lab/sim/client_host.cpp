#include "sim/client_host.h"

#include "sim/world.h"

namespace tessera::sim {
namespace {

constexpr uint16_t kServingPort = 9400;

// Tells the observer which attestations the client takes, and checks each announcement once.
template <class Assembler>
class Watched final : public Assembler {
 public:
  template <class... Args>
  Watched(World& world, const ClientHost& host, Args&&... args)
      : Assembler(std::forward<Args>(args)...), world_(world), host_(host) {}

  std::optional<wire::Attestation> verify_attestation(ByteView bytes,
                                                      const wire::Roster& roster) override {
    const auto attestation = Assembler::verify_attestation(bytes, roster);
    if (attestation) world_.observer.client_took(host_, *attestation);
    return attestation;
  }
  std::optional<wire::Announcement> verify_announcement(ByteView bytes,
                                                        const wire::Roster& roster) override {
    const auto [entry, is_new] = world_.announcements.try_emplace({bytes.begin(), bytes.end()});
    if (is_new) entry->second = Assembler::verify_announcement(bytes, roster);
    return entry->second;
  }

 private:
  World& world_;
  const ClientHost& host_;
};

}  // namespace

ClientHost::ClientHost(World& world, size_t index, const ClientSpec& spec)
    : clock{world.scheduler, world.random.between(1s, 1000h)},
      world_(world),
      index_(index),
      spec_(spec),
      host_(
          world.network.add_host(fmt::format("{}{}", spec.pool_key ? 'p' : 'c', index), spec.line)),
      port_(world.network, host_, {}),
      process_(world.scheduler, clock, [this] { return advance(); }),
      meter_(world.scheduler, world.send_bounds, spec.pool_key ? Sender::pool : Sender::node,
             spec.serves_mbit ? std::optional<uint16_t>(spec.addresses) : std::nullopt),
      assembler_(make_assembler(true)) {
  while (port_.locals.size() < spec.addresses)
    port_.locals.push_back(world.new_endpoint(spec.shared_as));
  if (spec.serves_mbit)
    port_.locals.emplace_back(wire::Endpoint(port_.locals.front())).port = kServingPort;
  while (hidden.size() < spec.hidden_addresses)
    hidden.emplace_back(world, *this, hidden.size(), make_assembler(false));
  process_.batch_time = spec.batch_time;
  listen();
  forget();
}

std::unique_ptr<transfer::Assembler> ClientHost::make_assembler(bool has_mempool) {
  if (!world_.known)
    return std::make_unique<Watched<transfer::Assembler>>(world_, *this,
                                                          has_mempool ? &mempool_ : nullptr);
  return std::make_unique<Watched<swarm::SharedAssembler>>(
      world_, *this, *world_.known,
      has_mempool ? share() : swarm::MempoolShare{0, model::SmallDice(0, 0)}, world_.shared_checks,
      world_.shared_counters);
}

swarm::MempoolShare ClientHost::share() const {
  return {spec_.known_tx, model::SmallDice(~world_.options.seed, index_)};
}

const std::string& ClientHost::name() const { return world_.network.name(host_); }

void ClientHost::listen() {
  const auto take = [this](const wire::Path& path, const Packet& packet) {
    process_.post_datagram([this, path, packet, arrived = clock.now()] {
      from_relay_ = packet.from < world_.relays.size();
      const ByteView bytes = packet.bytes;
      if (const auto passed = middleman_ ? middleman_->receive(path, bytes, arrived) : bytes)
        client_->receive(path, *passed, arrived);
    });
  };
  port_.listen(take);
  for (auto local = static_cast<uint16_t>(port_.locals.size()); HiddenLine & line : hidden) {
    line.listen([take, local](const wire::Path& path, const Packet& packet) {
      take({path.remote, local}, packet);
    });
    ++local;
  }
}

void ClientHost::send_train(const wire::Path& path, ByteView train, size_t stride) {
  if (path.local < port_.locals.size()) return meter_.send_train(path, train, stride);
  hidden[path.local - port_.locals.size()].send(path.remote, train, stride);
}

void ClientHost::on_exposed(const wire::Endpoint& address, const ledger::Hash& block) {
  std::ranges::find(hidden, address, &HiddenLine::address)->expose(block);
}

Instant ClientHost::advance() {
  const Instant middleman_due = middleman_ ? middleman_->advance(clock.now()) : kNever;
  const Instant due = client_->advance(clock.now(), clock.wall());
  client_->check();
  return std::min(middleman_due, due);
}

const adversary::Forgery* ClientHost::forgery() {
  const Block& base = world_.blocks.prefix_tip();
  const Block* parent = tip_ != nullptr && tip_->height > base.height ? tip_ : &base;
  if (!forgeries_.contains(parent)) {
    const Block& block = world_.blocks.mine({.parent = parent->hash,
                                             .bytes = 1000,
                                             .time = block_time(world_.now()),
                                             .flaw = miner::Flaw::bad_signature});
    forgeries_.try_emplace(parent, block.bytes, block.work, block.height, *world_.roster);
  }
  return &forgeries_.at(parent);
}

void ClientHost::forget() {
  memory_ = {};
  root_ = ledger::Anchor::genesis(world_.blocks.params());
  headers_.clear();
  held_.clear();
  tip_ = nullptr;
  for (HiddenLine& line : hidden) line.forget();
  if (!spec_.knows_prefix) return;
  for (const ledger::BlockPtr& block : world_.blocks.prefix()) learn_header(block->header());
}

void ClientHost::start() {
  if (process_.alive()) return;
  world_.trace.event("{} starts", name());
  auto headers = std::make_shared<ledger::HeaderTree>(world_.blocks.params(), root_);
  for (const ledger::Header& header : headers_) headers->add(header, WallTime::max());
  client::Options options{.roster = world_.roster,
                          .locals = port_.locals,
                          .randomness = world_.random.seed(),
                          .history = spec_.history,
                          .headers = std::move(headers),
                          .memory = memory_,
                          .neighbours = named_,
                          .forecasts = spec_.forecasts,
                          .site = spec_.site};
  if (spec_.serves_mbit) {
    options.serve = {static_cast<uint16_t>(spec_.addresses), *spec_.serves_mbit};
    if (spec_.serves_gb_per_day) options.serve->gb_per_day = *spec_.serves_gb_per_day;
    middleman_ = adversary::rogue({.serving_local = options.serve->local,
                                   .kind_at = [this](Instant) { return rogue_kind_; },
                                   .forgery_at = [this](Instant) { return forgery(); }},
                                  port_);
  }
  meter_.forward_to(middleman_ ? static_cast<wire::Outbox&>(*middleman_) : port_);
  if (spec_.pool_key) options.pool_key = world_.pool_keys[*spec_.pool_key];
  std::vector<client::HiddenAddress> addresses;
  addresses.reserve(hidden.size());
  for (HiddenLine& line : hidden) addresses.push_back(line.start());
  client_ = std::make_unique<client::JoinedClient>(
      std::move(options), std::move(addresses), static_cast<wire::Outbox&>(*this), *assembler_,
      static_cast<client::Listener&>(*this), clock.now());
  process_.start();
  world_.observer.client_started(*this);
}

void ClientHost::stop(bool keep_state) {
  if (!process_.alive()) return;
  world_.trace.event("{} stops{}", name(), keep_state ? "" : " and loses its state");
  memory_ = client_->memory();
  for (size_t i = 0; i < hidden.size(); ++i) hidden[i].stop(client_->hidden(i).memory());
  process_.kill();
  world_.observer.client_stopped(*this, keep_state);
  client_.reset();
  assembler_->stock() = {};
  known_.clear();
  status_.reset();
  if (!keep_state) forget();
}

void ClientHost::pause() {
  world_.trace.event("{} pauses", name());
  process_.pause();
  world_.observer.review();
}

void ClientHost::resume() {
  world_.trace.event("{} resumes", name());
  process_.resume();
  world_.observer.review();
}

void ClientHost::change_port() {
  world_.trace.event("{} gets a new port", name());
  for (wire::Endpoint& local : std::span(port_.locals).first(spec_.addresses)) {
    world_.network.unbind(local);
    ++local.port;
  }
  listen();
}

void ClientHost::move_serving_port() {
  world_.trace.event("{} will serve on another port", name());
  world_.network.unbind(serving_port());
  ++port_.locals.back().port;
  listen();
  world_.observer.review();
}

void ClientHost::turn_rogue(adversary::RogueKind kind) {
  constexpr std::array kKinds{"silent", "stall",       "corrupt", "old",      "invalid", "leave",
                              "padded", "withholding", "mute",    "hoarding", "asking"};
  world_.trace.event("{} turns rogue: {}", name(), kKinds.at(static_cast<size_t>(kind)));
  rogue_kind_ = kind;
  process_.post([] {});
  world_.observer.review();
}

bool ClientHost::knows(const ClientHost& server) const {
  return server.spec_.serves_mbit && std::ranges::count(known_, server.serving_port()) > 0;
}

void ClientHost::on_neighbours(const std::vector<wire::Endpoint>& known) {
  world_.trace.event("{} knows {} neighbours", name(), known.size());
  known_ = known;
  world_.observer.neighbours_changed(*this);
}

void ClientHost::set_skew(Duration skew) {
  world_.trace.event("{}'s clock is off by {} s", name(), skew / 1s);
  clock.skew = skew;
  world_.observer.review();
}

void ClientHost::submit(const Block& block, const client::SubmitOptions& options) {
  if (!running()) return;
  world_.trace.event("{} submits {} (height {}, {} bytes, on {}{})", name(), brief(block.hash),
                     block.height, block.bytes.size(), brief(block.header.parent),
                     block.valid ? "" : ", invalid");
  results_.erase(block.hash);
  world_.observer.submitted(*this, block, options);
  process_.post([&] { client_->submit(block.block, options, clock.now()); });
}

void ClientHost::send_ahead(const std::vector<ledger::TxPtr>& transactions,
                            client::Audience audience) {
  if (running())
    process_.post([&] { client_->own().send_ahead(transactions, clock.now(), audience); });
}

void ClientHost::mine_on(const ledger::Hash& block) {
  if (running()) client_->own().mine_on(block);
}

void ClientHost::set_roster(const wire::Roster& roster) {
  if (!running()) return;
  process_.post([this, shared = std::make_shared<const wire::Roster>(roster)] {
    client_->own().set_roster(shared, clock.now());
    client_->share_roster(shared, clock.now());
  });
}

void ClientHost::learn(const std::vector<ledger::TxPtr>& transactions) {
  for (const ledger::TxPtr& transaction : transactions) mempool_.add(transaction);
}

const client::SubmitResult* ClientHost::result(const Block& block) const {
  const auto found = results_.find(block.hash);
  return found == results_.end() ? nullptr : &found->second;
}

void ClientHost::learn_header(const ledger::Header& header) {
  headers_.push_back(header);
  world_.observer.add({.kind = check::Record::Kind::header, .block = header.hash()}, *this);
}

// Earlier headers stay, and are taken at a start if they connect.
void ClientHost::on_root(const ledger::Entry& root, const ledger::Entry& tip) {
  const ledger::HeaderTree& tree = joined().headers();
  root_ = tree.anchor_at(&root);
  for (const ledger::Entry* end : {&tip, tree.best()}) {
    for (; end != &root; end = end->parent) headers_.insert(headers_.begin(), end->header);
  }
}

void ClientHost::on_header(const ledger::Entry& entry) { learn_header(entry.header); }

void ClientHost::on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) {
  world_.trace.event("{} has {}", name(), brief(entry.hash));
  world_.observer.client_has(*this, *block, entry.hash);
  held_.insert(entry.hash);
}

void ClientHost::on_tip_announced(const ledger::Entry& entry) {
  world_.observer.client_gave(*this, entry);
}

void ClientHost::on_tip(const ledger::Entry& entry) {
  world_.trace.event("{} tip {} (height {})", name(), brief(entry.hash), entry.height);
  world_.observer.client_tip(*this, entry);
  tip_ = world_.blocks.find(entry.hash);
}

void ClientHost::on_status(client::Status status) {
  world_.trace.event("{} is {}", name(), to_string(status));
  world_.observer.add({.kind = check::Record::Kind::status, .state = status}, *this);
  status_ = status;
}

void ClientHost::on_announcement(const wire::Announcement& announcement) {
  world_.observer.client_heard(*this, announcement, from_relay_);
}

void ClientHost::on_unconfirmed(const ledger::Hash& block) {
  world_.trace.event("{} finds {} not confirmed", name(), brief(block));
  world_.observer.add({.kind = check::Record::Kind::unconfirmed, .block = block}, *this);
  world_.observer.count("blocks not confirmed at first");
  unconfirmed_.insert(block);
}

void ClientHost::on_submitted(const client::SubmitResult& result) {
  constexpr std::array kStates{"saved", "rejected", "timed out", "not judged"};
  world_.trace.event("{} finds {} {} {}", name(), brief(result.block),
                     kStates.at(static_cast<size_t>(result.state)), result.reason);
  world_.observer.submission_ended(*this, result);
  results_[result.block] = result;
  if (unconfirmed_.erase(result.block) > 0 && result.state == client::SubmitResult::State::saved)
    world_.observer.count("blocks saved later");
}

}  // namespace tessera::sim
