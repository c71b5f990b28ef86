#include "daemon/hop_watch.h"

#include "net/udp.h"

namespace tessera::daemon {
namespace {

constexpr Duration kInUse = 10s;
// A stray repeat of a heartbeat must not set the fewest for good.
constexpr int kSteadyRun = 3;

// Hosts begin with 64, 128 or 255.
int hops_of(int hop_limit) {
  return (hop_limit <= 64 ? 64 : hop_limit <= 128 ? 128 : 255) - hop_limit;
}

std::string name_of(const wire::HostAddress& host) {
  wire::Endpoint address{};
  std::ranges::copy(host, address.address);
  const std::string text = to_string(address);
  return text.substr(0, text.rfind(':'));
}

}  // namespace

HopWatch::HopWatch(const settings::RelayConfig& config, const PeerChannels& peers,
                   std::span<const int> sockets)
    : config_(config), peers_(peers) {
  for (const int socket : sockets) {
    net::ask_for_hop_limits(socket);
    locals_.push_back(net::local_address(socket));
  }
}

void HopWatch::overhear(const wire::Path& path, ByteView datagram, int hop_limit, Instant now) {
  if (hop_limit == 0 || wire::type_of(datagram) != wire::Type::heartbeat) return;
  const auto received = peers_.open(path, datagram, now);
  const wire::RosterRelay* peer = received ? config_.roster->find(received->peer) : nullptr;
  const wire::HostAddress from = host_of(path.remote);
  if (peer == nullptr || std::ranges::count(peer->mesh_addresses, from, wire::host_of) == 0) return;
  const wire::Endpoint& local = locals_.at(path.local);
  Way& way = ways_[{peer->id, from, is_wildcard(local) ? path.source : host_of(local)}];
  const int hops = hops_of(hop_limit);
  way.run = std::exchange(way.hops, hops) == hops ? std::min(way.run + 1, kSteadyRun) : 1;
  if (way.run == kSteadyRun) way.fewest = std::min(way.fewest, hops);
  way.heard = now;
}

Status HopWatch::status(Instant now) const {
  Status ways = Status::array();
  for (const auto& [ends, way] : ways_) {
    const auto& [peer, from, to] = ends;
    if (now >= way.heard + kInUse || way.fewest == INT_MAX) continue;
    ways.push_back({{"peer", peer},
                    {"from", name_of(from)},
                    {"to", name_of(to)},
                    {"hops", way.hops},
                    {"fewest_hops", way.fewest}});
  }
  return ways;
}

}  // namespace tessera::daemon
