#include "daemon/metrics_page.h"

#include <fmt/format.h>

#include "daemon/network_metrics.h"

namespace tessera::daemon {
namespace {

void add_fronts(monitor::Metrics& metrics, const Status& fronts) {
  for (const Status& front : fronts) {
    const monitor::Metrics::Labels labels{{"front", front["name"]}};
    metrics.gauge("tessera_relay_front_heard", "1 while the front answers on its feed.",
                  front["heard"] == true ? 1 : 0, labels);
    if (!front["heard"]) continue;
    for (const std::string name : {"polls", "joins", "sent_bytes"}) {
      metrics.counter(fmt::format("tessera_relay_front_{}_total", name),
                      "By the front's own count.", front[name].get<double>(), labels);
    }
  }
}

void add_pools(monitor::Metrics& metrics, const Status& pools) {
  for (const Status& pool : pools) {
    const monitor::Metrics::Labels labels{{"pool", pool["name"]}};
    metrics.gauge("tessera_relay_pool_silent_seconds", "Since the pool was last heard.",
                  pool["silent_s"].get<double>(), labels);
    metrics.gauge("tessera_relay_pool_cut_off_seconds",
                  "Since the pool was last heard other than through its neighbours.",
                  pool["cut_off_s"].get<double>(), labels);
    metrics.counter("tessera_relay_pool_blocks_total",
                    "Valid blocks that it offered first, as its own.", pool["blocks"].get<double>(),
                    labels);
    metrics.counter("tessera_relay_pool_unknown_blocks_total",
                    "Valid blocks that it offered first, without knowing who mined them.",
                    pool["unknown_blocks"].get<double>(), labels);
    if (pool["rtt_s"].is_null()) continue;
    metrics.gauge("tessera_relay_pool_rtt_seconds", "The round trip to the pool.",
                  pool["rtt_s"].get<double>(), labels);
  }
}

void add_mesh_ways(monitor::Metrics& metrics, const Status& ways) {
  for (const Status& way : ways) {
    const monitor::Metrics::Labels labels{
        {"peer", way["peer"].dump()}, {"from", way["from"]}, {"to", way["to"]}};
    metrics.gauge("tessera_relay_peer_hops", "Routers on the way from the peer.",
                  way["hops"].get<double>(), labels);
    metrics.gauge("tessera_relay_peer_fewest_hops", "The fewest of those since the relay started.",
                  way["fewest_hops"].get<double>(), labels);
  }
}

void add_roster(monitor::Metrics& metrics, const Status& roster) {
  metrics.gauge("tessera_relay_roster_relays", "Relays on its roster, itself included.",
                roster["relays"].get<double>());
  metrics.gauge("tessera_relay_roster_pools", "Pools on its roster.",
                roster["pools"].get<double>());
  metrics.gauge("tessera_relay_roster_serial", "The signed roster in force; 0 for none.",
                roster["serial"].get<double>());
  for (const auto& [serial, count] : roster["clients"].items()) {
    metrics.gauge("tessera_relay_roster_clients", "Clients by the serial of their roster.",
                  count.get<double>(), {{"serial", serial}});
  }
}

prometheus::MetricFamily family_of(const StageTimes& times) {
  prometheus::MetricFamily family{"tessera_relay_block_stage_seconds",
                                  "How long accepted blocks spent in each stage.",
                                  prometheus::MetricType::Histogram};
  for (const StageTimes::Stage& stage : times.stages) {
    family.metric.emplace_back(stage.seconds.Collect()).label = {{"stage", stage.name}};
  }
  return family;
}

}  // namespace

void add_counts(monitor::Metrics& metrics, std::string_view name, std::string_view help,
                const Status& counts, const std::string& outer, const std::string& inner) {
  for (const auto& [place, group] : counts.items()) {
    for (const auto& [label, count] : group.items()) {
      metrics.counter(name, help, count.get<double>(), {{outer, place}, {inner, label}});
    }
  }
}

monitor::Response metrics_page(const Status& status, const StageTimes& times) {
  monitor::Metrics metrics;
  const auto gauge = [&](std::string_view name, std::string_view help, const Status& value,
                         const monitor::Metrics::Labels& labels = {}) {
    metrics.gauge(fmt::format("tessera_relay_{}", name), help,
                  value.is_boolean() ? value.get<bool>() : value.get<double>(), labels);
  };
  gauge("info", "The relay's id, version and roster.", 1,
        {{"relay", status["relay"].dump()},
         {"version", status["version"]},
         {"roster", status["roster"]["digest"]}});
  gauge("advertising", "1 once it has resynced and announces its tip.", status["advertising"]);
  gauge("behind", "1 while it cannot keep up with its peers, and so proves no freshness.",
        !status["behind_because"].get<std::string>().empty());
  gauge("holding_back", "1 while the disk or the validator keeps it from accepting blocks.",
        !status["held_back_because"].get<std::string>().empty());
  gauge("gate_loaded", "1 if the kernel gate filters its ports.", status["gate_loaded"]);
  gauge("tip_height", "The height of its best block.", status["tip"]["height"]);
  gauge("tip_age_seconds", "Since its tip last moved.", status["tip"]["age_s"]);
  gauge("lowest_block", "The height from which it keeps blocks.", status["store"]["lowest_block"]);
  gauge("damaged_blocks", "Stored blocks that must be fetched again.",
        status["store"]["damaged_blocks"]);
  const Status& scrub = status["store"]["scrub"];
  gauge("scrub_blocks_checked", "Blocks that the scrub's latest pass has read.",
        scrub["blocks_checked"]);
  gauge("scrub_blocks_in_pass", "Blocks that it has to read.", scrub["blocks_in_pass"]);
  metrics.counter("tessera_relay_scrub_passes_total", "Whole passes of the scrub.",
                  scrub["passes"].get<double>());
  metrics.counter("tessera_relay_scrub_bytes_total", "Read by the scrub.",
                  scrub["bytes_read"].get<double>());
  metrics.counter("tessera_relay_scrub_faults_total", "Damage that the scrub found.",
                  scrub["faults_found"].get<double>());
  gauge("lowest_block_time_seconds", "The time from which it keeps blocks.",
        status["store"]["lowest_block_time"]);
  gauge("data_bytes", "What its data directory holds.", status["disk"]["data_bytes"]);
  gauge("disk_free_bytes", "What it may still write there.", status["disk"]["free_bytes"]);
  gauge("disk_size_bytes", "The size of that file system.", status["disk"]["size_bytes"]);
  gauge("block_interval_seconds", "The chain's mean interval.", status["block_interval_s"]);
  gauge("mempool_transactions", "Transactions sent ahead.", status["mempool_transactions"]);
  gauge("listed_servers", "Serving clients in the directory.", status["listed_servers"]);
  gauge(
      "volunteers_turn_away_ratio",
      "Of the clients that have a relay, those that servers turn away so that their budgets last.",
      status["volunteers_turn_away_percent"].get<double>() / 100);
  gauge("quarantined_blocks", "Blocks not yet validated.", status["quarantined_blocks"]);
  gauge("seniors", "Nodes that are served before any newcomer.", status["seniors"]);
  gauge("crowded", "1 if its port or its polls were lately at their limit.", status["crowded"]);
  for (const auto& [name, limit] : status["limits"].items()) {
    gauge("limit", "What a table or budget allows.", limit["most"], {{"limit", name}});
    gauge("limit_used", "The most that was used of it lately.", limit["used"], {{"limit", name}});
  }
  add_roster(metrics, status["roster"]);
  for (const auto& [kind, count] : status["clients"].items()) {
    gauge("clients", "Subscribed clients.", count, {{"kind", kind}});
    gauge("carried_clients", "Those of them that reach it only through neighbours.",
          status["carried_clients"][kind], {{"kind", kind}});
  }
  for (const Status& peer : status["peers"]) {
    const monitor::Metrics::Labels labels{{"peer", peer["relay"].dump()}};
    gauge("peer_heard", "1 while the peer answers.", peer["heard"], labels);
    gauge("peer_rtt_seconds", "The round trip to the peer.", peer["rtt_s"], labels);
    gauge("peer_height", "The height that the peer last reported.", peer["height"], labels);
    if (peer["version"].is_null()) continue;
    gauge("peer_info", "The peer's version and roster.", 1,
          {*labels.begin(), {"version", peer["version"]}, {"roster", peer["roster"]}});
    gauge("peer_same_roster", "1 if the peer has this relay's roster.",
          peer["roster"] == status["roster"]["digest"], labels);
  }
  add_mesh_ways(metrics, status.value("mesh_ways", Status::array()));
  add_pools(metrics, status["pools"]);
  add_fronts(metrics, status["fronts"]);
  add_network(metrics, status);
  metrics.include({family_of(times)});
  for (const auto& [part, count] : status["restarts"].items()) {
    metrics.counter("tessera_relay_restarts_total", "Times that a child process died.",
                    count.get<double>(), {{"part", part}});
  }
  metrics.counter("tessera_relay_failed_reloads_total", "Reloads that were refused.",
                  status["failed_reloads"].get<double>());
  metrics.counter("tessera_relay_send_failures_total", "Sends of the slow path that failed.",
                  status["send_failures"].get<double>());
  metrics.counter("tessera_relay_fast_send_failures_total", "Sends of the fast path that failed.",
                  status["fast_send_failures"].get<double>());
  add_counts(metrics, "tessera_relay_drops_total", "Datagrams dropped.", status["drops"], "part",
             "reason");
  add_counts(metrics, "tessera_relay_events_total", "Things done.", status["events"], "part",
             "event");
  return metrics.response();
}

}  // namespace tessera::daemon
