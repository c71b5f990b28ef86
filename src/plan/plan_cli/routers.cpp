#include "plan_cli/routers.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>
#include <set>

#include "base/files.h"
#include "plan_cli/commands.h"
#include "routing/sheet.h"

namespace tessera::plan {
namespace {

using routing::Sheet;

namespace ip = boost::asio::ip;
using routing::Asn;

// The longest prefixes that the Internet passes on.
constexpr int kLongestV4 = 24;
constexpr int kLongestV6 = 48;

constexpr std::string_view kPreamble =
    R"(# Pinned routes of AS{asn}, written by tessera-plan routers.
#
# 1. Include this file in bird.conf, above your own filters.
# 2. Start the import filter of every other BGP session with
#      if tessera_more_specific() then reject;
#    Without it, a part of a pinned prefix can still be hijacked.
# 3. Each session below needs an address pair that no other session uses.
# 4. Originate your prefix as before. These sessions only pass it on.

function tessera_more_specific()
{{
{tests}  return false;
}}
)";

// BIRD compares `preference` before any BGP attribute; BGP's default is 100. The local preference
// carries the choice to the AS's other routers, and the community keeps the route inside the AS.
constexpr std::string_view kSession = R"(
protocol bgp tessera_as{their_asn}_{family} {{
  local {our_router} as {our_asn};
  neighbor {their_router} as {their_asn};
  {family} {{
    preference 150;
    next hop self;
    import filter {{
      if net !~ [ {their_prefix}+ ] then reject;
      if bgp_path.first != {their_asn} || bgp_path.last != {their_asn} then reject;
      bgp_local_pref = 1000;
      bgp_community.add((65535, 65281));  # NO_EXPORT
      accept;
    }};
    export filter {{
      if net !~ [ {our_prefix}+ ] then reject;
      if source = RTS_BGP && bgp_path.len > 0 then reject;
      accept;
    }};
  }};
}}
)";

template <class Network>
std::string checked_prefix(const Sheet& sheet, const Sheet::Row& row, const Network& network,
                           bool parsed, bool relay) {
  const size_t column = sheet.column("prefix");
  constexpr int kLongest = std::is_same_v<Network, ip::network_v4> ? kLongestV4 : kLongestV6;
  if (!parsed || network != network.canonical() || network.prefix_length() == 0) {
    sheet.fail(row, column,
               "a prefix such as 192.0.2.0/24, of the same family as the router's address");
  }
  if (relay && network.prefix_length() != kLongest) {
    sheet.fail(
        row, column,
        fmt::format(
            "a /{} for a relay: shorter can be hijacked in parts, and longer does not spread",
            kLongest));
  }
  return network.to_string();
}

RouterSite read_site(const Sheet& sheet, const Sheet::Row& row) {
  RouterSite site{.asn = sheet.asn(row)};
  const std::string role = boost::to_lower_copy(row.cells[sheet.column("role")]);
  if (role != "relay" && role != "pool") sheet.fail(row, sheet.column("role"), "relay or pool");
  site.relay = role == "relay";

  boost::system::error_code error;
  const std::string& router = row.cells[sheet.column("router")];
  site.router = ip::make_address(router, error);
  if (error || router.find('%') != std::string::npos) {
    sheet.fail(row, sheet.column("router"), "an IP address");
  }
  const std::string& prefix = row.cells[sheet.column("prefix")];
  if (site.router.is_v4()) {
    const auto network = ip::make_network_v4(prefix, error);
    site.prefix = checked_prefix(sheet, row, network, !error, site.relay);
  } else {
    const auto network = ip::make_network_v6(prefix, error);
    site.prefix = checked_prefix(sheet, row, network, !error, site.relay);
  }

  if (const auto column = sheet.find_column({"peers_with"})) {
    std::vector<std::string> names;
    boost::split(names, row.cells[*column], boost::is_any_of(" ,;"));
    std::erase(names, "");
    for (const std::string& name : names) {
      const auto asn = routing::parse_asn(name);
      if (!asn) sheet.fail(row, *column, "AS numbers with spaces between them");
      site.only_with.push_back(*asn);
    }
  }
  return site;
}

std::string_view family(const RouterSite& site) { return site.router.is_v4() ? "ipv4" : "ipv6"; }

}  // namespace

std::vector<RouterSite> read_router_sites(const std::filesystem::path& path) {
  const Sheet sheet(path);
  std::vector<RouterSite> sites;
  for (const Sheet::Row& row : sheet.rows()) {
    RouterSite site = read_site(sheet, row);
    for (const RouterSite& earlier : sites) {
      if (earlier.asn == site.asn && family(earlier) == family(site)) {
        sheet.fail(row, fmt::format("AS{} already has an {} row", site.asn, family(site)));
      }
      if (earlier.prefix == site.prefix || earlier.router == site.router) {
        sheet.fail(row, fmt::format("AS{} has the same prefix or router address", earlier.asn));
      }
    }
    sites.push_back(std::move(site));
  }
  for (size_t i = 0; i < sites.size(); ++i) {
    for (const Asn asn : sites[i].only_with) {
      if (std::ranges::count(sites, asn, &RouterSite::asn) == 0) {
        sheet.fail(sheet.rows()[i], fmt::format("peers_with names AS{}, which has no row", asn));
      }
    }
  }
  return sites;
}

bool is_pinned(const RouterSite& a, const RouterSite& b) {
  // A relay's list names the relays that it peers with. Pools say for themselves.
  const auto agrees = [](const RouterSite& site, const RouterSite& other) {
    return site.only_with.empty() || !other.relay ||
           std::ranges::count(site.only_with, other.asn) > 0;
  };
  return a.asn != b.asn && family(a) == family(b) && (a.relay || b.relay) && agrees(a, b) &&
         agrees(b, a);
}

std::string bird_config(std::span<const RouterSite> sites, Asn asn) {
  std::string tests;
  std::string sessions;
  for (const RouterSite& ours : sites) {
    if (ours.asn != asn) continue;
    for (const RouterSite& theirs : sites) {
      const bool pinned = is_pinned(ours, theirs);
      if (!pinned && &theirs != &ours) continue;
      tests += fmt::format(
          "  if net.type = NET_IP{0} then {{ if net ~ [ {1}+ ] && net != {1} then return true; "
          "}}\n",
          theirs.router.is_v4() ? 4 : 6, theirs.prefix);
      if (!pinned) continue;
      sessions += fmt::format(
          kSession, fmt::arg("family", family(ours)), fmt::arg("our_asn", ours.asn),
          fmt::arg("our_router", ours.router.to_string()), fmt::arg("our_prefix", ours.prefix),
          fmt::arg("their_asn", theirs.asn), fmt::arg("their_router", theirs.router.to_string()),
          fmt::arg("their_prefix", theirs.prefix));
    }
  }
  return fmt::format(kPreamble, fmt::arg("asn", asn), fmt::arg("tests", tests)) + sessions;
}

Output RoutersCommand::run() const {
  const std::vector<RouterSite> all = read_router_sites(sites);
  std::map<Asn, std::set<Asn>> pinned;
  for (const RouterSite& ours : all) {
    std::set<Asn>& neighbours = pinned[ours.asn];
    for (const RouterSite& theirs : all) {
      if (is_pinned(ours, theirs)) neighbours.insert(theirs.asn);
    }
  }
  std::filesystem::create_directories(out);
  Output output{{{"files", Json::array()}}};
  Table table{{"File", "Pins the routes to"}};
  for (const auto& [asn, neighbours] : pinned) {
    const auto path = std::filesystem::path(out) / fmt::format("AS{}.conf", asn);
    write_file(path, bytes_of_text(bird_config(all, asn)));
    output.json["files"].push_back({{"asn", asn}, {"path", path.string()}, {"pinned", neighbours}});
    table.push_back({path.string(), as_list(std::vector(neighbours.begin(), neighbours.end()))});
  }
  output.text = render(table) + "\nEach file starts with the steps to install it.\n";
  return output;
}

}  // namespace tessera::plan
