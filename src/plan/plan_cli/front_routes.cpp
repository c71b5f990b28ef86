#include "plan_cli/front_routes.h"

#include <fmt/ranges.h>

namespace tessera::plan {
namespace {

constexpr std::string_view kRouterSteps = R"(
# The relay's fronts. For the router to divide clients among them by address and port:
# 1. Have a `protocol bfd {{}}` in bird.conf, and `merge paths on;` in its kernel protocol.
# 2. Set the sysctl net.ipv{0}.fib_multipath_hash_policy to 1.
)";

// The community keeps the single addresses inside the AS.
constexpr std::string_view kAtRouter = R"(
protocol bgp tessera_front{number}_ipv{version} {{
  local as {asn};
  neighbor {front} as {asn};
  direct;
  bfd on;
  ipv{version} {{
    import filter {{
      if net !~ [ {shared} ] then reject;
      bgp_community.add((65535, 65281));  # NO_EXPORT
      accept;
    }};
    export none;
  }};
}}
)";

constexpr std::string_view kAtFront =
    R"(# The front at {front} of AS{asn}, written by tessera-plan routers.
#
# 1. Give this machine's loopback interface {shared}.
# 2. Include this file in its bird.conf, below these lines:
#      protocol bfd {{}}
#      define TESSERA_ROUTER_IPV{version} = THE ROUTER'S ADDRESS ON THIS LINK;
# 3. Enable tessera-announce.service, which announces the addresses while the front is ready.

protocol static tessera_front_ipv{version} {{
  disabled;
  ipv{version};
  route {routes} unreachable;
}}

protocol bgp tessera_router_ipv{version} {{
  local {front} as {asn};
  neighbor TESSERA_ROUTER_IPV{version} as {asn};
  direct;
  bfd on;
  ipv{version} {{
    next hop self;
    import none;
    export where proto = "tessera_front_ipv{version}";
  }};
}}
)";

std::string fill(std::string_view form, const RouterSite& site, const Address& front, int number) {
  const std::set<std::string>& shared = site.fronts.at(front);
  return fmt::format(
      fmt::runtime(form), fmt::arg("version", site.ipv4 ? 4 : 6), fmt::arg("asn", site.asn),
      fmt::arg("front", front.to_string()), fmt::arg("number", number),
      fmt::arg("shared", fmt::to_string(fmt::join(shared, ", "))),
      fmt::arg("routes", fmt::to_string(fmt::join(shared, " unreachable;\n  route "))));
}

}  // namespace

std::string sessions_with_fronts(const RouterSite& site) {
  std::string text = site.fronts.empty() ? "" : fmt::format(kRouterSteps, site.ipv4 ? 4 : 6);
  for (int number = 0; const auto& [front, shared] : site.fronts)
    text += fill(kAtRouter, site, front, ++number);
  return text;
}

std::string file_of_front(const RouterSite& site, const Address& front) {
  return fill(kAtFront, site, front, 0);
}

}  // namespace tessera::plan
