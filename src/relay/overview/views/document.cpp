#include "overview/views/document.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "fastpath/limits.h"
#include "transfer/serve/pacer.h"

namespace tessera::overview {
namespace {

constexpr size_t kRowsShown = 12;

std::string name_of(const Json& name) {
  if (name.is_null() || name.get_ref<const std::string&>().empty()) return "-";
  const std::string quoted = fmt::format("{:?}", name.get<std::string>());
  return quoted.substr(1, quoted.size() - 2);
}

std::string as_of(const Json& place) {
  return place["asn"].is_null() ? "-" : "AS" + place["asn"].dump();
}

std::string percent_of(const Json& percent) {
  return percent.is_null() ? "-" : fmt::format("{}%", percent.get<double>());
}

std::string range_of(const Json& object, const std::string& key) {
  const Json& least = object["least_" + key];
  std::string estimate = percent_of(object[key]);
  const Json& most = object["most_" + key];
  if (least == most) return estimate;
  return fmt::format("about {} ({} to {})", estimate, least.get<double>(), percent_of(most));
}

std::string miner_of(const Json& block) {
  if (!block["pool"].is_null()) return "pool " + name_of(block["pool"]);
  const Json& by = block["brought_by"];
  return "an unknown miner" + (by.is_null() ? "" : ", by way of pool " + name_of(by));
}

std::string counted(size_t count, std::string_view one, std::string_view many) {
  return fmt::format("{} {}", count, count == 1 ? one : many);
}

void add_table(Document& document, std::vector<Section::Row> table, size_t left_out = 0) {
  if (table.size() == 1) return;
  left_out += table.size() - std::min(table.size(), kRowsShown + 1);
  table.resize(std::min(table.size(), kRowsShown + 1));
  if (left_out > 0) table.push_back({fmt::format("and {} more", left_out)});
  document.push_back({.table = std::move(table)});
}

std::vector<Section::Row> by_as(const Json& networks) {
  std::map<std::string, std::array<uint64_t, 3>> sums;
  for (const Json& network : networks) {
    auto& [nodes, pools, prefixes] = sums[as_of(network)];
    nodes += network["nodes"].get<uint64_t>();
    pools += network["pools"].get<uint64_t>();
    ++prefixes;
  }
  std::multimap<std::array<uint64_t, 3>, std::string, std::greater<>> ranked;
  for (const auto& [as, sum] : sums) ranked.emplace(sum, as);
  std::vector<Section::Row> table{{"AS", "Nodes", "Pools", "Prefixes"}};
  for (const auto& [sum, as] : ranked)
    table.push_back({as, fmt::to_string(sum[0]), fmt::to_string(sum[1]), fmt::to_string(sum[2])});
  return table;
}

void add_causes(Document& document, const Json& incident) {
  const std::string cause = incident["cause"];
  std::vector<std::string> lines;
  if (cause == "client_prefixes" || cause == "both") {
    lines.emplace_back(
        "The clients' polls arrive, and the answers do not. Check the routes to their prefixes.");
  }
  if (cause == "relay_prefixes" || cause == "both")
    lines.emplace_back(
        "The clients do not reach the relays' prefixes that are marked as lost. Check those.");
  Section section{.table = {{"Relay", "Prefix", "AS", "Lost"}}};
  for (const Json& each : incident["relay_prefixes"]) {
    section.table.push_back({each["relay"].dump(), each["prefix"], as_of(each),
                             each["lost"].is_null() ? "unknown" : "lost"});
  }
  if (section.table.size() == 1) section.table.clear();
  if (const size_t unknown = incident["clients_of_unknown_cause"];
      unknown > 0 && !section.table.empty()) {
    lines.push_back(fmt::format(
        "The cause is unknown for {}, of which no relay has direct word. Either the relays'\n"
        "prefixes are taken, or those clients' own networks are down.",
        counted(unknown, "client", "clients")));
  }
  section.text = lines.empty() ? "The cause is unknown." : fmt::to_string(fmt::join(lines, "\n"));
  document.push_back(std::move(section));
}

void add_incident(Document& document, const Json& incident) {
  const int64_t since = incident["since_ms"];
  const Json& until = incident["until_ms"];
  const Json& networks = incident["networks"];
  const size_t left_out = incident["networks_left_out"];
  document.push_back({until.is_null()
                          ? fmt::format("Ongoing incident since {} UTC", date_of(since))
                          : fmt::format("Incident of {} UTC, over after {}", date_of(since),
                                        time_of(until.get<int64_t>() - since)),
                      fmt::format("{} and {} with {} of the mining power lost the relays, in {}.\n"
                                  "Not heard by any route: {} and {} of the mining power.",
                                  counted(incident["nodes"], "node", "nodes"),
                                  counted(incident["pools"].size(), "pool", "pools"),
                                  range_of(incident, "mining_percent"),
                                  counted(networks.size() + left_out, "prefix", "prefixes"),
                                  counted(incident["silent_nodes"], "node", "nodes"),
                                  range_of(incident, "silent_mining_percent"))});
  add_causes(document, incident);
  std::vector<Section::Row> sites{{"Pool", "Site", "Mining", "Prefix", "AS", "Route"}};
  for (const Json& site : incident["sites"]) {
    sites.push_back({name_of(site["pool"]), name_of(site["site"]), range_of(site, "mining_percent"),
                     site["prefix"], as_of(site), site["route"]});
  }
  add_table(document, sites);
  if (networks.size() > kRowsShown) add_table(document, by_as(networks));
  std::vector<Section::Row> prefixes{{"Prefix", "AS", "Nodes", "Pools", "Route", "Cause"}};
  for (const Json& network : networks) {
    prefixes.push_back({network["prefix"], as_of(network), network["nodes"].dump(),
                        network["pools"].dump(), network["route"], network["cause"]});
  }
  add_table(document, prefixes, left_out);
}

std::string waits_of(const Json& clients) {
  if (clients["reports"] == 0) return "No client has reported yet.";
  return fmt::format("By {}, half of the clients waited up to {}, 99% up to {}, and the last {}.",
                     counted(clients["reports"], "report", "reports"), time_of(clients["p50_ms"]),
                     time_of(clients["p99_ms"]), time_of(clients["max_ms"]));
}

Section::Row row_of_front(const Json& front) {
  const std::string name = front["name"];
  const std::string label = name.empty() ? "  its own front" : "  front " + name;
  if (!front["heard"]) return {label, "not heard"};
  return {label,
          front["draining"] ? "draining" : "serving",
          "",
          "",
          front["nodes"].dump(),
          front["pools"].dump(),
          fmt::format("{:.1f}%", 100 * front["port_load"].get<double>())};
}

std::string load_of(const Json& relay) {
  if (transfer::mbit_to_bytes_per_s(relay["port_mbit"]) >= fastpath::kUncappedBytesPerS)
    return "uncapped";
  return fmt::format("{:.1f}% of {} Mbit/s", 100 * relay["port_load"].get<double>(),
                     relay["port_mbit"].dump());
}

Section::Row row_of(const Json& relay) {
  if (!relay["heard"]) return {relay["id"].dump(), "no news"};
  return {relay["id"].dump(),
          !relay["advertising"] ? "silent"
          : relay["behind"]     ? "behind"
                                : "advertising",
          relay["height"].dump(),
          relay["peers_heard"].dump(),
          relay["nodes"].dump(),
          relay["pools"].dump(),
          load_of(relay),
          time_of(1e3 * relay["uptime_s"].get<double>())};
}

}  // namespace

std::string date_of(int64_t wall_ms) {
  return fmt::format("{:%F %T}", fmt::gmtime(static_cast<time_t>(wall_ms / 1000)));
}

std::string time_of(const Json& ms) {
  if (ms.is_null()) return "-";
  const double s = ms.get<double>() / 1000;
  if (s < 0.9995) return fmt::format("{:.0f} ms", s * 1000);
  if (s < 120) return fmt::format("{:.3g} s", s);
  return s < 7200 ? fmt::format("{:.0f} min", s / 60) : fmt::format("{:.1f} h", s / 3600);
}

Document describe_incidents(const Json& incidents) {
  Document document;
  for (const Json& incident : incidents) add_incident(document, incident);
  if (incidents.empty()) document.push_back({.text = "No incidents."});
  return document;
}

Document describe_block(const Json& block) {
  Document document{
      {fmt::format("Block {} at height {}", block["hash"].get<std::string>(),
                   block["height"].dump()),
       fmt::format("{} bytes from {}. It entered at relay {}, at {} UTC.\n{}",
                   block["bytes"].dump(), miner_of(block), block["entry_relay"].dump(),
                   date_of(block["time_ms"]), waits_of(block["clients"]))},
      {.table = {{"Relay", "Given", "Held", "Announced"}}}};
  for (const Json& relay : block["relays"]) {
    document.back().table.push_back({relay["id"].dump(), time_of(relay["given_ms"]),
                                     time_of(relay["held_ms"]), time_of(relay["announced_ms"])});
  }
  for (const Json& relay : block["lacking_relays"])
    document.back().table.push_back(
        {relay["id"].dump(), "-", "over " + time_of(relay["until_ms"]), "-"});
  std::vector<Section::Row> late{{"Late network", "AS", "Nodes", "Longest wait"}};
  for (const Json& network : block["late_networks"]) {
    late.push_back(
        {network["prefix"], as_of(network), network["nodes"].dump(), time_of(network["max_ms"])});
  }
  add_table(document, late);
  return document;
}

Document describe_report(const Json& report) {
  const auto promise = [&](const char* name, const char* percent, const char* deliveries) {
    return Section::Row{name, percent_of(report[percent]),
                        fmt::to_string(report[deliveries]["reports"].template get<uint64_t>() +
                                       report[deliveries].value("unheard", uint64_t{0})),
                        report[deliveries]["late"].dump()};
  };
  Document document{
      {fmt::format("{} from {} to {} UTC", counted(report["blocks"], "block", "blocks"),
                   date_of(report["since_ms"]), date_of(report["until_ms"])),
       waits_of(report["clients"]),
       {{"Promise", "In time", "Deliveries", "Late"},
        promise("P1: every relay within 2 s", "p1_percent", "relays"),
        promise("P2: every client within 5 s", "p2_percent", "clients")}}};
  if (const size_t left_out = report["relays_left_out"]; left_out > 0) {
    document.push_back({.text = fmt::format("P1 leaves out {} for the blocks that came while it "
                                            "was down or not heard.",
                                            counted(left_out, "relay", "relays"))});
  }
  if (const size_t left_out = report["clients_left_out"]; left_out > 0) {
    document.push_back({.text = fmt::format("P2 leaves out {} that fell silent outside an "
                                            "incident. It is not known if they crashed\n"
                                            "or missed blocks.",
                                            counted(left_out, "client", "clients"))});
  }
  Section worst{.heading = "The slowest blocks",
                .table = {{"Height", "Time (UTC)", "Pool", "Half", "99%", "All", "Late", "Hash"}}};
  for (const Json& block : report["worst_blocks"]) {
    const Json& clients = block["clients"];
    worst.table.push_back({block["height"].dump(), date_of(block["time_ms"]),
                           name_of(block["pool"]), time_of(clients["p50_ms"]),
                           time_of(clients["p99_ms"]), time_of(block["time_to_all_ms"]),
                           clients["late"].dump(), block["hash"]});
  }
  if (worst.table.size() > 1) document.push_back(worst);
  std::ranges::move(describe_incidents(report["incidents"]), std::back_inserter(document));
  return document;
}

Document describe_network(const Json& summary) {
  Section relays{
      .table = {{"Relay", "State", "Height", "Peers", "Nodes", "Pools", "Port load", "Up for"}}};
  for (const Json& relay : summary["relays"]) {
    relays.table.push_back(row_of(relay));
    for (const Json& front : relay.value("fronts", Json::array()))
      relays.table.push_back(row_of_front(front));
  }
  Section routes{.table = {{"Route", "Nodes", "Pools"}}};
  for (const auto& [route, nodes] : summary["clients"]["node"].items())
    routes.table.push_back({route, nodes.dump(), summary["clients"]["pool"][route].dump()});
  return {relays,
          routes,
          {.text = fmt::format("Ongoing incidents: {}. Clients that lack an overdue block: {}.",
                               summary["incidents"].dump(), summary["overdue_clients"].dump())}};
}

std::string for_terminal(const Document& document) {
  std::string text;
  for (const Section& section : document) {
    if (!text.empty()) text += '\n';
    if (!section.heading.empty()) text += section.heading + '\n';
    if (!section.text.empty()) text += section.text + '\n';
    std::map<size_t, size_t> widths;
    for (const Section::Row& row : section.table) {
      for (size_t i = 0; i + 1 < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
    }
    for (const Section::Row& row : section.table) {
      for (size_t i = 0; i + 1 < row.size(); ++i) text += fmt::format("  {:{}}", row[i], widths[i]);
      text += fmt::format("  {}\n", row.back());
    }
  }
  return text;
}

}  // namespace tessera::overview
