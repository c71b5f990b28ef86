#include "net/interfaces.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <memory>

#include "base/error.h"
#include "net/udp.h"

namespace tessera::net {
namespace {

// Not from /sys, which may show the interfaces of another network namespace.
double mbit_of(std::string_view name) {
  const Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ethtool_cmd settings{.cmd = ETHTOOL_GSET};
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&settings);
  if (ioctl(socket.get(), SIOCETHTOOL, &request) != 0) return 0;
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

}  // namespace

bool is_own_address(wire::Endpoint address) {
  address.port = 0;
  const SocketAddress local = SocketAddress::of(address);
  const Descriptor socket(::socket(local.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return bind(socket.get(), &local.any, local.size()) == 0;
}

std::optional<InterfaceSpeed> speed_behind(std::span<const wire::Endpoint> addresses) {
  if (std::ranges::all_of(addresses, wire::is_loopback)) return std::nullopt;
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list(first, freeifaddrs);
  std::pair<bool, double> best_rank;
  InterfaceSpeed best;
  for (const ifaddrs* at = first; at != nullptr; at = at->ifa_next) {
    const std::optional<wire::Endpoint> own = address_of(*at);
    if (!own || (at->ifa_flags & (IFF_UP | IFF_LOOPBACK)) != IFF_UP) continue;
    const bool named = std::ranges::count(addresses, host_of(*own), wire::host_of) > 0;
    const std::pair rank(named, mbit_of(at->ifa_name));
    if (rank <= best_rank) continue;
    best_rank = rank;
    best = {at->ifa_name, rank.second};
  }
  return best.mbit > 0 ? std::optional(best) : std::nullopt;
}

}  // namespace tessera::net
