#include "runner/tcp_side.h"

#include "base/error.h"
#include "neighbours/neighbourhood.h"
#include "runner/hidden_addresses.h"

namespace tessera::runner {
namespace {

using Way = tcp::Fallback::Way;

// As by UDP, a pool that is bound to addresses shows other clients only the first.
std::vector<wire::Endpoint> sources_of(const Options& options,
                                       std::span<const wire::Endpoint> locals) {
  locals = locals.first(locals.size() - options.hidden_bind.size() - (options.serve ? 1 : 0));
  if (shows_one_address(options) && !std::ranges::all_of(locals, wire::is_wildcard))
    locals = locals.first(1);
  return {locals.begin(), locals.end()};
}

bool is_name(const wire::HostPort& server) { return !wire::parse_endpoint(server.text()); }

// Nothing is sent. For a name, an address that only a default route covers stands in.
bool has_route(std::span<const wire::HostPort> servers, bool ipv4) {
  const wire::Endpoint anywhere =
      wire::parse_endpoint(ipv4 ? "192.0.2.1:1" : "[2001:db8::1]:1").value();
  return std::ranges::any_of(servers, [&](const wire::HostPort& server) {
    const wire::Endpoint address = wire::parse_endpoint(server.text()).value_or(anywhere);
    return is_ipv4(address) == ipv4 && source_toward(address);
  });
}

}  // namespace

Options with_tcp_rules(Options options) {
  const tcp::Options& tcp = options.tcp;
  if (tcp.serve && !options.serve) throw InputError("only a client that serves can serve by TCP");
  const size_t named = tcp.named.size() + options.neighbours.size();
  if (!tcp.named.empty() && named > neighbours::kMostNamed)
    throw InputError("{} neighbours are named, and {} is the most", named, neighbours::kMostNamed);
  options.relays_only |= options.pool_key && !tcp.named.empty();
  if (!tcp.proxy) return options;
  if (options.serve || !options.bind.empty() || !options.hidden_bind.empty())
    throw InputError("behind a proxy a client has no address of its own to bind or to serve at");
  if (!options.neighbours.empty()) {
    throw InputError(
        "no UDP passes the proxy; if the neighbour has a TCP port, name it as tcp://{}",
        to_string(options.neighbours.front()));
  }
  if (tcp.named.empty() && (tcp.listed.empty() || options.relays_only)) {
    throw InputError(
        "relays cannot be reached through a proxy; name a serving client with --neighbour "
        "tcp://HOST:PORT, or in the roster file as a [[server]]");
  }
  return options;
}

TcpSide::TcpSide(const Options& options, std::span<const wire::Endpoint> locals)
    : follows_(options.follow),
      uses_listed_(meets_strangers(options)),
      named_(options.tcp.named),
      sources_(sources_of(options, locals)),
      shows_one_(shows_one_address(options) && !options.tcp.proxy && sources_.size() == 2),
      tunnels_(options.tcp, monotonic_now()) {
  tunnels_.set_sources(sources_);
  set_listed(options.tcp.listed);
  if (options.tcp.proxy) proxy_ = options.tcp.proxy->address;
  if (options.tcp.serve) port_.emplace(*options.tcp.serve, locals.size() - 1);
}

void TcpSide::set_listed(std::span<const wire::HostPort> listed) {
  if (!uses_listed_) return;
  listed_.assign(listed.begin(), listed.end());
  tunnels_.set_listed(listed);
}

void TcpSide::describe(Snapshot& snapshot) const {
  snapshot.tunnels = tunnels_.views();
  snapshot.proxy = proxy_;
  if (port_) snapshot.tcp_clients = port_->connections();
  std::erase_if(snapshot.neighbours, [&](const client::NeighbourView& each) {
    return is_stand_in(each.address) &&
           std::ranges::count(snapshot.tunnels, std::optional(each.address),
                              &tcp::TunnelView::stand_in) == 0;
  });
  const auto is_silent = [](const client::RelayView& relay) {
    return relay.trouble == client::Reason::no_answer;
  };
  // Behind a proxy, the tunnels' failures say it all.
  if (proxy_ || snapshot.status != client::Status::stale || snapshot.hops ||
      !std::ranges::all_of(snapshot.relays, is_silent)) {
    return;
  }
  snapshot.hint =
      !named_.empty() || !listed_.empty()
          ? "no relay answers, so UDP may be blocked, and no TCP server leads to a relay "
            "yet; let UDP out to the roster's addresses and back, or name another "
            "server with --neighbour tcp://HOST:PORT"
          : "no relay answers, so UDP may be blocked; let it out to the roster's "
            "addresses and back, or name a serving client's TCP port with --neighbour "
            "tcp://HOST:PORT";
}

void TcpSide::watch(tcp::Polled& polled) {
  tunnels_.watch(polled);
  if (port_) port_->watch(polled, monotonic_now());
}

void TcpSide::receive(const tcp::Polled& polled, const tcp::Take& take,
                      client::JoinedClient& client) {
  const Instant now = monotonic_now();
  if (port_) port_->receive(polled, now, take);
  for (const tcp::Tunnels::Change& change : tunnels_.receive(polled, now, take)) {
    has_connected_ = true;
    if (shows_one_ && uses_listed_)
      client.own().keep_family(is_ipv4(sources_[dials_ipv6_ ? 1 : 0]));
    change.ended ? client.own().end_stand_in(change.stand_in)
                 : client.own().add_neighbour(change.stand_in, now);
  }
}

bool TcpSide::send_train(const wire::Path& path, ByteView train, size_t stride) {
  if (path.local == 0 && is_stand_in(path.remote)) {
    tunnels_.send_train(path.remote, train, stride);
    return true;
  }
  if (!port_ || (path.source != wire::kByStream && path.source != wire::kByStreamLast))
    return false;
  port_->send_train(path, train, stride);
  return true;
}

// That of its UDP neighbours, if it has been chosen. Otherwise those that lead to a server
// take turns, each until all servers have failed in it. Once one has accepted an address, nothing
// shows the other.
void TcpSide::choose_family(const client::Client& client, Instant now) {
  if (!client.may_show(0) || !client.may_show(1)) {
    tunnels_.set_sources({sources_[client.may_show(0) ? 0 : 1]});
  } else if (now >= family_due_ || tunnels_.all_have_failed()) {
    family_due_ = now + tcp::Fallback::kGrace;
    tries_other_ ^= tunnels_.all_have_failed();
    const auto leads_on = [&](bool ipv4) {
      return has_route(named_, ipv4) || has_route(listed_, ipv4);
    };
    const bool prefers_ipv6 = leads_on(false) && !leads_on(true);
    // A name may stand for an address on a private network, which needs no default route.
    const bool has_other =
        (leads_on(false) && leads_on(true)) || std::ranges::any_of(named_, is_name);
    dials_ipv6_ = prefers_ipv6 != (tries_other_ && has_other);
    // Most neighbours have IPv4, so a server that comes back during a rest should be found by that.
    tunnels_.set_sources({sources_[dials_ipv6_ ? 1 : 0]}, dials_ipv6_);
  }
}

void TcpSide::flush() {
  const Instant now = monotonic_now();
  if (port_) port_->flush(now);
  tunnels_.flush(now);
}

Instant TcpSide::advance(const client::Client& client) {
  const Instant now = monotonic_now();
  if (shows_one_ && !has_connected_) choose_family(client, now);
  const std::optional<uint32_t> hops = client.hops(now);
  const std::optional<wire::Endpoint> guide = client.guide();
  const bool by_listed = hops > 0 && guide && tunnels_.is_listed(*guide);
  const bool served = follows_ ? client.status() == client::Status::fresh : hops.has_value();
  const bool stale = follows_ && client.status() == client::Status::stale;
  const bool in_want = stale || client.is_in_want(now);
  const Way way = supply_.judge({.answers = !hops       ? Way::none
                                            : by_listed ? Way::listed
                                                        : Way::other,
                                 .in_want = in_want,
                                 .complete = client.complete_work(),
                                 .bytes = client.counters().data_bytes,
                                 .listed_bytes = tunnels_.listed_bulk()},
                                now);
  const uint64_t useful = client.counters().neighbour_bytes;
  if (std::exchange(useful_bytes_, useful) < useful) tunnels_.on_progress(now);
  return tunnels_.advance(way, served && way >= Way::listed, in_want, guide, now);
}

}  // namespace tessera::runner
