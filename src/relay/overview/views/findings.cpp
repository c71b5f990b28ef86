#include "overview/views/findings.h"

#include <cmath>
#include <ranges>
#include <set>

namespace tessera::overview {
namespace {

constexpr size_t kWorstShown = 10;
constexpr int kMostPeriods = 120;

double ms_of(Duration time) { return std::round(to_seconds(time) * 1e4) / 10; }
double percent_of(uint32_t ppm) { return std::round(ppm / 100.0) / 100; }

// It is 100 only if none was late.
Json percent_in_time(uint64_t late, uint64_t all) {
  if (all == 0) return nullptr;
  const uint64_t ppm = (all - std::min(late, all)) * 1'000'000 / all;
  return static_cast<double>(ppm) / 1e4;
}

// The clients that have not been heard since before it, once it is overdue.
uint64_t unheard_of(const Record& record, const Block& block) {
  if (record.now - block.given() <= kClientDeadline) return 0;
  return std::ranges::count_if(record.clients,
                               [&](const Client& client) { return client.heard <= block.given(); });
}

struct Sum {
  Period period;
  uint64_t unheard = 0;
};

Json clients_of(const Delays& delays, Duration more, uint64_t late, uint64_t unheard) {
  const auto at = [&](double share) {
    return delays.bins.empty() ? Json() : Json(ms_of(delays.quantile(share) + more));
  };
  return {{"reports", delays.count()}, {"p50_ms", at(0.5)},      {"p99_ms", at(0.99)},
          {"max_ms", at(1)},           {"late", late + unheard}, {"unheard", unheard}};
}

Json json_of(const Record& record, const Block& block) {
  std::vector<Passage> passages = block.passages;
  std::ranges::sort(passages, {}, &Passage::relay);
  Json relays = Json::array();
  Json lacking = Json::array();
  for (const Passage& passage : passages) {
    if (passage.is_lack()) {
      lacking.push_back({{"id", passage.relay}, {"until_ms", ms_of(passage.held - block.began)}});
      continue;
    }
    relays.push_back({{"id", passage.relay},
                      {"given_ms", ms_of(passage.given - block.began)},
                      {"held_ms", ms_of(passage.held - block.began)},
                      {"announced_ms", ms_of(passage.announced - block.began)}});
  }
  const Duration lead = block.base - block.began;
  std::vector<Block::Late> late = block.late;
  std::ranges::sort(late, std::greater(), &Block::Late::longest);
  Json networks = Json::array();
  for (const Block::Late& each : late) {
    networks.emplace_back(place_of(each.prefix))
        .update({{"nodes", each.clients}, {"max_ms", ms_of(each.longest + lead)}});
  }
  const Json clients =
      clients_of(block.delays, lead, block.late_clients, unheard_of(record, block));
  return {{"hash", block.hash.hex()},
          {"height", block.height},
          {"bytes", block.bytes},
          {"time_ms", record.wall_ms_at(block.began)},
          {"pool", block.pool.empty() ? Json() : Json(block.pool)},
          {"brought_by", block.origin().pool.empty() ? Json() : Json(block.origin().pool)},
          {"entry_relay", block.passages.front().relay},
          {"time_to_all_ms", ms_of(block.time_to_all())},
          {"relays", relays},
          {"lacking_relays", lacking},
          {"late_relays", block.late_relays()},
          {"clients", clients},
          {"late_networks", networks}};
}

// Of summed hours, only the least number is known.
size_t relays_left_out(const Record& record, auto& hours, auto& blocks) {
  const std::vector<uint8_t>& relays = record.listed.relays;
  size_t left_out = std::ranges::count_if(relays, [&](uint8_t relay) {
    return std::ranges::any_of(blocks, [&](const Block& block) {
      return record.now - block.given() > kClientDeadline &&
             std::ranges::count(block.passages, relay, &Passage::relay) == 0;
    });
  });
  for (const Period& hour : hours) {
    const size_t told = hour.passages / std::max(hour.blocks, 1U);
    left_out = std::max(left_out, relays.size() - std::min(told, relays.size()));
  }
  return left_out;
}

Json figures_of(const Sum& sum) {
  const auto& [period, unheard] = sum;
  const Json clients = clients_of(period.delays, {}, period.late_clients, unheard);
  return {{"blocks", period.blocks},
          {"p1_percent", percent_in_time(period.late_relays, period.passages)},
          {"p2_percent", percent_in_time(clients["late"], period.delays.count() + unheard)},
          {"relays", {{"reports", period.passages}, {"late", period.late_relays}}},
          {"clients", clients}};
}

}  // namespace

Json place_of(const Prefix& prefix) {
  return {{"prefix", to_string(prefix)}, {"asn", prefix.as != 0 ? Json(prefix.as) : Json()}};
}

Json incident_of(const Record& record, const Incident& incident) {
  const Extent& extent = incident.present.clients() > 0 ? incident.present : incident.worst;
  std::set<std::string> pools;
  Json sites = Json::array();
  for (const Extent::StruckSite& site : extent.sites) {
    pools.insert(site.pool);
    sites.push_back({{"pool", site.pool},
                     {"site", site.name},
                     {"mining_percent", percent_of(site.mining.ppm)},
                     {"least_mining_percent", percent_of(site.mining.least_ppm())},
                     {"most_mining_percent", percent_of(site.mining.most_ppm())},
                     {"route", to_string(site.route)}});
    sites.back().update(place_of(site.prefix));
  }
  Json networks = Json::array();
  for (const Group& group : extent.groups) {
    networks.emplace_back(place_of(group.prefix))
        .update({{"nodes", group.nodes},
                 {"pools", group.pools},
                 {"route", to_string(group.route)},
                 {"cause", to_string(group.cause.value)}});
  }
  const Causes& causes = extent.causes.value;
  Json relay_prefixes = Json::array();
  for (const Causes::RelayPrefix& each : causes.relay_prefixes) {
    relay_prefixes.emplace_back(place_of(each.prefix))
        .update({{"relay", each.relay}, {"lost", each.is_lost ? Json(true) : Json()}});
  }
  return {{"since_ms", record.wall_ms_at(incident.since)},
          {"until_ms", incident.lasts() ? Json() : Json(record.wall_ms_at(incident.until))},
          {"nodes", extent.nodes},
          {"mining_percent", percent_of(extent.mining.ppm)},
          {"least_mining_percent", percent_of(extent.mining.least_ppm())},
          {"most_mining_percent", percent_of(extent.mining.most_ppm())},
          {"worst_nodes", incident.worst.nodes},
          {"worst_mining_percent", percent_of(incident.worst.mining.ppm)},
          {"least_worst_mining_percent", percent_of(incident.worst.mining.least_ppm())},
          {"most_worst_mining_percent", percent_of(incident.worst.mining.most_ppm())},
          {"silent_nodes", extent.silent_nodes},
          {"silent_mining_percent", percent_of(extent.silent_mining.ppm)},
          {"least_silent_mining_percent", percent_of(extent.silent_mining.least_ppm())},
          {"most_silent_mining_percent", percent_of(extent.silent_mining.most_ppm())},
          {"cause", to_string(causes.cause)},
          {"clients_of_unknown_cause", causes.unknown},
          {"relay_prefixes", std::move(relay_prefixes)},
          {"pools", pools},
          {"sites", sites},
          {"networks", std::move(networks)},
          {"networks_left_out", extent.groups_left_out}};
}

Json incidents_of(const Record& record, Duration span) {
  Json incidents = Json::array();
  for (const Incident& incident : record.incidents | std::views::reverse) {
    if (incident.until >= record.now - span) incidents.push_back(incident_of(record, incident));
  }
  return incidents;
}

std::optional<Json> block_of(const Record& record, const ledger::Hash& hash) {
  for (const Block& block : record.history.blocks) {
    if (block.hash == hash) return json_of(record, block);
  }
  for (const Period& hour : record.history.hours) {
    const auto found = std::ranges::find(hour.worst, hash, &Block::hash);
    if (found != hour.worst.end()) return json_of(record, *found);
  }
  return std::nullopt;
}

Json report_of(const Record& record, Duration span) {
  const Instant since = record.now - span;
  auto hours = record.history.hours |
               std::views::filter([&](const Period& hour) { return hour.from + 30min >= since; });
  auto blocks = record.history.blocks |
                std::views::filter([&](const Block& block) { return block.began >= since; });
  Instant first = record.now;
  for (const Period& hour : hours) first = std::min(first, hour.from);
  for (const Block& block : blocks) first = std::min(first, block.began);
  const Duration width =
      std::max<Duration>((record.now - first) / kMostPeriods, hours.empty() ? 1s : 1h);

  Sum all;
  std::map<int64_t, Sum> periods;
  for (const Period& hour : hours) {
    all.period.add(hour, kWorstShown);
    periods[(hour.from - first) / width].period.add(hour, 0);
  }
  for (const Block& block : blocks) {
    Sum& its = periods[(block.began - first) / width];
    all.period.add(block, kWorstShown);
    its.period.add(block, 0);
    const uint64_t unheard = unheard_of(record, block);
    all.unheard += unheard;
    its.unheard += unheard;
  }
  Json report{{"since_ms", record.wall_ms_at(since)}, {"until_ms", record.wall_ms}};
  report.update(figures_of(all));
  report["relays_left_out"] = relays_left_out(record, hours, blocks);
  const std::deque<Block>& latest = record.history.blocks;
  report["clients_left_out"] =
      std::ranges::count_if(record.vanished.value, [&](const Vanished& client) {
        return all.period.blocks > 0 && client.heard + kGone >= since &&
               (latest.empty() || client.heard <= latest.back().given());
      });
  report["worst_blocks"] = Json::array();
  for (const Block& block : all.period.worst)
    report["worst_blocks"].push_back(json_of(record, block));
  report["incidents"] = incidents_of(record, span);
  report["period_ms"] = width / 1ms;
  report["periods"] = Json::array();
  for (const auto& [index, period] : periods) {
    report["periods"].emplace_back(figures_of(period))["since_ms"] =
        record.wall_ms_at(first + index * width);
  }
  return report;
}

std::string to_text(const Json& json, int indent) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

}  // namespace tessera::overview
