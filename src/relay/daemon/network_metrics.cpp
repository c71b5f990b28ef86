#include "daemon/network_metrics.h"

namespace tessera::daemon {
namespace {

prometheus::MetricFamily family_of(const Status& waits) {
  prometheus::MetricFamily family{
      "tessera_network_block_wait_seconds",
      "From the first relay's having a block until each relay or client holds it.",
      prometheus::MetricType::Histogram};
  for (const char* at : {"relay", "client"}) {
    prometheus::ClientMetric& metric = family.metric.emplace_back();
    metric.label = {{"at", at}};
    metric.histogram.sample_sum = waits[at]["sum_s"];
    std::vector<double> bounds = waits["bounds_s"];
    bounds.push_back(std::numeric_limits<double>::infinity());
    for (size_t i = 0; i < bounds.size(); ++i) {
      metric.histogram.sample_count += waits[at]["counts"][i].get<uint64_t>();
      metric.histogram.bucket.push_back({metric.histogram.sample_count, bounds[i]});
    }
  }
  return family;
}

}  // namespace

void add_network(monitor::Metrics& metrics, const Status& status) {
  if (!status.contains("network")) return;
  const Status& network = status["network"];
  const auto each = [&](std::string_view name, std::string_view help, const Status& values,
                        const std::string& label, monitor::Metrics::Labels labels = {}) {
    for (const auto& [key, value] : values.items()) {
      labels[label] = key;
      metrics.gauge(name, help, value.get<double>(), labels);
    }
  };
  for (const auto& [kind, routes] : network["clients"].items()) {
    each("tessera_network_clients", "Clients of all relays, by their route.", routes, "route",
         {{"kind", kind}});
  }
  metrics.counter("tessera_network_uncounted_reports_total",
                  "Reports of clients beyond what one network, or the table, may have.",
                  network["uncounted_reports"].get<double>());
  metrics.gauge("tessera_network_overdue_clients", "Clients that still lack a block after 5 s.",
                network["overdue_clients"].get<double>());
  metrics.gauge("tessera_network_incidents", "Incidents that last.",
                network["incidents"].get<double>());
  each("tessera_network_incident_nodes", "Nodes in them.", network["incident_nodes"], "route");
  each("tessera_network_incident_mining_ratio", "The share of the mining power in them.",
       network["incident_mining"], "route");
  const Status& dark = network["dark_mining_percent"];
  metrics.gauge("tessera_network_dark_mining_ratio",
                "The share of the mining power that this relay tells clients is dark, or NaN.",
                dark.is_null() ? std::nan("") : dark.get<double>() / 100);
  each("tessera_network_incident_as_clients", "Clients in them, for the ten ASes with most.",
       network["incident_ases"], "asn");
  const char* const help = "1 for a relay's prefix that clients have lost. A bare 0 if none is.";
  if (network["lost_prefixes"].empty()) metrics.gauge("tessera_network_prefix_lost", help, 0);
  size_t own = 0;
  for (const Status& lost : network["lost_prefixes"]) {
    own += lost["relay"] == status["relay"] ? 1 : 0;
    metrics.gauge("tessera_network_prefix_lost", help, 1,
                  {{"relay", lost["relay"].dump()}, {"prefix", lost["prefix"]}});
  }
  metrics.gauge("tessera_relay_lost_prefixes", "Its prefixes that clients have lost.", own);
  metrics.include({family_of(network["waits"])});
  for (const Status& relay : network["relays"]) {
    if (relay["id"] != status["relay"] || !relay["heard"]) continue;
    metrics.gauge("tessera_relay_port_load_ratio",
                  "What it has sent in about the last minute, over what its port could.",
                  relay["port_load"].get<double>());
  }
}

}  // namespace tessera::daemon
