#include "bridge/coordinator.h"

namespace tessera::bridge {

using State = client::SubmitResult::State;

static void write_neighbour_metrics(const runner::Snapshot& client, monitor::Metrics& metrics) {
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
  metrics.counter("tessera_bridge_served_bytes_total", "Sent from the serving port",
                  client.serving->sent_bytes);
  metrics.counter("tessera_bridge_carried_blocks_total",
                  "Neighbours' blocks passed toward the relays", client.serving->carried_blocks);
}

static void write_standing_metrics(const runner::Snapshot& client, monitor::Metrics& metrics) {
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

Summary Coordinator::summary() const {
  Summary summary{count_nodes(&Peer::is_node), arrivals_.totals(),
                  arrivals_.recent(Summary::kRecent), own_blocks_.count(Way::pool, Outcome::won),
                  own_blocks_.count(Way::pool, Outcome::lost)};
  for (const OwnBlocks::Block& block : own_blocks_.recent()) {
    if (block.way == Way::pool && summary.recent_own.size() < Summary::kRecent)
      summary.recent_own.push_back(block);
  }
  return summary;
}

void Coordinator::write_block_metrics(monitor::Metrics& metrics) const {
  Arrivals::Totals totals = arrivals_.totals();
  for (const Way way : kWays) {
    metrics.counter("tessera_bridge_blocks_total", "New blocks, by the way that each came first",
                    totals.by_way[way], {{"way", std::string(to_string(way))}});
  }
  for (const auto& [from, count] :
       {std::pair{"bridge", totals.bridge_first}, {"other_peer", totals.other_peer_first}}) {
    metrics.counter("tessera_bridge_node_blocks_total", "New blocks, by where a node had each from",
                    count, {{"from", from}});
  }
  for (const Way way : {Way::pool, Way::node}) {
    for (const Outcome outcome : {Outcome::won, Outcome::lost}) {
      metrics.gauge(
          "tessera_bridge_own_blocks", "Blocks given to the relays since the start",
          own_blocks_.count(way, outcome),
          {{"way", std::string(to_string(way))}, {"outcome", std::string(to_string(outcome))}});
    }
  }
}

void Coordinator::write_metrics(monitor::Metrics& metrics) const {
  const runner::Snapshot client = runner_.snapshot();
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
  metrics.gauge("tessera_bridge_tip_height", "Height of the relays' tip", chain_.tip().height);
  metrics.gauge("tessera_bridge_roster_serial", "Of the signed roster in force, or 0",
                client.roster_serial);
  metrics.gauge("tessera_bridge_nodes", "Connected nodes", count_nodes(&Peer::is_node));
  metrics.gauge("tessera_bridge_lagging_nodes", "Nodes that have lacked a tip for 5 s or more",
                count_nodes(&Peer::lags));
  for (const client::RelayView& relay : client.relays) {
    const monitor::Metrics::Labels labels{{"relay", std::to_string(relay.id)}};
    metrics.gauge("tessera_bridge_relay_reachable", "1 if the relay answered lately",
                  relay.reachable, labels);
    metrics.gauge("tessera_bridge_relay_round_trip_seconds", "Round trip to the relay",
                  to_seconds(relay.rtt), labels);
  }
  write_neighbour_metrics(client, metrics);
  write_standing_metrics(client, metrics);
  write_block_metrics(metrics);
  for (const auto& [state, name] : {std::pair{State::saved, "saved"},
                                    {State::rejected, "rejected"},
                                    {State::timed_out, "timed_out"}}) {
    metrics.counter("tessera_bridge_submitted_blocks_total", "Blocks given to the relays",
                    results_.contains(state) ? results_.at(state) : 0, {{"result", name}});
  }
  metrics.counter("tessera_bridge_received_bytes_total", "All from relays and other clients",
                  client.traffic.received_bytes);
  metrics.counter("tessera_bridge_sent_bytes_total", "All to relays and other clients",
                  client.traffic.sent_bytes);
  metrics.counter("tessera_bridge_transactions_total", "Transactions received from nodes",
                  transactions_);
  metrics.counter("tessera_bridge_transactions_sent_ahead_total",
                  "Transactions offered to the relays ahead of their block", ahead_.sent());
  metrics.gauge("tessera_bridge_mempool_transactions", "Transactions held to fill in blocks",
                client.mempool_transactions);
  metrics.include(registry_.Collect());
}

}  // namespace tessera::bridge
