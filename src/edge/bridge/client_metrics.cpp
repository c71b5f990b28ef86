#include "bridge/client_metrics.h"

namespace tessera::bridge {
namespace {

void write_neighbour_metrics(const runner::Snapshot& client, monitor::Metrics& metrics) {
  const auto answering =
      std::ranges::count(client.neighbours, true, &client::NeighbourView::answers);
  const auto count = [&](const char* state, auto number) {
    metrics.gauge("tessera_bridge_neighbours", "Serving clients that it knows", number,
                  {{"state", state}});
  };
  count("answering", answering);
  count("silent", std::ssize(client.neighbours) - answering);
  metrics.gauge("tessera_bridge_hops",
                "Neighbours on the way to a relay: 0 if one answers, -1 if there is no way",
                client.hops ? int64_t{*client.hops} : -1);
  if (!client.serving) return;
  metrics.gauge("tessera_bridge_listed_at_relays",
                "Relays that have lately reached the serving port", client.serving->listed_at);
  metrics.gauge("tessera_bridge_watchers", "Clients that it tells of new blocks",
                client.serving->watchers);
  metrics.gauge("tessera_bridge_dependents", "Clients whose way to the relays is this one",
                client.serving->dependents.size());
  metrics.gauge("tessera_bridge_served_bytes_today",
                "Sent from the serving port since midnight UTC", client.serving->sent_bytes_today);
  metrics.gauge("tessera_bridge_serving_budget_bytes", "The most that it sends in a day",
                client.serving->budget_bytes);
  metrics.gauge(
      "tessera_bridge_turned_away_ratio",
      "Of the clients that have a relay, those that get no blocks so that the budget lasts",
      client.serving->turned_away_percent / 100.0);
  metrics.counter("tessera_bridge_served_bytes_total", "Sent from the serving port",
                  client.serving->sent_bytes);
  metrics.counter("tessera_bridge_carried_blocks_total",
                  "Neighbours' blocks passed toward the relays", client.serving->carried_blocks);
}

void write_standing_metrics(const runner::Snapshot& client, monitor::Metrics& metrics) {
  for (size_t i = 0; i < client::kRoutes; ++i) {
    const auto each = static_cast<client::Route>(i);
    metrics.gauge("tessera_bridge_route", "1 for the best way to the relays that works",
                  client.route == each, {{"via", std::string(to_string(each))}});
  }
  for (const auto kind : runner::Trouble::kKinds) {
    metrics.gauge("tessera_bridge_troubles", "Things that have stopped working",
                  std::ranges::count(client.troubles, kind, &runner::Trouble::kind),
                  {{"kind", std::string(to_string(kind))}});
  }
}

void write_risk_metrics(const client::Risk& risk, monitor::Metrics& metrics) {
  metrics.gauge("tessera_bridge_safe_height", "Confirmations count up to this height",
                risk.safe_height);
  for (const auto hold : client::Risk::kHolds) {
    metrics.gauge("tessera_bridge_hold", "1 for why the safe height stands still",
                  risk.hold == hold, {{"reason", std::string(to_string(hold))}});
  }
  if (risk.dark_mining_percent) {
    metrics.gauge("tessera_bridge_dark_mining_percent",
                  "Of the mining power, what the relays do not hear; absent while unknown",
                  *risk.dark_mining_percent);
  }
  const client::Risk::Rival rival = risk.rival.value_or(client::Risk::Rival{});
  metrics.gauge("tessera_bridge_rival_length", "The blocks of a close rival branch, or 0",
                rival.length);
  if (!risk.rival) return;
  metrics.gauge("tessera_bridge_rival_fork_height", "Of the last block that it shares",
                rival.fork_height);
  metrics.gauge("tessera_bridge_rival_behind", "The blocks that it is behind", rival.behind);
}

}  // namespace

void write_client_metrics(const runner::Snapshot& client, monitor::Metrics& metrics) {
  for (const auto each : {client::Status::fresh, client::Status::isolated, client::Status::stale}) {
    metrics.gauge("tessera_bridge_status", "1 for the client's present state",
                  client.status == each, {{"state", std::string(to_string(each))}});
  }
  for (size_t i = 1; i < client::kReasons; ++i) {
    const auto each = static_cast<client::Reason>(i);
    metrics.gauge("tessera_bridge_status_reason", "1 for what is wrong with the client now",
                  client.diagnosis && client.diagnosis->reason == each,
                  {{"reason", std::string(to_string(each))}});
  }
  metrics.gauge("tessera_bridge_tip_height", "Height of the relays' tip", client.height);
  metrics.gauge("tessera_bridge_roster_serial", "Of the signed roster in force, or 0",
                client.roster_serial);
  for (const client::RelayView& relay : client.relays) {
    const monitor::Metrics::Labels labels{{"relay", std::to_string(relay.id)}};
    metrics.gauge("tessera_bridge_relay_reachable",
                  "1 if the relay answered lately, with no carrier",
                  relay.reachable && !relay.one_way, labels);
    metrics.gauge("tessera_bridge_relay_round_trip_seconds", "Round trip to the relay",
                  to_seconds(relay.rtt), labels);
  }
  write_neighbour_metrics(client, metrics);
  write_standing_metrics(client, metrics);
  write_risk_metrics(client.risk.value_or(client::Risk{}), metrics);
  metrics.counter("tessera_bridge_received_bytes_total", "All from relays and other clients",
                  client.traffic.received_bytes);
  metrics.counter("tessera_bridge_sent_bytes_total", "All to relays and other clients",
                  client.traffic.sent_bytes);
  metrics.gauge("tessera_bridge_mempool_transactions", "Transactions held to fill in blocks",
                client.mempool_transactions);
}

monitor::Response client_page(std::string_view target,
                              const std::optional<client::Diagnosis>& diagnosis,
                              const std::function<void(monitor::Metrics&)>& write) {
  if (target == "/ready") {
    if (diagnosis && diagnosis->status == client::Status::fresh) return {200, "fresh\n"};
    return {503, "not fresh\n" + (diagnosis ? to_string(*diagnosis) : "starting") + "\n"};
  }
  if (target != "/metrics") return {404, "There are /metrics and /ready.\n"};
  monitor::Metrics metrics;
  write(metrics);
  return metrics.response();
}

}  // namespace tessera::bridge
