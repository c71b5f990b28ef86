#include "daemon/front_status.h"

#include <fmt/format.h>

#include "daemon/metrics_page.h"

namespace tessera::daemon {
namespace {

// Empty if it serves.
std::string obstacle(const supervisor::ChildResources& resources, const feed::Vitals& vitals,
                     const std::string& feed_trouble, Instant now) {
  const supervisor::SharedState& shared = resources.shared();
  if (vitals.drained) return "it is drained";
  // Not in a drain of the whole site, whose last clients have no other front to go to.
  if (shared.fast.drains) return "it is draining";
  if (!feed_trouble.empty()) return "it has no feed: " + feed_trouble;
  if (shared.keys_in_gate == 0) return "it is starting";
  return std::string(hung_child(shared, now));
}

std::string state_of(const Status& status) {
  if (!status["ready"]) return "not ready: " + status["unready_because"].get<std::string>();
  if (status["draining"]) return "serving, while its whole site drains";
  return status["advertising"] ? "serving" : "serving, but its relay is silent";
}

monitor::Response metrics_of(const Status& status) {
  monitor::Metrics metrics;
  const auto flag = [&](const std::string& name, std::string_view help) {
    metrics.gauge("tessera_front_" + name, help, status[name] == true ? 1 : 0);
  };
  flag("ready", "1 while clients should be sent to it.");
  flag("advertising", "1 while it has a recent announcement of its relay.");
  flag("draining", "1 while it sends its clients away.");
  flag("crowded", "1 if its port or its polls were lately at their limit.");
  flag("gate_loaded", "1 if the kernel gate filters its port.");
  for (const std::string kind : {"node", "pool"}) {
    metrics.gauge("tessera_front_clients", "Subscribed clients.", status[kind + "s"].get<double>(),
                  {{"kind", kind}});
  }
  metrics.counter("tessera_front_sent_bytes_total", "What it has sent to clients.",
                  status["sent_bytes"].get<double>());
  add_counts(metrics, "tessera_front_drops_total", "Datagrams dropped.", status["drops"], "part",
             "reason");
  add_counts(metrics, "tessera_front_events_total", "Things done.", status["events"], "part",
             "event");
  for (const auto& [part, count] : status["restarts"].items()) {
    metrics.counter("tessera_front_restarts_total", "Times that a child process died.",
                    count.get<double>(), {{"part", part}});
  }
  for (const auto& [name, limit] : status["limits"].items()) {
    metrics.gauge("tessera_front_limit", "What a table or budget allows.",
                  limit["most"].get<double>(), {{"limit", name}});
    metrics.gauge("tessera_front_limit_used", "The most that was used of it lately.",
                  limit["used"].get<double>(), {{"limit", name}});
  }
  return metrics.response();
}

}  // namespace

// It is ready while its relay is silent too: a relay that restarts needs its clients' witness.
Status make_front_status(const settings::FrontConfig& config,
                         const supervisor::ChildResources& resources, const front::Front& front,
                         const std::string& feed_trouble, Instant now) {
  const supervisor::SharedState& shared = resources.shared();
  const feed::Vitals vitals = front.vitals(now);
  const std::string unready = obstacle(resources, vitals, feed_trouble, now);
  const fastpath::Bulletin bulletin = resources.cache().bulletin();
  Status status{
      {"feed", to_string(config.feed)},
      {"version", TESSERA_VERSION},
      {"key", to_hex(config.key.bytes)},
      {"ready", unready.empty()},
      {"unready_because", unready},
      {"advertising", bulletin.advertising(now)},
      {"tip", bulletin.silence.tip.hex()},
      {"limits", limits_of(front.limits())},
      {"gate_loaded", shared.gate_loaded.load()},
      {"restarts",
       {{"fast", shared.fast_restarts.load()}, {"front", shared.front_restarts.load()}}},
      {"drops", {{"gate", drops_of(shared.gate)}, {"fast", drops_of(shared.fast.verdicts)}}},
      {"events", {{"fast", events_of(shared.fast)}}}};
  status.update(status_of(vitals));
  return status;
}

monitor::Response front_page(std::string_view target, const Status& status) {
  return target == "/metrics" ? metrics_of(status) : plain_page(target, status, state_of(status));
}

std::string describe_front(const Status& status) {
  return row("front", state_of(status)) + row("feed", status["feed"]) + row("key", status["key"]) +
         row("tip", status["tip"]) +
         row("clients",
             fmt::format("nodes {}, pools {}", status["nodes"].dump(), status["pools"].dump())) +
         describe_load(status) + describe_gate(status);
}

}  // namespace tessera::daemon
