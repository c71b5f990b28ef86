#include "virtual_time/relay/relay_machine.h"

namespace tessera::virtual_time {
namespace {

namespace cost = model::cost;

// A network card spreads what it receives over so many cores, and drops what would wait longer than
// a ring of 4,096 packets lasts one of them.
constexpr int kKernelCores = 8;
constexpr Duration kKernelBacklog = 4096 * (cost::kKernelPacket + cost::kGateDatagram);
// The `owner` of a packet that has crossed the mesh.
constexpr uint32_t kFromPeer = 0;

}  // namespace

RelayMachine::RelayMachine(Engine& engine, Part& site, Setup setup, RelayMachine* feeder)
    : engine_(engine),
      site_(site),
      setup_(std::move(setup)),
      mesh_(setup_.plan, setup_.id),
      hardware_{
          .part = site,
          .port = {site, setup_.plan.scenario.relay_port_mbit[setup_.id],
                   setup_.plan.scenario.relay_port_packets_per_s[setup_.id], Supervisor::kSockets},
          .dice = swarm::SmallDice(~model::scramble(setup_.plan.scenario.seed), setup_.id),
          .block_bytes = setup_.block_bytes,
          .all_relays_signatures = setup_.all_relays_signatures,
          .replay_threads = setup_.replay_threads,
          .fast_cores = setup_.fast_cores} {
  for (const wire::RosterRelay& relay : setup_.roster->relays)
    peers_[relay.mesh_addresses.front()] = relay.id;
  if (feeder == nullptr) return;
  hardware_.dial = [feeder,
                    name = setup_.config_file.stem().string()](std::unique_ptr<FeedEnd> end) {
    if (feeder->slow_) feeder->supervisor_->knock(name, std::move(end));
  };
}

void RelayMachine::strike(const scenario::RelayCondition& condition) {
  if (condition.dead) return end_all();
  if (condition.killed[scenario::kFastPart]) fast_.reset();
  if (condition.killed[scenario::kFrontPart]) front_.reset();
  if (condition.killed[scenario::kSlowPart]) slow_.reset();
}

void RelayMachine::end_all() {
  slow_.reset();
  front_.reset();
  fast_.reset();
  kernel_drops_ = kernel_drops();
  supervisor_.reset();
}

void RelayMachine::restore(const scenario::RelayCondition& condition) {
  if (condition.dead) return;
  if (!supervisor_) {
    supervisor_ = std::make_unique<Supervisor>(hardware_, setup_.config_file,
                                               engine_.now() + cost::kRelayStart);
  }
  const Instant start = std::max(engine_.now(), supervisor_->start) + cost::kChildStart;
  const auto restore_child = [&]<class Child>(std::unique_ptr<Child>& child, size_t part) {
    if (condition.killed[part]) return;
    if (!child) child = std::make_unique<Child>(*supervisor_, start);
    child->threads.paused = condition.frozen || condition.paused[part];
  };
  restore_child(fast_, scenario::kFastPart);
  restore_child(front_, scenario::kFrontPart);
  if (!hardware_.dial) restore_child(slow_, scenario::kSlowPart);
  hardware_.feed_cut = condition.feed_cut;
  supervisor_->threads.paused = condition.holds_supervisor();
  site_.wake();
}

void RelayMachine::reload() {
  if (supervisor_) supervisor_->reload();
  site_.wake();
}

std::string RelayMachine::metrics() const {
  return slow_ && !slow_->threads.paused ? slow_->metrics(engine_.now()) : "";
}

Bytes RelayMachine::findings() const {
  return slow_ && !slow_->threads.paused ? slow_->findings(engine_.now()) : Bytes();
}

uint64_t RelayMachine::kernel_drops() const {
  return kernel_drops_ + (supervisor_ ? supervisor_->socket_drops : 0);
}

void RelayMachine::receive(Packet* packet) {
  const auto peer = peers_.find(packet->path.remote);
  if (peer == peers_.end()) return arrivals_.push(packet->at, packet);
  for (size_t offset = 0; offset < packet->size; offset += packet->stride) {
    const auto crossed = mesh_.cross(peer->second, packet->datagram_at(offset),
                                     setup_.since_first_block(packet->at));
    if (!crossed) continue;
    Packet* copy = site_.pool().copy_of(crossed->datagram);
    copy->owner = kFromPeer;
    copy->path.remote = packet->path.remote;
    arrivals_.push(packet->at + std::max(crossed->delay, engine_.least_delay()), copy);
  }
  site_.pool().give_back(packet);
}

// When the kernel has done with it, unless it has no time for it.
std::optional<Instant> RelayMachine::pass_kernel(const Packet& packet) {
  if (kernel_free_at_ > site_.now() + kKernelBacklog) {
    kernel_drops_ += packet.datagrams();
    return std::nullopt;
  }
  const Duration work = cost::kKernelPacket + packet.datagrams() * cost::kGateDatagram +
                        cost::kGateByte.of(packet.size);
  kernel_busy_ += work;
  return kernel_free_at_ = std::max(kernel_free_at_, site_.now()) + work / kKernelCores;
}

void RelayMachine::arrive(Packet* packet) {
  const bool listens = supervisor_ && site_.now() >= supervisor_->start;
  if (const std::optional<Instant> ready = listens ? pass_kernel(*packet) : std::nullopt) {
    if (packet->owner == kFromPeer) {
      supervisor_->receive_from_peer(packet->path.remote, packet->bytes(), *ready);
    } else {
      supervisor_->receive_from_client(take_destination(*packet), *packet, *ready);
    }
  }
  site_.pool().give_back(packet);
}

// A crash fails the run, so nothing depends on how the relay would have come back.
void RelayMachine::take_turn(Threads& threads) {
  try {
    threads.take_turn();
  } catch (const std::exception& failure) {
    site_.take_charges();
    hardware_.history.push_back({.kind = check::Record::Kind::crash,
                                 .who = setup_.id,
                                 .at = site_.now().time_since_epoch(),
                                 .reason = failure.what()});
    end_all();
  }
}

std::pair<Threads*, Instant> RelayMachine::next_turn() const {
  std::pair<Threads*, Instant> first(nullptr, kNever);
  for (Threads* threads :
       {supervisor_ ? &supervisor_->threads : nullptr, fast_ ? &fast_->threads : nullptr,
        front_ ? &front_->threads : nullptr, slow_ ? &slow_->threads : nullptr}) {
    const Instant due = threads != nullptr ? threads->next_turn() : kNever;
    if (due < first.second) first = {threads, due};
  }
  return first;
}

Instant RelayMachine::next_event() const {
  return std::min({arrivals_.next(), hardware_.port.next_event(), next_turn().second});
}

void RelayMachine::step(Instant event) {
  if (event == arrivals_.next()) return arrive(arrivals_.pop());
  const auto [threads, turn] = next_turn();
  threads != nullptr&& event == turn ? take_turn(*threads) : hardware_.port.step();
}

}  // namespace tessera::virtual_time
