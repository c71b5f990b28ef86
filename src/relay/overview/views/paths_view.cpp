#include "overview/views/paths_view.h"

#include <fmt/ranges.h>

namespace tessera::overview {
namespace {

constexpr size_t kPlacesShown = 6;
constexpr size_t kMostNetworks = 1000;  // for each address

// Clients that reach no relay cannot say which addresses they have lost.
std::vector<Paths::Address> addresses_of(const Overview& overview, Instant now) {
  std::vector<Paths::Address> addresses = overview.paths().addresses(now);
  const Incidents& incidents = overview.incidents();
  for (const Incident& incident : incidents.all()) {
    if (!incident.lasts()) continue;
    const Extent extent = incidents.extent_of(incident, now);
    for (Paths::Address& each : addresses) {
      const Causes::RelayPrefix lost{each.prefix, each.relay, true};
      if (std::ranges::count(extent.causes.value.relay_prefixes, lost) == 0) continue;
      each.is_lost = true;
      each.since = std::min(each.since, incident.since);
      for (const Group& group : extent.groups) {
        if (group.cause.value != Cause::relay_prefixes && group.cause.value != Cause::both)
          continue;
        each.lost_by += group.nodes + group.pools;
        each.networks.push_back({group.prefix, group.nodes + group.pools});
      }
    }
  }
  return addresses;
}

// Each AS once, or the prefix where there is no map.
std::string places_of(const Json& path) {
  std::vector<std::string> places;
  for (const Json& network : path["lost_in"]) {
    const Json& as = network["asn"];
    const std::string name = as.is_null() ? network["prefix"].get<std::string>() : "AS" + as.dump();
    if (std::ranges::count(places, name) == 0) places.push_back(name);
  }
  const bool has_more = places.size() > kPlacesShown || path["networks_left_out"] > 0;
  places.resize(std::min(places.size(), kPlacesShown));
  return fmt::format("{}{}", fmt::join(places, " "), has_more ? " and more" : "");
}

}  // namespace

Json lost_prefixes_of(const Overview& overview, Instant now) {
  Json lost = Json::array();
  for (const Paths::Address& each : addresses_of(overview, now)) {
    const Json named{{"relay", each.relay}, {"prefix", to_string(each.prefix)}};
    if (each.is_lost == true && std::ranges::count(lost, named) == 0) lost.push_back(named);
  }
  return lost;
}

Json paths_of(const Overview& overview, Instant now, WallTime wall) {
  Json paths = Json::array();
  for (const Paths::Address& each : addresses_of(overview, now)) {
    Json networks = Json::array();
    for (const auto& [prefix, clients] : each.networks | std::views::take(kMostNetworks)) {
      networks.push_back(place_of(prefix));
      networks.back()["clients"] = clients;
    }
    const auto since_ms = [&] { return wall.time_since_epoch() / 1ms - (now - each.since) / 1ms; };
    Json& path =
        paths.emplace_back(Json{{"relay", each.relay}, {"address", to_string(each.address)}});
    path.update(place_of(each.prefix));
    path.update({{"clients_reaching", each.reached_by},
                 {"clients_failing", each.lost_by},
                 {"lost", each.is_lost ? Json(*each.is_lost) : Json()},
                 {"since_ms", each.since != kNever ? Json(since_ms()) : Json()},
                 {"lost_in", networks},
                 {"networks_left_out", each.networks.size() - networks.size()}});
  }
  return paths;
}

Document describe_paths(const Json& paths) {
  Section section{.table = {{"Relay", "Address", "Prefix", "Reached, of those lately trying",
                             "Lost since", "Lost in"}}};
  for (const Json& path : paths) {
    const uint32_t reaching = path["clients_reaching"];
    const Json& lost = path["lost"];
    section.table.push_back(
        {path["relay"].dump(), path["address"], path["prefix"],
         fmt::format("{} of {}", reaching, reaching + path["clients_failing"].get<uint32_t>()),
         lost.is_null() ? "unknown"
         : lost == true ? date_of(path["since_ms"]) + " UTC"
                        : "-",
         places_of(path)});
  }
  if (std::ranges::any_of(paths, [](const Json& path) { return path["lost"].is_null(); })) {
    section.text =
        "Unknown: too few clients with a known roster have lately tried the address and reported,\n"
        "or its relay or front is down or just back. If clients are missing, see\n"
        "`tessera-relay incidents`.";
  }
  return {section};
}

}  // namespace tessera::overview
