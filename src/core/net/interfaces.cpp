#include "net/interfaces.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <memory>
#include <set>
#include <thread>

#include "base/error.h"
#include "net/udp.h"

namespace tessera::net {
namespace {

void append_attribute(Bytes& request, uint16_t type, ByteView value) {
  append_plain(request, rtattr{static_cast<uint16_t>(RTA_LENGTH(value.size())), type});
  append(request, value);
}

// Returns the reply without its header, or nothing if the kernel has no such entry.
Bytes ask_kernel(uint16_t type, ByteView question) {
  Bytes request;
  append_plain(request, nlmsghdr{.nlmsg_len = static_cast<uint32_t>(NLMSG_LENGTH(question.size())),
                                 .nlmsg_type = type,
                                 .nlmsg_flags = NLM_F_REQUEST});
  append(request, question);
  constexpr std::string_view kFailure = "cannot look up a route";
  const Descriptor kernel(
      checked(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), kFailure));
  checked(send(kernel.get(), request.data(), request.size(), 0), kFailure);
  Bytes reply(4096);
  reply.resize(checked(recv(kernel.get(), reply.data(), reply.size(), 0), kFailure));
  Reader in(reply);
  if (in.get<nlmsghdr>().nlmsg_type == NLMSG_ERROR) return {};
  return {in.rest().begin(), in.rest().end()};
}

// Empty if there is none.
ByteView find_attribute(ByteView attributes, uint16_t type) {
  for (Reader in(attributes); in.ok() && !in.rest().empty();) {
    const auto attribute = in.get<rtattr>();
    const ByteView value = in.take(RTA_ALIGN(attribute.rta_len) - sizeof attribute);
    if (in.ok() && attribute.rta_type == type)
      return value.first(attribute.rta_len - sizeof attribute);
  }
  return {};
}

Bytes ask_for_route(const wire::Endpoint& from, const wire::Endpoint& to, unsigned flags) {
  const uint8_t size = is_ipv4(to) ? 4 : 16;
  const auto bits = static_cast<uint8_t>(8 * size);
  Bytes request;
  append_plain(request, rtmsg{.rtm_family = static_cast<uint8_t>(is_ipv4(to) ? AF_INET : AF_INET6),
                              .rtm_dst_len = bits,
                              .rtm_src_len = bits,
                              .rtm_flags = flags});
  append_attribute(request, RTA_SRC, ByteView(from.address).last(size));
  append_attribute(request, RTA_DST, ByteView(to.address).last(size));
  return ask_kernel(RTM_GETROUTE, request);
}

Route look_up(const wire::Endpoint& from, const wire::Endpoint& to, unsigned flags) {
  const Bytes reply = ask_for_route(from, to, flags);
  if (reply.empty()) return {};
  Reader in(reply);
  Route route{in.get<rtmsg>().rtm_type};
  route.interface = Reader(find_attribute(in.rest(), RTA_OIF)).get<uint32_t>();
  append(route.gateway, find_attribute(in.rest(), RTA_GATEWAY));
  if (const ByteView via = find_attribute(in.rest(), RTA_VIA); !via.empty())
    append(route.gateway, via.subspan(sizeof(sa_family_t)));
  return route;
}

Bytes known_router_of(const Route& route) {
  Bytes request;
  append_plain(
      request,
      ndmsg{.ndm_family = static_cast<uint8_t>(route.gateway.size() == 4 ? AF_INET : AF_INET6),
            .ndm_ifindex = static_cast<int>(route.interface)});
  append_attribute(request, NDA_DST, route.gateway);
  const Bytes reply = ask_kernel(RTM_GETNEIGH, request);
  if (reply.empty()) return {};
  const ByteView address = find_attribute(ByteView(reply).subspan(sizeof(ndmsg)), NDA_LLADDR);
  return {address.begin(), address.end()};
}

std::set<uint32_t> interfaces_used(std::span<const wire::Endpoint> addresses,
                                   std::span<const wire::Endpoint> remotes) {
  // Addresses for documentation have no route of their own, and so find the default one.
  std::vector<wire::Endpoint> targets{*wire::parse_endpoint("203.0.113.254"),
                                      *wire::parse_endpoint("2001:db8:ffff:ffff::fe")};
  targets.insert(targets.end(), remotes.begin(), remotes.end());
  std::set<uint32_t> used;
  for (const wire::Endpoint& from : addresses) {
    for (const wire::Endpoint& to : targets) {
      const Route route = is_ipv4(from) == is_ipv4(to) ? route_of(from, to) : Route{};
      if (route.type == RTN_UNICAST) used.insert(route.interface);
    }
  }
  return used;
}

// Not from /sys, which may show the interfaces of another network namespace.
bool ask_driver(std::string_view name, void* command) {
  const Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = static_cast<char*>(command);
  return ioctl(socket.get(), SIOCETHTOOL, &request) == 0;
}

// 0 if it is not known. TUN and TAP devices state a constant, which before Linux 6.2 is 10.
double mbit_of(std::string_view name) {
  ethtool_drvinfo about{.cmd = ETHTOOL_GDRVINFO};
  if (ask_driver(name, &about) && std::string_view(about.driver) == "tun") return 0;
  ethtool_cmd settings{.cmd = ETHTOOL_GSET};
  if (!ask_driver(name, &settings)) return 0;
  const uint32_t mbit = ethtool_cmd_speed(&settings);
  return mbit == static_cast<uint32_t>(SPEED_UNKNOWN) ? 0 : mbit;
}

std::optional<wire::Endpoint> address_of(const ifaddrs& interface) {
  const sockaddr* any = interface.ifa_addr;
  if (any == nullptr || (any->sa_family != AF_INET && any->sa_family != AF_INET6)) return {};
  SocketAddress address{.any = *any};
  std::memcpy(&address, any, address.size());
  return address.endpoint();
}

bool can_be_bound(wire::Endpoint address) {
  address.port = 0;
  const SocketAddress local = SocketAddress::of(address);
  const Descriptor socket(::socket(local.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return bind(socket.get(), &local.any, local.size()) == 0;
}

}  // namespace

bool Route::leaves() const { return type == RTN_UNICAST; }

Route route_of(const wire::Endpoint& from, const wire::Endpoint& to) {
  return look_up(from, to, 0);
}

// A datagram for it would take the loopback interface, but its entry in the table names its own.
uint32_t interface_with(const wire::Endpoint& address) {
  if (is_wildcard(address)) return 0;
  const Route entry = look_up(wildcard_like(address), address, RTM_F_FIB_MATCH);
  return entry.type == RTN_LOCAL ? entry.interface : 0;
}

bool is_by_default(const wire::Endpoint& from, const wire::Endpoint& to) {
  const Bytes reply = ask_for_route(from, to, RTM_F_FIB_MATCH);
  return Reader(reply).get<rtmsg>().rtm_dst_len <= 3;
}

Bytes router_of(const wire::Endpoint& from, const Route& route) {
  if (route.gateway.empty()) return {};
  Bytes router = known_router_of(route);
  if (!router.empty()) return router;
  constexpr uint16_t kDiscardPort = 9;
  wire::Endpoint end = from;
  end.port = 0;
  const Descriptor socket = bind_udp(end, {.free_bind = true});
  std::ranges::copy(route.gateway, std::end(end.address) - route.gateway.size());
  end.port = kDiscardPort;
  SocketAddress gateway = SocketAddress::of(end);
  if (!is_ipv4(end)) gateway.v6.sin6_scope_id = route.interface;
  sendto(socket.get(), nullptr, 0, MSG_DONTWAIT | MSG_DONTROUTE, &gateway.any, gateway.size());
  for (const Instant until = monotonic_now() + 1s; router.empty() && monotonic_now() < until;) {
    std::this_thread::sleep_for(10ms);
    router = known_router_of(route);
  }
  return router;
}

std::vector<uint32_t> all_interfaces() {
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> list(if_nameindex(),
                                                                               if_freenameindex);
  if (!list) throw_errno("cannot list the network interfaces");
  std::vector<uint32_t> all;
  for (const auto* at = list.get(); at->if_index != 0; ++at) all.push_back(at->if_index);
  return all;
}

wire::Endpoint wildcard_like(const wire::Endpoint& address) {
  return *wire::parse_endpoint(is_ipv4(address) ? "0.0.0.0" : "::");
}

bool is_own_address(const wire::Endpoint& address) {
  return is_wildcard(address) ||
         (route_of(wildcard_like(address), address).type == RTN_LOCAL && can_be_bound(address));
}

bool shares_interface(const wire::Endpoint& from, const wire::Endpoint& to,
                      std::span<const wire::Endpoint> addresses,
                      std::span<const wire::Endpoint> remotes) {
  const Route route = route_of(from, to);
  const std::set<uint32_t> used = interfaces_used(addresses, remotes);
  return route.type == RTN_UNICAST && (used.empty() || used.contains(route.interface));
}

std::optional<InterfaceSpeed> speed_behind(std::span<const wire::Endpoint> addresses,
                                           std::span<const wire::Endpoint> remotes) {
  if (std::ranges::all_of(addresses, wire::is_loopback)) return std::nullopt;
  const std::set<uint32_t> used = interfaces_used(addresses, remotes);
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list(first, freeifaddrs);
  std::tuple<bool, bool, double> best_rank;
  InterfaceSpeed best;
  for (const ifaddrs* at = first; at != nullptr; at = at->ifa_next) {
    const std::optional<wire::Endpoint> own = address_of(*at);
    const bool routed = used.contains(if_nametoindex(at->ifa_name));
    if ((!own && !routed) || (at->ifa_flags & (IFF_UP | IFF_LOOPBACK)) != IFF_UP) continue;
    const bool named = own && std::ranges::count(addresses, host_of(*own), wire::host_of) > 0;
    const double mbit = mbit_of(at->ifa_name);
    const std::tuple rank(routed, routed ? mbit == 0 : named, mbit);
    if (rank <= best_rank) continue;
    best_rank = rank;
    best = {at->ifa_name, mbit};
  }
  return best.mbit > 0 ? std::optional(best) : std::nullopt;
}

}  // namespace tessera::net
