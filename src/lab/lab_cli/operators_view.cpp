#include "lab_cli/operators_view.h"

#include "wire/report.h"

namespace tessera::lab {
namespace {

using check::Json;
using overview::Incident;
using scenario::Span;

// By then every client has reported a block, and the relays have counted that.
constexpr Duration kReportTime = wire::kReportPeriod + 3s;
// Two times agree within the larger of these.
constexpr double kCloseShare = 0.2;
constexpr double kCloseMs = 20;

double rounded(double value) { return std::round(value * 100) / 100; }

// The clients with no path of their own to a live relay.
struct Victims {
  size_t nodes = 0;
  double mining_percent = 0;
  std::set<wire::Network> networks;
};

Victims victims_at(const check::Verdict& verdict, const std::vector<wire::Endpoint>& addresses,
                   Duration moment) {
  const scenario::Plan& plan = verdict.duties.plan;
  Victims victims;
  for (const check::Cohort& cohort : verdict.duties.cohorts) {
    if (!cohort.no_relay_path.contains(moment)) continue;
    for (const uint32_t client : cohort.clients) {
      victims.nodes += client < plan.scenario.nodes ? 1 : 0;
      victims.mining_percent += plan.clients[client].hash_percent;
      victims.networks.insert(wire::network_of(addresses[client]));
    }
  }
  return victims;
}

// What one relay says of the incidents that lasted at the end of an outage.
Json seen_of(const overview::Record& record, Instant begin, Instant end, const Victims& victims) {
  size_t nodes = 0;
  double mining_percent = 0;
  double networks = 0;
  double hit = 0;
  Instant noticed = kNever;
  Instant until = kLongAgo;
  for (const Incident& incident : record.incidents) {
    if (incident.since > end || incident.until < end) continue;
    nodes += incident.worst.nodes;
    mining_percent += incident.worst.mining.ppm / 1e4;
    noticed = std::min(noticed, incident.noticed);
    until = std::max(until, incident.until);
    for (const overview::Group& group : incident.worst.groups) {
      ++networks;
      hit += victims.networks.contains(group.prefix.first) ? 1 : 0;
    }
  }
  if (networks == 0) return {{"nodes", 0}, {"mining_percent", 0}};
  return {{"nodes", nodes},
          {"mining_percent", rounded(mining_percent)},
          {"networks_hit_percent", rounded(100 * hit / networks)},
          {"appeared_after_ms", (noticed - begin) / 1ms},
          {"ended_after_ms", until == kNever ? Json() : Json((until - end) / 1ms)}};
}

bool is_close(double told_ms, double true_ms) {
  return std::abs(told_ms - true_ms) <= std::max(kCloseShare * true_ms, kCloseMs);
}

Json compare_blocks(const check::Verdict& verdict, const overview::Record& record) {
  Json blocks = Json::array();
  for (const check::BlockTiming& timing : verdict.timings) {
    const check::BlockFacts& facts = verdict.facts.blocks[timing.block];
    // Relays also count a client that was cut off, once it has the block.
    check::Waits waits;
    for (uint32_t client = 0; client < facts.have.size(); ++client) {
      if (facts.have[client] < check::kForever && !verdict.duties.predates(facts, client))
        waits.add(facts.have[client] - facts.submit->at);
    }
    const Duration last = facts.submit->at + from_seconds(waits.worst() / 1000);
    if (waits.empty() || last + kReportTime > verdict.duties.plan.run.end) continue;
    const auto told = std::ranges::find(record.history.blocks, facts.hash, &overview::Block::hash);
    const bool known = told != record.history.blocks.end();
    Json row{{"block", facts.number},
             {"clients", waits.size()},
             {"reports", known ? told->delays.count() : 0},
             {"agrees", known}};
    for (const auto& [name, share] : {std::pair("p50_ms", 0.5), std::pair("p99_ms", 0.99)}) {
      const double true_ms = waits.quantile(share);
      const double told_ms = known ? 1000 * to_seconds(told->clients_within(share)) : 0;
      row[name] = {{"lab", rounded(true_ms)}, {"relay", rounded(told_ms)}};
      if (!is_close(told_ms, true_ms)) row["agrees"] = false;
    }
    blocks.push_back(std::move(row));
  }
  return blocks;
}

}  // namespace

Json OperatorsView::compare(const check::Verdict& verdict) const {
  const scenario::Plan& plan = verdict.duties.plan;
  Json outages = Json::array();
  scenario::Spans causes;
  for (const scenario::Event& event : plan.scenario.events) {
    if (!event.as<scenario::Hijack>() && !event.as<scenario::Cut>()) continue;
    const Span when{event.when.begin, std::min(event.when.end, plan.run.end)};
    causes |= Span{when.begin - kReportTime, when.end};
    const Victims victims = victims_at(verdict, addresses, when.end - 1ms);
    Json seen = Json::array();
    for (const std::optional<overview::Record>& record : findings) {
      seen.push_back(record ? seen_of(*record, origin + when.begin, origin + when.end, victims)
                            : Json());
    }
    outages.push_back({{"at_ms", when.begin / 1ms},
                       {"for_ms", when.length() / 1ms},
                       {"nodes", victims.nodes},
                       {"mining_percent", rounded(victims.mining_percent)},
                       {"by_relay", std::move(seen)}});
  }
  ptrdiff_t incidents = 0;
  Json groundless = Json::array();
  Json blocks;
  for (const std::optional<overview::Record>& record : findings) {
    if (!record) continue;
    for (const Incident& incident : record->incidents) {
      if (causes.contains(incident.since - origin)) continue;
      groundless.push_back({{"relay", &record - findings.data()},
                            {"since_ms", (incident.since - origin) / 1ms},
                            {"appeared_ms", (incident.noticed - origin) / 1ms},
                            {"nodes", incident.worst.nodes},
                            {"silent_nodes", incident.worst.silent_nodes},
                            {"pools", incident.worst.sites.size()}});
    }
    incidents = std::max(incidents, std::ssize(record->incidents));
    if (blocks.is_null()) blocks = compare_blocks(verdict, *record);
  }
  return {{"incidents", incidents},
          {"groundless_incidents", groundless},
          {"outages", outages},
          {"blocks", blocks}};
}

}  // namespace tessera::lab
