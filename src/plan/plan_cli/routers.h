// BIRD 2 configuration that pins the routes between relays, and between relays and peered pools.
//
// Each pinned neighbour gets a BGP session of its own that carries only the two ends' prefixes, at
// a preference above any ordinary session's. No route for the same prefix can then displace it,
// however short. More-specifics are other prefixes, so the ordinary sessions must call the emitted
// filter. If a pinned session is down, traffic falls back to the ordinary routes.
#pragma once

#include <boost/asio/ip/address.hpp>
#include <filesystem>
#include <string>
#include <vector>

#include "routing/as_graph.h"

namespace tessera::plan {

// One AS in one address family.
struct RouterSite {
  routing::Asn asn = 0;
  bool relay = true;
  std::string prefix;                   // In canonical form.
  boost::asio::ip::address router;      // Its end of the pinned sessions.
  std::vector<routing::Asn> only_with;  // If empty, every relay, or for a relay every site.
};

// Reads the columns role, asn, prefix, router and, if it is there, peers_with.
std::vector<RouterSite> read_router_sites(const std::filesystem::path& path);

bool is_pinned(const RouterSite& a, const RouterSite& b);

// A fragment for the bird.conf of one AS. Holds only numbers and addresses from the sites.
std::string bird_config(std::span<const RouterSite> sites, routing::Asn asn);

}  // namespace tessera::plan
