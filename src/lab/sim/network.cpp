#include "sim/network.h"

#include "transfer/coding/packer.h"

namespace tessera::sim {

Network::Network(Scheduler& scheduler, Trace& trace, uint64_t seed, std::function<void()> on_change)
    : scheduler_(scheduler), trace_(trace), random_(seed), on_change_(std::move(on_change)) {}

HostId Network::add_host(std::string name, Line line) {
  assert(hosts_.size() < kMaxHosts);
  hosts_.push_back({std::move(name), line, std::vector<Link>(hosts_.size() + 1)});
  return hosts_.size() - 1;
}

void Network::set_line(HostId host, Line line) {
  hosts_[host].line = line;
  hosts_[host].up.set_rate(line.up_mbit);
  hosts_[host].down.set_rate(line.down_mbit);
}

void Network::police(HostId host, model::Policer policer, Weight weight) {
  hosts_[host].policer = policer;
  hosts_[host].weight = std::move(weight);
}

Time Network::last_tapped(HostId from, HostId to) const {
  const auto found = hosts_[from].tapped.find(to);
  return found != hosts_[from].tapped.end() ? found->second : Time{};
}

void Network::bind(HostId host, const wire::Endpoint& endpoint, Receiver receiver) {
  sockets_[endpoint] = {host, std::move(receiver)};
}

void Network::unbind(const wire::Endpoint& endpoint) { sockets_.erase(endpoint); }

std::optional<HostId> Network::host_at(const wire::Endpoint& endpoint) const {
  const auto socket = sockets_.find(endpoint);
  return socket != sockets_.end() ? std::optional(socket->second.host) : std::nullopt;
}

void Network::send(HostId from, const wire::Endpoint& source, const wire::Endpoint& destination,
                   ByteView datagram) {
  assert(datagram.size() <= wire::kMaxDatagram);
  const auto socket = sockets_.find(destination);
  if (socket == sockets_.end()) return;
  Packet packet{from, socket->second.host, source, destination, {datagram.begin(), datagram.end()}};
  Host& sender = hosts_[from];
  const std::optional<Duration> queued = enqueue(sender.up, packet);
  if (!queued) {
    ++sender.up_overflows;
    return overflow(from, packet);
  }
  if (!sender.policer || *queued == 0s) return depart(std::move(packet), *queued);
  // A policer must meet the packets of both directions in order of time.
  scheduler_.after(*queued,
                   [this, packet = std::move(packet)]() mutable { depart(std::move(packet), 0s); });
}

bool Network::passes_policer(HostId at, const Packet& packet) {
  Host& host = hosts_[at];
  return !host.policer || host.policer->passes(host.weight(packet), Instant{scheduler_.now()});
}

void Network::overflow(HostId at, const Packet& packet) {
  on_overflow(at, packet);
  note(packet, "OVERFLOWS");
}

void Network::depart(Packet packet, Duration queued) {
  const HostId from = packet.from;
  if (!passes_policer(from, packet)) return overflow(from, packet);
  if (!passes_taps(packet)) {
    hosts_[from].tapped[packet.to] = scheduler_.now();
    return note(packet, "TAPPED");
  }
  const Link& way = link(from, packet.to);
  const int copies = way.copies(random_);
  note(packet, copies > 0 ? "sends" : "LOST");
  const auto launch = [&](Packet copy) {
    scheduler_.after(queued + way.transit(random_),
                     [this, copy = std::move(copy)]() mutable { arrive(std::move(copy)); });
  };
  if (copies > 1) launch(packet);
  if (copies > 0) launch(std::move(packet));
}

std::optional<Duration> Network::enqueue(model::Bottleneck& line, const Packet& packet) const {
  const Instant now{scheduler_.now()};
  const Instant exit =
      line.carry(packet.bytes.size() + transfer::framing_bytes({packet.destination}), now);
  return exit != kNever ? std::optional(exit - now) : std::nullopt;
}

bool Network::passes_taps(Packet& packet) {
  return std::ranges::all_of(taps_, [&](auto& entry) {
    Tap& tap = entry.second;
    return !tap.from[packet.from] || !tap.to[packet.to] || tap.pass(packet);
  });
}

void Network::arrive(Packet packet) {
  if (!passes_policer(packet.to, packet)) return overflow(packet.to, packet);
  const std::optional<Duration> queued = enqueue(hosts_[packet.to].down, packet);
  if (!queued) return overflow(packet.to, packet);
  inject(std::move(packet), *queued);
}

void Network::inject(Packet packet, Duration delay) {
  scheduler_.after(delay, [this, packet = std::move(packet)] {
    const auto socket = sockets_.find(packet.destination);
    if (socket == sockets_.end()) return;
    note(packet, "arrives");
    socket->second.receiver(packet);
  });
}

void Network::note(const Packet& packet, std::string_view fate) {
  trace_.packet(name(packet.from), name(packet.to), packet.bytes, fate);
}

TapId Network::add_tap(Tap tap) {
  taps_.emplace(next_tap_, std::move(tap));
  on_change_();
  return next_tap_++;
}

void Network::remove_tap(TapId id) {
  taps_.erase(id);
  on_change_();
}

Harm Network::harm(HostId from, HostId to) const {
  Harm worst = Harm::none;
  for (const auto& [id, tap] : taps_) {
    if (tap.from[from] && tap.to[to]) worst = std::max(worst, tap.harm);
  }
  return worst;
}

void Port::send_train(const wire::Path& path, ByteView train, size_t stride) {
  assert(train.size() <= wire::kMaxTrainBytes);
  for (size_t at = 0; at < train.size(); at += stride) {
    network_.send(host_, locals.at(path.local), path.remote,
                  train.subspan(at, std::min(stride, train.size() - at)));
  }
}

void Port::listen(const std::function<void(const wire::Path&, const Packet&)>& receiver) {
  for (size_t local = 0; local < locals.size(); ++local) {
    network_.bind(host_, locals[local], [local, receiver](const Packet& packet) {
      receiver({packet.source, static_cast<uint16_t>(local)}, packet);
    });
  }
}

}  // namespace tessera::sim
