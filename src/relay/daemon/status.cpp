#include "daemon/status.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include "monitor/metrics.h"

namespace tessera::daemon {
namespace {

using fastpath::Verdict;

Status drops_of(const fastpath::VerdictCounters& verdicts) {
  Status drops;
  for (size_t i = 0; i < fastpath::kVerdicts; ++i) {
    const auto verdict = static_cast<Verdict>(i);
    if (verdict != Verdict::accepted) drops[fastpath::kVerdictNames[i]] = verdicts[verdict];
  }
  return drops;
}

Status events_of(const fastpath::State& fast) {
  Status events;
  for (size_t i = 0; i < fastpath::kEventNames.size(); ++i) {
    events[std::string(fastpath::kEventNames[i])] = fast.events[static_cast<fastpath::Event>(i)];
  }
  return events;
}

Status counts_of(const std::map<std::string_view, uint64_t>& counts) {
  Status object = Status::object();
  for (const auto& [name, count] : counts) object[std::string(name)] = count;
  return object;
}

Status store_status(const store::Chain& chain) {
  const store::ScrubProgress scrub = chain.scrub_progress();
  return {{"lowest_block", chain.base().height + 1},
          {"damaged_blocks", chain.damaged().size()},
          {"scrub",
           {{"passes", scrub.passes},
            {"blocks_checked", scrub.blocks_checked},
            {"blocks_in_pass", scrub.blocks_in_pass},
            {"bytes_read", scrub.bytes_read},
            {"faults_found", scrub.faults_found}}}};
}

// Turns {"a": {"b": 1}} into NAME{OUTER="a", INNER="b"} 1.
void add_counts(monitor::Metrics& metrics, std::string_view name, std::string_view help,
                const Status& counts, const std::string& outer, const std::string& inner) {
  for (const auto& [place, group] : counts.items()) {
    for (const auto& [label, count] : group.items()) {
      metrics.counter(name, help, count.get<double>(), {{outer, place}, {inner, label}});
    }
  }
}

monitor::Response metrics_of(const Status& status) {
  monitor::Metrics metrics;
  const auto gauge = [&](std::string_view name, std::string_view help, const Status& value,
                         const monitor::Metrics::Labels& labels = {}) {
    metrics.gauge(fmt::format("tessera_relay_{}", name), help,
                  value.is_boolean() ? value.get<bool>() : value.get<double>(), labels);
  };
  gauge("info", "The relay's id and version.", 1,
        {{"relay", status["relay"].dump()}, {"version", status["version"]}});
  gauge("advertising", "1 once it has resynced and announces its tip.", status["advertising"]);
  gauge("behind", "1 while it cannot keep up with its peers, and so proves no freshness.",
        !status["behind_because"].get<std::string>().empty());
  gauge("holding_back", "1 while the disk or the validator keeps it from accepting blocks.",
        !status["held_back_because"].get<std::string>().empty());
  gauge("gate_loaded", "1 if the kernel gate filters its ports.", status["gate_loaded"]);
  gauge("tip_height", "The height of its best block.", status["tip"]["height"]);
  gauge("tip_age_seconds", "Since its tip last moved.", status["tip"]["age_s"]);
  gauge("block_interval_seconds", "The chain's mean interval.", status["block_interval_s"]);
  gauge("mempool_transactions", "Transactions sent ahead.", status["mempool_transactions"]);
  gauge("quarantined_blocks", "Blocks not yet validated.", status["quarantined_blocks"]);
  gauge("roster_relays", "Relays on its roster, itself included.", status["roster"]["relays"]);
  gauge("roster_pools", "Pools on its roster.", status["roster"]["pools"]);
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
  for (const auto& [kind, count] : status["clients"].items()) {
    gauge("clients", "Subscribed clients.", count, {{"kind", kind}});
  }
  for (const Status& peer : status["peers"]) {
    const monitor::Metrics::Labels labels{{"peer", peer["relay"].dump()}};
    gauge("peer_heard", "1 while the peer answers.", peer["heard"], labels);
    gauge("peer_rtt_seconds", "The round trip to the peer.", peer["rtt_s"], labels);
    gauge("peer_height", "The height that the peer last reported.", peer["height"], labels);
  }
  for (const auto& [part, count] : status["restarts"].items()) {
    metrics.counter("tessera_relay_restarts_total", "Restarts of a child process.",
                    count.get<double>(), {{"part", part}});
  }
  metrics.counter("tessera_relay_failed_reloads_total", "Reloads that were refused.",
                  status["failed_reloads"].get<double>());
  metrics.counter("tessera_relay_send_failures_total", "Sends of the slow path that failed.",
                  status["send_failures"].get<double>());
  add_counts(metrics, "tessera_relay_drops_total", "Datagrams dropped.", status["drops"], "part",
             "reason");
  add_counts(metrics, "tessera_relay_events_total", "Things done.", status["events"], "part",
             "event");
  return metrics.response();
}

std::string describe_state(const Status& status) {
  const std::string behind = status["behind_because"];
  const std::string held_back = status["held_back_because"];
  std::string state = !status["advertising"]
                          ? "silent: " + status["silent_because"].get<std::string>()
                      : behind.empty() ? "advertising"
                                       : "behind its peers: " + behind;
  if (held_back.empty() || state.ends_with(held_back)) return state;
  return state + "; holding blocks back: " + held_back;
}

std::string describe_drops(const Status& drops) {
  std::vector<std::string> lines;
  for (const auto& [part, reasons] : drops.items()) {
    for (const auto& [reason, count] : reasons.items()) {
      if (count != 0) lines.push_back(fmt::format("{} {} ({})", count.dump(), reason, part));
    }
  }
  return lines.empty() ? "none" : fmt::format("{}", fmt::join(lines, "\n          "));
}

std::string describe_peer(const Status& peer) {
  if (!peer["heard"]) return "not heard";
  return fmt::format("height {}, {:.1f} ms away", peer["height"].dump(),
                     1e3 * peer["rtt_s"].get<double>());
}

}  // namespace

Status make_status(const settings::RelayConfig& config, const slowpath::Report& report,
                   const supervisor::SharedState& shared, const store::Chain& chain,
                   uint64_t send_failures) {
  Status peers = Status::array();
  for (const slowpath::Report::Peer& peer : report.peers) {
    peers.push_back({{"relay", peer.id},
                     {"heard", peer.heard},
                     {"rtt_s", to_seconds(peer.rtt)},
                     {"height", peer.height}});
  }
  return {
      {"relay", config.id},
      {"version", TESSERA_VERSION},
      {"slow_pid", getpid()},
      {"ready", report.advertising && report.behind_because.empty()},
      {"advertising", report.advertising},
      {"silent_because", report.silent_because},
      {"behind_because", report.behind_because},
      {"held_back_because", report.held_back_because},
      {"tip",
       {{"hash", report.tip.hex()},
        {"height", report.height},
        {"work", report.work.hex()},
        {"age_s", to_seconds(report.tip_age)}}},
      {"block_interval_s", config.roster->chain.block_interval_s},
      {"roster",
       {{"relays", config.roster->relays.size()}, {"pools", config.roster->pools.size()}}},
      {"key", to_hex(config.roster->find(config.id)->keys.current.bytes)},
      {"peers", peers},
      {"clients", {{"node", report.node_subscribers}, {"pool", report.pool_subscribers}}},
      {"mempool_transactions", report.mempool_transactions},
      {"quarantined_blocks", report.quarantined_blocks},
      {"store", store_status(chain)},
      {"gate_loaded", shared.gate_loaded.load()},
      {"restarts", {{"fast", shared.fast_restarts.load()}, {"slow", shared.slow_restarts.load()}}},
      {"failed_reloads", shared.failed_reloads.load()},
      {"send_failures", send_failures},
      {"drops",
       {{"gate", drops_of(shared.gate)},
        {"fast", drops_of(shared.fast.verdicts)},
        {"slow", counts_of(report.drops)}}},
      {"events", {{"fast", events_of(shared.fast)}, {"slow", counts_of(report.events)}}}};
}

monitor::Response page(std::string_view target, const Status& status) {
  if (target == "/metrics") return metrics_of(status);
  if (target == "/status") {
    return {.body = status.dump(2, ' ', false, Status::error_handler_t::replace) + "\n",
            .content_type = "application/json"};
  }
  if (target == "/healthz") return {.body = "ok\n"};
  if (target == "/readyz") {
    return {status["ready"] ? 200U : 503U, describe_state(status) + "\n"};
  }
  return {404, "The pages are /metrics, /status, /healthz and /readyz.\n"};
}

std::string describe(const Status& status) {
  std::string text;
  const auto row = [&](std::string_view name, const std::string& value) {
    text += fmt::format("{:<9} {}\n", name, value);
  };
  const Status& tip = status["tip"];
  row("relay " + status["relay"].dump(), describe_state(status));
  row("tip", fmt::format("{} at height {}, for {:.0f} s", tip["hash"].get<std::string>(),
                         tip["height"].dump(), tip["age_s"].get<double>()));
  row("key", status["key"]);
  for (const Status& peer : status["peers"]) {
    row("peer " + peer["relay"].dump(), describe_peer(peer));
  }
  row("clients", fmt::format("nodes {}, pools {} of {}", status["clients"]["node"].dump(),
                             status["clients"]["pool"].dump(), status["roster"]["pools"].dump()));
  const Status& scrub = status["store"]["scrub"];
  row("scrub", fmt::format("{} of {} blocks read, passes {}, faults {}, blocks still damaged {}",
                           scrub["blocks_checked"].dump(), scrub["blocks_in_pass"].dump(),
                           scrub["passes"].dump(), scrub["faults_found"].dump(),
                           status["store"]["damaged_blocks"].dump()));
  row("gate", status["gate_loaded"] ? "loaded" : "not loaded, so a flood is not filtered");
  row("drops", describe_drops(status["drops"]));
  return text;
}

}  // namespace tessera::daemon
