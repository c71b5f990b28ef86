#include "net/hidden_lines.h"

#include <algorithm>
#include <system_error>

#include "base/error.h"
#include "net/interfaces.h"
#include "net/udp.h"
#include "wire/networks.h"

namespace tessera::net {
namespace {

constexpr uint32_t kLoopback = 1;
// No interface has this index, so nothing leaves a socket that is tied to it.
constexpr uint32_t kNowhere = INT32_MAX;

bool is_global(wire::Endpoint address) {
  address.port = 1;
  return scope_of(address) == wire::Scope::global;
}

std::string host_text(const wire::Endpoint& address) {
  const std::string text = to_string(address);
  return text.substr(0, text.rfind(':'));
}

// The first that leaves the host.
Route route_toward(const wire::Endpoint& from, std::span<const wire::Endpoint> remotes) {
  for (const wire::Endpoint& remote : remotes) {
    const Route route = is_ipv4(from) == is_ipv4(remote) ? route_of(from, remote) : Route{};
    if (route.leaves()) return route;
  }
  return {};
}

bool have_one_router(const wire::Endpoint& first, const Route& its, const wire::Endpoint& second,
                     const Route& other) {
  if (its == other) return true;
  const Bytes router = its.interface == other.interface ? router_of(first, its) : Bytes();
  return !router.empty() && router == router_of(second, other);
}

struct Guard {
  std::mutex mutex;
  std::weak_ptr<const HiddenLines> lines;
};

// Never destroyed, since a thread that dials may outlast main().
Guard& guard() {
  static Guard& kGuard = *new Guard;
  return kGuard;
}

std::shared_ptr<const HiddenLines> guarding_lines() {
  const std::scoped_lock lock(guard().mutex);
  return guard().lines.lock();
}

}  // namespace

HiddenLines::HiddenLines(std::vector<wire::Endpoint> shown, std::vector<wire::Endpoint> hidden)
    : shown_(std::move(shown)), hidden_(std::move(hidden)), lines_(hidden_.size()) {}

uint32_t HiddenLines::line_of(size_t hidden) const {
  if (const uint32_t line = interface_with(hidden_[hidden])) lines_[hidden] = line;
  return lines_[hidden];
}

bool HiddenLines::is_public(uint32_t interface) const {
  return interface != 0 && std::ranges::count(shown_, interface, interface_with) > 0;
}

bool HiddenLines::is_hidden(uint32_t interface) const {
  bool is_line = false;
  for (size_t i = 0; i < hidden_.size(); ++i) is_line |= line_of(i) == interface;
  return is_line && interface != 0 && interface != kLoopback && !is_public(interface);
}

bool HiddenLines::are_all_there() const {
  return std::ranges::count(hidden_, 0U, interface_with) == 0;
}

// While a hidden address is absent, a way to the Internet by an unknown interface may be its line.
bool HiddenLines::may_take(const Route& route, const wire::Endpoint& local,
                           const wire::Endpoint& remote) const {
  if (!route.leaves() || is_hidden(route.interface)) return false;
  const std::scoped_lock lock(mutex_);
  return std::ranges::count(known_, route.interface) > 0 || is_public(route.interface) ||
         are_all_there() || !is_by_default(local, remote);
}

bool HiddenLines::strands(const wire::Endpoint& remote) const {
  const Route route = route_of(wildcard_like(remote), remote);
  return route.leaves() && route.gateway.empty() && !is_global(remote) &&
         is_hidden(route.interface) && !is_by_default(wildcard_like(remote), remote);
}

bool HiddenLines::shows(const wire::Endpoint& local) const {
  return is_wildcard(local) || std::ranges::count(hidden_, host_of(local), wire::host_of) > 0 ||
         is_hidden(interface_with(local));
}

std::optional<uint32_t> HiddenLines::only_interface_of(const wire::Endpoint& local) const {
  if (is_loopback(local)) return 0;
  const auto hidden = std::ranges::find(hidden_, host_of(local), wire::host_of);
  if (hidden == hidden_.end()) return std::nullopt;
  const uint32_t line = line_of(hidden - hidden_.begin());
  return line != 0 ? line : kNowhere;
}

uint32_t HiddenLines::interface_for(const wire::Endpoint& local,
                                    const wire::Endpoint& remote) const {
  if (const std::optional<uint32_t> only = only_interface_of(local)) return *only;
  if (is_ipv4(local) != is_ipv4(remote)) return kNowhere;
  const Route route = route_of(local, remote);
  if (may_take(route, local, remote)) return route.interface;
  // What stays on this host counts as passing the interface that has its address.
  if (const uint32_t its = interface_with(remote)) return is_hidden(its) ? kLoopback : its;
  const auto first = std::ranges::find(shown_, is_ipv4(local), wire::is_ipv4);
  const uint32_t own = interface_with(is_wildcard(local) && first != shown_.end() ? *first : local);
  return own != 0 && !is_hidden(own) && !strands(remote) ? own : kNowhere;
}

std::vector<uint32_t> HiddenLines::interfaces_of(const wire::Endpoint& local) const {
  if (const std::optional<uint32_t> only = only_interface_of(local)) return {*only};
  std::vector<uint32_t> interfaces = all_interfaces();
  const bool is_whole = are_all_there();
  std::erase_if(interfaces, [&](uint32_t each) { return is_hidden(each); });
  const std::scoped_lock lock(mutex_);
  if (is_whole) known_ = interfaces;
  return interfaces;
}

void HiddenLines::check(std::span<const wire::Endpoint> remotes) const {
  for (size_t i = 0; i < hidden_.size(); ++i) {
    const wire::Endpoint& hidden = hidden_[i];
    const uint32_t line = line_of(i);
    if (line == 0 || is_loopback(hidden)) continue;
    const Route route = route_toward(hidden, remotes);
    const bool has_own_route = route != route_toward(wildcard_like(hidden), remotes);
    if (route.leaves() && route.interface != line && (has_own_route || line == kLoopback)) {
      throw InputError("--hidden-bind {} is not an address of the interface by which it sends",
                       host_text(hidden));
    }
    const auto is_elsewhere = [&](const wire::Endpoint& each) {
      return !is_loopback(each) && interface_with(each) != 0 && interface_with(each) != line;
    };
    for (const wire::Endpoint& shown : shown_) {
      if (line == kLoopback || interface_with(shown) != line) continue;
      if (std::ranges::any_of(shown_, is_elsewhere) ||
          (is_global(shown) && network_of(shown) == network_of(hidden))) {
        throw InputError("--bind {} is on the line of the hidden address {}; name one on another",
                         host_text(shown), host_text(hidden));
      }
      const Route its = route_toward(shown, remotes);
      if (is_ipv4(shown) == is_ipv4(hidden) && its.leaves() && route.leaves() &&
          !have_one_router(shown, its, hidden, route)) {
        throw InputError(
            "--bind {} and --hidden-bind {} have two routers on one interface, so either could "
            "leave by the other's; give the hidden address an interface of its own, such as a "
            "VLAN or a macvlan",
            host_text(shown), host_text(hidden));
      }
    }
  }
}

bool tie(int socket, uint32_t interface) {
  return interface == 0 ||
         setsockopt(socket, SOL_SOCKET, SO_BINDTOIFINDEX, &interface, sizeof interface) == 0;
}

void guard_connections(const std::shared_ptr<const HiddenLines>& lines) {
  const std::scoped_lock lock(guard().mutex);
  guard().lines = lines;
}

bool keep_off_hidden_lines(int socket, const wire::Endpoint& local,
                           const wire::Endpoint& remote) try {
  const std::shared_ptr<const HiddenLines> lines = guarding_lines();
  if (!lines || is_loopback(remote) || is_own_address(remote)) return true;
  const wire::Endpoint from = is_wildcard(local) ? wildcard_like(remote) : local;
  return tie(socket, lines->interface_for(from, remote));
} catch (const std::system_error& error) {
  errno = error.code().value();
  return false;
}

bool keep_off_hidden_lines(int accepted) {
  if (!guarding_lines()) return true;
  std::array<SocketAddress, 2> ends{};
  std::array<socklen_t, 2> sizes{sizeof(SocketAddress), sizeof(SocketAddress)};
  if (getsockname(accepted, &ends[0].any, sizes.data()) != 0 ||
      getpeername(accepted, &ends[1].any, &sizes[1]) != 0)
    return false;
  return ends[0].any.sa_family == AF_UNIX ||
         keep_off_hidden_lines(accepted, ends[0].endpoint(), ends[1].endpoint());
}

}  // namespace tessera::net
