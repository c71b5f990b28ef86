#include "bridge/client_metrics.h"
#include "bridge/coordinator.h"

namespace tessera::bridge {

using State = client::SubmitResult::State;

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
  for (const auto& [from, count] : {std::pair{"bridge", totals.bridge_first},
                                    {"other_peer", totals.other_peer_first},
                                    {"unknown", totals.unknown_first}}) {
    metrics.counter("tessera_bridge_node_blocks_total", "New blocks, by where a node had each from",
                    count, {{"from", from}});
  }
  for (const auto& [end, count] : {std::pair{"called_off", loans_[0]}, {"confirmed", loans_[1]}}) {
    metrics.counter("tessera_bridge_instant_templates_total",
                    "Tips on which the pool had work before its node had them", count,
                    {{"end", end}});
  }
  metrics.gauge("tessera_bridge_template_candidates",
                "Transactions of a node's mempool that are ready for an instant template",
                router_.filler().transactions());
  metrics.counter("tessera_bridge_transactions_offered_total",
                  "Transactions of forecasts that were announced to the nodes",
                  forecast_.offered());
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
  write_client_metrics(runner_.snapshot(), metrics);
  metrics.gauge("tessera_bridge_nodes", "Connected nodes", count_nodes(&Peer::is_node));
  metrics.gauge("tessera_bridge_lagging_nodes", "Nodes that have lacked a tip for 5 s or more",
                count_nodes(&Peer::lags));
  write_block_metrics(metrics);
  for (const auto& [state, name] : {std::pair{State::saved, "saved"},
                                    {State::rejected, "rejected"},
                                    {State::timed_out, "timed_out"},
                                    {State::not_judged, "not_judged"}}) {
    metrics.counter("tessera_bridge_submitted_blocks_total", "Blocks given to the relays",
                    results_.contains(state) ? results_.at(state) : 0, {{"result", name}});
  }
  metrics.counter("tessera_bridge_transactions_total", "Transactions received from nodes",
                  transactions_);
  metrics.counter("tessera_bridge_transactions_sent_ahead_total",
                  "Transactions offered to the relays ahead of their block", ahead_.sent());
  metrics.include(registry_.Collect());
}

}  // namespace tessera::bridge
