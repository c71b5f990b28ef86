#include "runner/sockets.h"

#include <netinet/in.h>
#include <sys/eventfd.h>
// After the C library's, so that it leaves out what that has.
#include <linux/in6.h>

#include "base/error.h"
#include "base/log.h"
#include "runner/hidden_addresses.h"

namespace tessera::runner {
namespace {

constexpr net::SocketOptions kSocketOptions{.gro = true, .timestamps = true};
constexpr size_t kMaxMessagesPerDrain = 16'384;

// Of IP and UDP.
size_t header_bytes(const wire::Path& path) { return is_ipv4(path.remote) ? 28 : 48; }

struct Bound {
  wire::Endpoint wanted;
  Descriptor socket;
};

Bound bind_to(const wire::Endpoint& address, const net::SocketOptions& options = kSocketOptions) {
  return {address, net::bind_udp(address, options)};
}

std::vector<Bound> bind_wildcards() {
  std::vector<Bound> sockets;
  std::exception_ptr failure;
  for (const std::string_view text : {"0.0.0.0:0", "[::]:0"}) {
    try {
      sockets.push_back(bind_to(*wire::parse_endpoint(text)));
    } catch (const InputError&) {
      failure = std::current_exception();
    }
  }
  if (sockets.empty() && failure) std::rethrow_exception(failure);
  return sockets;
}

std::vector<Bound> bind_all(const std::vector<wire::Endpoint>& addresses) {
  std::vector<wire::Endpoint> absent;
  std::vector<Bound> sockets;
  for (const wire::Endpoint& address : addresses) {
    try {
      sockets.push_back(bind_to(address));
    } catch (const InputError&) {
      absent.push_back(address);
      if (absent.size() == addresses.size()) throw;
      sockets.push_back(bind_to(address, kAheadOptions));  // Any other cause throws again.
    }
  }
  for (const wire::Endpoint& address : absent) {
    log_line("this host lacks the address {}; it is used when it comes", to_string(address));
  }
  return sockets;
}

std::vector<Bound> with_serving(std::vector<Bound> sockets,
                                const std::optional<wire::Endpoint>& serving) {
  if (!serving) return sockets;
  Bound port = bind_to(*serving);
  // Relays list a port only at the request of its own address.
  const auto on_its_address = [&](const Bound& each) {
    return host_of(each.wanted) == host_of(*serving);
  };
  if (!is_wildcard(*serving) && std::ranges::none_of(sockets, on_its_address)) {
    wire::Endpoint any_port = *serving;
    any_port.port = 0;
    sockets.push_back(bind_to(any_port));
  }
  sockets.push_back(std::move(port));
  return sockets;
}

void take_former_port(Bound& bound, std::span<const wire::Endpoint> former) {
  const auto its =
      std::ranges::find(former, host_of(bound.wanted), [](auto& each) { return host_of(each); });
  if (bound.wanted.port != 0 || its == former.end()) return;
  try {
    bound.socket = net::bind_udp(*its, kAheadOptions);
  } catch (const InputError&) {
    return;  // Another program has it by now.
  }
}

}  // namespace

std::vector<Sockets::Local> Sockets::open_udp(const Options& options,
                                              std::span<const wire::Endpoint> former) const {
  if (options.tcp.proxy) return {};
  std::vector<wire::Endpoint> addresses = public_addresses(options);
  addresses.insert(addresses.end(), options.hidden_bind.begin(), options.hidden_bind.end());
  std::vector<Local> locals;
  for (Bound& bound :
       with_serving(addresses.empty() ? bind_wildcards() : bind_all(addresses), options.serve)) {
    take_former_port(bound, former);
    const std::vector<uint32_t> interfaces = interfaces_of(bound.wanted);
    locals.push_back({bound.wanted, interfaces, UdpPort(std::move(bound.socket), interfaces)});
  }
  if (options.serve) locals.back().wanted = locals.back().first;  // Others know that port.
  return locals;
}

Sockets::Sockets(const Options& options, std::span<const wire::Endpoint> former)
    : lines_(hidden_lines(options)),
      locals_(open_udp(options, former)),
      serves_(options.serve.has_value()),
      naps_(!serves_ && !options.pool_key && options.hidden_bind.empty()),
      waker_(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd")),
      outbox_(make_outbox()),
      tcp_(options, locals()) {
  for (const Local& local : locals_) prefer_lasting_address(local.port);
  if (lines_) net::guard_connections(lines_);
}

std::vector<uint32_t> Sockets::interfaces_of(const wire::Endpoint& local) const {
  return lines_ ? lines_->interfaces_of(local) : std::vector<uint32_t>{0};
}

void Sockets::review_lines() try {
  if (!lines_) return;
  for (Local& local : locals_) {
    std::erase_if(local.ways, [](const auto& each) { return !each.second.is_recent; });
    for (auto& [remote, way] : local.ways) way.is_recent = false;
    local.interfaces = interfaces_of(local.wanted);
    const UdpPort::Numbers before = local.port.sockets();
    outbox_.flush();
    local.port.keep_to(local.interfaces);
    if (local.port.sockets() == before) continue;
    local.other = UdpPort();
    local.on_trial = false;
    outbox_ = make_outbox();
  }
} catch (const std::runtime_error&) {
  return;  // The host has no descriptor to spare until the next review.
}

uint32_t Sockets::interface_toward(Local& local, const wire::Endpoint& remote) {
  if (!lines_) return 0;
  Way& way = local.ways[host_of(remote)];
  try {
    if (!std::exchange(way.is_recent, true))
      way.interface = lines_->interface_for(local.wanted, remote);
  } catch (const std::system_error&) {
    return way.interface;  // The last one holds while the host has no descriptor to ask with.
  }
  return way.interface;
}

net::UdpOutbox Sockets::make_outbox() const {
  std::vector<int> numbers;
  for (const Local& local : locals_)
    std::ranges::copy(local.port.sockets(), std::back_inserter(numbers));
  return net::UdpOutbox(std::move(numbers));
}

// A server is listed at the address from which it asks. The kernel would choose a temporary one,
// which no firewall has been opened for, and which is gone in a day. An IPv4 socket refuses this.
void Sockets::prefer_lasting_address(const UdpPort& port) const {
  const int lasting = IPV6_PREFER_SRC_PUBLIC;
  if (!serves_) return;
  for (const int socket : port.sockets())
    setsockopt(socket, IPPROTO_IPV6, IPV6_ADDR_PREFERENCES, &lasting, sizeof lasting);
}

std::vector<wire::Endpoint> Sockets::locals() const {
  std::vector<wire::Endpoint> locals(locals_.size());
  std::ranges::transform(locals_, locals.begin(), &Local::first);
  return locals;
}

std::vector<wire::Endpoint> Sockets::ports() const {
  std::vector<wire::Endpoint> ports;
  for (const Local& local : locals_) {
    if (local.wanted.port == 0) ports.push_back(local.port.address());
  }
  return ports;
}

void Sockets::show_ports(std::span<client::RelayView> relays) const {
  for (client::RelayView& relay : relays) {
    for (client::PathView& path : relay.paths) {
      const auto local = std::ranges::find(locals_, path.local, &Local::first);
      if (local != locals_.end()) path.local = local->port.address();
    }
  }
}

void Sockets::send_train(const wire::Path& path, ByteView train, size_t stride) {
  traffic_.sent_bytes += train.size() + (train.size() + stride - 1) / stride * header_bytes(path);
  if (tcp_.send_train(path, train, stride)) return;
  Local& local = locals_[path.local];
  std::optional<size_t> place = local.port.place_of(interface_toward(local, path.remote));
  if (!place) return;
  for (const Local& earlier : std::span(locals_).first(path.local))
    *place += earlier.port.sockets().size();
  outbox_.send_train({path.remote, static_cast<uint16_t>(*place), path.source}, train, stride);
  if (local.wanted.port == 0)
    try_other_port(local, path.remote, train.first(std::min(train.size(), stride)));
}

void Sockets::try_other_port(Local& local, const wire::Endpoint& to, ByteView datagram) {
  const PortTrial::Copy copy = local.trial.on_send(to, datagram, monotonic_now());
  if (copy == PortTrial::Copy::from_new_trial_port) {
    try {
      local.other = UdpPort(net::bind_udp(local.wanted, kAheadOptions), local.interfaces);
      local.on_trial = true;
      prefer_lasting_address(local.other);
    } catch (const std::runtime_error&) {
      return;  // The host has no descriptor or port to spare until the next trial.
    }
  }
  if (copy == PortTrial::Copy::none || !local.on_trial) return;
  const std::optional<size_t> place = local.other.place_of(interface_toward(local, to));
  if (!place) return;
  outbox_.flush();  // If both get through, the original is answered first.
  const auto remote = net::SocketAddress::of(to);
  sendto(local.other.sockets()[*place], datagram.data(), datagram.size(), MSG_DONTWAIT, &remote.any,
         remote.size());
  traffic_.sent_bytes += datagram.size() + header_bytes({to});
}

void Sockets::wait(Instant deadline) {
  const Instant now = monotonic_now();
  polled_.assign(1, {waker_.get(), POLLIN});
  for (const Local& local : locals_) {
    const bool naps = now < local.nap.until();
    if (naps) deadline = std::min(deadline, local.nap.until());
    for (const int socket : local.port.sockets()) polled_.push_back({naps ? -1 : socket, POLLIN});
    for (const int socket : local.other.sockets()) polled_.push_back({socket, POLLIN});
  }
  tcp_.watch(polled_);
  const Duration left = std::max(deadline, now) - now;
  const timespec timeout{left / 1s, (left % 1s).count()};
  if (ppoll(polled_.data(), polled_.size(), &timeout, nullptr) < 0 && errno != EINTR &&
      errno != ENOMEM) {
    throw_errno("cannot wait for datagrams");
  }
  eventfd_t wakes = 0;
  if (polled_.front().revents != 0) eventfd_read(waker_.get(), &wakes);
}

void Sockets::wake() const noexcept { eventfd_write(waker_.get(), 1); }

void Sockets::drain_into(client::JoinedClient& client) {
  const auto pass_on = [&](const wire::Path& path, ByteView datagram, Instant arrived) {
    traffic_.received_bytes += datagram.size() + header_bytes(path);
    client.receive(path, datagram, arrived);
  };
  tcp_.receive(polled_, pass_on, client);
  for (size_t index = 0; index < locals_.size(); ++index) {
    Local& local = locals_[index];
    if (serves_ && index + 1 == locals_.size()) {
      // One batch, so that a flood there delays the client's own datagrams by a moment at most.
      receiver_.receive(local.port.sockets().front(), static_cast<uint16_t>(index), pass_on);
      return;
    }
    const auto take = [&](const wire::Endpoint& from, ByteView datagram, Instant arrived) {
      local.trial.on_heard(from, arrived);
      if (naps_) local.nap.on_datagram(datagram, arrived);
      pass_on({from, static_cast<uint16_t>(index)}, datagram, arrived);
    };
    for (const int socket : local.port.readable()) {
      for (size_t taken = 0; taken < kMaxMessagesPerDrain; taken += receiver_.batch()) {
        if (receiver_.receive(socket, take) < receiver_.batch()) break;
      }
    }
    drain_other(index, pass_on);
  }
}

// An answer to a trial holds a pass for its port, so the client gets it only if the socket moves.
void Sockets::drain_other(size_t index, const tcp::Take& take) {
  Local& local = locals_[index];
  const auto on_datagram = [&](const wire::Endpoint& from, ByteView datagram, Instant arrived) {
    if (local.on_trial && local.trial.wins_by(from, arrived)) {
      outbox_.flush();
      std::swap(local.port, local.other);
      local.on_trial = false;
      outbox_ = make_outbox();
    }
    if (!local.on_trial) take({from, static_cast<uint16_t>(index)}, datagram, arrived);
  };
  for (const int socket : local.other.readable()) receiver_.receive(socket, on_datagram);
}

}  // namespace tessera::runner
