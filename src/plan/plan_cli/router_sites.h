// The sheet of `tessera-plan routers`: who owns which prefixes, and who meets whom on which link.
#pragma once

#include <boost/asio/ip/address.hpp>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "routing/as_graph.h"

namespace tessera::plan {

using Address = boost::asio::ip::address;

// One AS in one address family, gathered from all of its rows.
struct RouterSite {
  routing::Asn asn = 0;
  bool relay = true;
  bool ipv4 = true;
  std::set<std::string> prefixes;  // In canonical form.
  // Its end of each link, with the ASes that it meets there. If it names none, that is any.
  std::map<Address, std::set<routing::Asn>> routers;
  // The machines of a relay, by their own addresses, with the shared ones that each announces.
  std::map<Address, std::set<std::string>> fronts;
  // The prefix length of the link at a router's or a front's address, where the sheet gives it.
  std::map<Address, int> link_lengths;
};

// Reads the columns role, asn, prefix, router and, if it is there, peers_with. Every address and
// prefix that it returns is one that BIRD takes.
std::vector<RouterSite> read_router_sites(const std::filesystem::path& path);

// The sessions between two sites, as pairs of our address and theirs. Where the sheet leaves a
// choice, those addresses meet that share the longest prefix, since they are on one link.
std::vector<std::pair<Address, Address>> sessions_between(const RouterSite& ours,
                                                          const RouterSite& theirs);

// The other sites' prefixes that are parts of this site's.
std::set<std::string> prefixes_inside(const RouterSite& site, std::span<const RouterSite> sites);

// The members of a BIRD prefix set with every route that could draw packets off the link between
// these two addresses, which may be the same. Those are the link's prefix and its parts. If its
// `length` is not known, they are those of each link that could hold both.
std::set<std::string> routes_into_link(const Address& ours, const Address& theirs,
                                       std::optional<int> length);

}  // namespace tessera::plan
