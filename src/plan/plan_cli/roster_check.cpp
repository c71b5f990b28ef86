#include "plan_cli/roster_check.h"

#include <fmt/chrono.h>

#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>

#include "base/error.h"

namespace tessera::plan {
namespace {

namespace ip = boost::asio::ip;

Address address_of(const wire::Endpoint& endpoint) {
  const ip::address_v6 address(std::to_array(endpoint.address));
  return address.is_v4_mapped() ? Address(make_address_v4(ip::v4_mapped, address)) : address;
}

uint16_t length_of(const std::string& prefix) {
  return static_cast<uint16_t>(std::stoi(prefix.substr(prefix.find('/') + 1)));
}

// The prefix is of the address's family.
bool holds(const std::string& prefix, const Address& address) {
  const uint16_t length = length_of(prefix);
  return prefix == (address.is_v4()
                        ? ip::network_v4(address.to_v4(), length).canonical().to_string()
                        : ip::network_v6(address.to_v6(), length).canonical().to_string());
}

// A ROA of a larger one would make its holder's own longer routes invalid, and its customers'.
bool gets_a_roa(const RouterSite& site, const std::string& prefix) {
  return length_of(prefix) == (site.ipv4 ? 24 : 48);
}

// Notes the prefix as used. Null if no relay's site has the address.
const RouterSite* site_of(const std::vector<RouterSite>& sites, const Address& address,
                          bool or_on_a_link, std::set<std::string>& used) {
  const RouterSite* found = nullptr;
  for (const RouterSite& site : sites) {
    if (!site.relay || site.ipv4 != address.is_v4()) continue;
    if (or_on_a_link && (site.routers.contains(address) || site.fronts.contains(address)))
      found = &site;
    for (const std::string& prefix : site.prefixes) {
      if (!holds(prefix, address)) continue;
      used.insert(prefix);
      found = &site;
    }
  }
  return found;
}

bool are_pinned(const std::set<const RouterSite*>& ours,
                const std::set<const RouterSite*>& theirs) {
  return std::ranges::any_of(ours, [&](const RouterSite* our) {
    return std::ranges::any_of(theirs, [&](const RouterSite* their) {
      return our == their || !sessions_between(*our, *their).empty();
    });
  });
}

}  // namespace

std::vector<std::string> check_against(const std::vector<RouterSite>& sites,
                                       const wire::Roster& roster) {
  std::string lacking;
  std::set<std::string> used;
  std::map<wire::RelayId, std::set<const RouterSite*>> meshed;
  for (const wire::RosterRelay& relay : roster.relays) {
    for (const bool mesh : {false, true}) {
      for (const wire::Endpoint& address : mesh ? relay.mesh_addresses : relay.addresses) {
        const RouterSite* site = site_of(sites, address_of(address), mesh, used);
        if (mesh) meshed[relay.id].insert(site);
        if (site != nullptr) continue;
        lacking += fmt::format("\n  relay {}'s {}address {}", relay.id, mesh ? "mesh " : "",
                               to_string(address));
      }
    }
  }
  if (!lacking.empty()) {
    throw InputError(
        "the roster has addresses that are in no relay's prefix of the sheet, so nothing would "
        "guard them; add a row for each, or mend the roster:{}",
        lacking);
  }
  std::vector<std::string> notes;
  for (const RouterSite& site : sites) {
    for (const std::string& prefix : site.prefixes) {
      if (site.relay && !used.contains(prefix))
        notes.push_back(fmt::format("{} of AS{} has no address of the roster", prefix, site.asn));
      if (!gets_a_roa(site, prefix))
        notes.push_back(
            fmt::format("{} gets no ROA, which could void routes to its parts", prefix));
    }
  }
  for (const auto& [our_id, ours] : meshed) {
    for (const auto& [their_id, theirs] : meshed) {
      if (our_id < their_id && !are_pinned(ours, theirs))
        notes.push_back(
            fmt::format("no route is pinned between relays {} and {}", our_id, their_id));
    }
  }
  return notes;
}

Json roas_of(const std::vector<RouterSite>& sites, WallTime now) {
  Json roas = Json::array();
  for (const RouterSite& site : sites) {
    for (const std::string& prefix : site.prefixes) {
      if (gets_a_roa(site, prefix))
        roas.push_back({{"asn", site.asn}, {"prefix", prefix}, {"maxLength", length_of(prefix)}});
    }
  }
  const std::string built = fmt::format("{:%FT%TZ}", fmt::gmtime(now.time_since_epoch() / 1s));
  return {{"metadata", {{"buildtime", built}, {"vrps", roas.size()}}}, {"roas", roas}};
}

}  // namespace tessera::plan
