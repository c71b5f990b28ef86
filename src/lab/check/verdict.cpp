#include "check/verdict.h"

#include "base/error.h"
#include "check/backlog.h"
#include "check/roster_rule.h"
#include "client/risk.h"

namespace tessera::check {
namespace {

// So that 100 means everyone.
double rounded_down(double value) { return std::floor(value * 100 + 1e-9) / 100; }

Json or_null(std::optional<double> value) { return value ? Json(rounded(*value)) : Json(); }

Json percentiles(const Waits& waits) {
  if (waits.empty()) return {{"count", 0}};
  Json result{{"count", waits.size()}};
  for (const auto& [name, share] : {std::pair{"min", 0.0},
                                    {"p10", 0.1},
                                    {"p50", 0.5},
                                    {"p90", 0.9},
                                    {"p99", 0.99},
                                    {"max", 1.0}}) {
    result[name] = rounded(waits.quantile(share));
  }
  return result;
}

Json describe_block(const Verdict& verdict, const BlockTiming& timing) {
  const BlockFacts& block = verdict.facts.blocks[timing.block];
  const Record& submit = *block.submit;
  const bool announced = block.announced < kForever;
  Json result{
      {"index", block.number},
      {"block", submit.block.hex()},
      {"at_ms", to_ms(submit.at)},
      {"bytes", submit.amount},
      {"pool", submit.who},
      {"time_to_all_ms", rounded(timing.clients.worst())},
      {"reach_percent", rounded_down(timing.coverage.percent())},
      {"processes_time_to_all_ms", rounded(timing.processes.worst())},
      {"announce_to_all_ms",
       announced ? rounded(timing.clients.worst() - to_ms(block.announced - submit.at)) : 0},
      {"pool_delay_ms", or_null(timing.pool_delay_ms)},
      {"pool_light_ms", or_null(timing.pool_light_ms)},
      {"mesh_ms", rounded(timing.mesh_ms)},
      {"first_announce_ms", ms_since(submit.at, block.announced)},
      {"saved_ms", ms_since(submit.at, block.saved)},
      {"missing_clients", timing.missing},
      {"cut_off_clients", timing.cut_off},
      {"via_neighbours", timing.via_neighbours},
      {"reached_by_hops", timing.coverage.by_hops},
      {"reached_without_chain", timing.coverage.without_chain},
      {"unreached_clients", timing.coverage.unreached},
      {"given_ms", percentiles(timing.given)},
      {"held_ms", percentiles(timing.held)},
      {"have_ms", percentiles(timing.clients)},
      {"processes_have_ms", percentiles(timing.processes)}};
  const std::vector<scenario::ClientClass>& classes = verdict.duties.plan.scenario.classes;
  for (size_t i = 0; i < classes.size(); ++i) {
    result["have_ms_by_class"][classes[i].name] = percentiles(timing.classes[i]);
  }
  return result;
}

Json describe_classes(const Verdict& verdict) {
  const scenario::Plan& plan = verdict.duties.plan;
  Json result = Json::array();
  for (size_t i = 0; i < plan.scenario.classes.size(); ++i) {
    const scenario::ClientClass& group = plan.scenario.classes[i];
    double worst = 0;
    for (const BlockTiming& timing : verdict.timings)
      worst = std::max(worst, timing.classes[i].worst());
    Json entry{{"name", group.name},
               {"pools", group.pool},
               {"first_client", group.first},
               {"count", group.count},
               {"time_to_all_ms", rounded(worst)}};
    if (group.join_at && group.count > 0) {
      Waits waits;
      Waits for_tip;
      for (const ClientFacts& client :
           std::span(verdict.facts.clients).subspan(group.first, group.count)) {
        const Duration wait = client.admitted - *group.join_at;
        if (wait <= scenario::kAdmissionGoal) waits.add(wait);
        if (!client.tips.empty()) for_tip.add(client.tips.front()->at - *group.join_at);
      }
      entry["admitted_within_10_s_percent"] =
          rounded(100.0 * static_cast<double>(waits.size()) / group.count);
      entry["admission_ms"] = percentiles(waits);
      entry["first_tip_ms"] = percentiles(for_tip);
    }
    result.push_back(std::move(entry));
  }
  return result;
}

Json describe_hijacks(const scenario::Plan& plan) {
  Json result = Json::array();
  for (const auto& [event, hijack] : plan.hijacks) {
    const routing::HijackReport& report = hijack.report();
    result.push_back(
        {{"event", event},
         {"attacker", report.attacker},
         {"prefixes", report.prefixes.size()},
         {"cut_off_nodes", report.cut_off_nodes},
         {"cut_off_pools", report.cut_off_pools},
         {"cut_off_mining_percent", rounded(report.cut_off_mining_percent)},
         {"cut_off_mining_percent_without_relays",
          rounded(report.cut_off_mining_percent_without_relays)},
         {"attacker_clients", report.attacker_clients},
         {"model_reach_percent", rounded(report.reach.reach_percent)},
         {"model_cut_off_mining_percent", rounded(report.reach.cut_off_mining_percent)},
         {"model_cut_off_mining_percent_without_hidden_addresses",
          rounded(report.reach.publicly_cut_off_mining_percent)},
         {"diverted_mesh_paths", report.diverted_mesh_paths},
         {"mesh_parts", report.mesh_parts}});
  }
  return result;
}

Json describe_backlog(const PlannedDuties& duties) {
  const std::optional<Backlog> backlog = backlog_of(duties);
  if (!backlog) return {};
  return {{"at_ms", to_ms(backlog->begin)},
          {"clients", backlog->clients},
          {"drained_ms", ms_since(backlog->begin, backlog->end)},
          {"useful_percent", or_null(backlog->useful_percent)}};
}

// Clients that said stale though they had had a path for long enough. No promise forbids it.
size_t count_false_alarms(const PlannedDuties& duties) {
  size_t count = 0;
  for (const Cohort& cohort : duties.cohorts) {
    const Spans settled = cohort.served.settled(scenario::kStaleDeadline) & duties.plan.run;
    count += std::ranges::count_if(cohort.clients, [&](uint32_t client) {
      return !(duties.facts.clients[client].stale & settled).empty();
    });
  }
  return count;
}

Json describe_violations(const Verdict& verdict) {
  Json violations = Json::array();
  for (const Violation& violation : verdict.findings.violations) {
    violations.push_back({{"promise", violation.promise_name()},
                          {"rule", violation.rule},
                          {"count", violation.count},
                          {"t_us", violation.at / 1us},
                          {"within_lab_lag", verdict.within_lag(violation)},
                          {"example", violation.example}});
  }
  return violations;
}

Json describe_promises(const Verdict& verdict) {
  Json promises;
  for (int promise = 1; promise <= kPromises; ++promise)
    promises[fmt::format("P{}", promise)] = verdict.standing(promise);
  return promises;
}

size_t count_attacker_clients(const PlannedDuties& duties) {
  size_t count = 0;
  for (uint32_t client = 0; client < duties.plan.clients.size(); ++client)
    count += !duties.reach.inside_attacker(client).empty();
  return count;
}

// For each client and block: in all, and by type with the most frequent first.
std::pair<double, Json> describe_sends(const Facts& facts, double deliveries) {
  std::vector<std::pair<std::string, uint64_t>> types(facts.sends.begin(), facts.sends.end());
  std::ranges::stable_sort(types, std::greater{}, [](const auto& type) { return type.second; });
  double all = 0;
  Json by_type = Json::object();
  for (const auto& [type, count] : types) {
    const double each = static_cast<double>(count) / deliveries;
    all += each;
    if (!type.empty()) by_type[type] = rounded(each);
  }
  return {rounded(all), by_type};
}

Json describe_holds(const Facts& facts) {
  Json holds;
  for (const client::Risk::Hold hold : client::Risk::kHolds) {
    const std::string reason(to_string(hold));
    holds[reason] = facts.holders.contains(reason) ? facts.holders.at(reason).size() : 0;
  }
  return holds;
}

Json summarise(const Verdict& verdict, const Measurements& measured) {
  const scenario::Scenario& scenario = verdict.duties.plan.scenario;
  Json blocks = Json::array();
  for (const BlockTiming& timing : verdict.timings)
    blocks.push_back(describe_block(verdict, timing));
  const auto mean = [&](const char* key) {
    double sum = 0;
    double count = 0;
    for (const Json& block : blocks) {
      if (block[key].is_null()) continue;
      sum += block[key].get<double>();
      ++count;
    }
    return rounded(sum / std::max(1.0, count));
  };
  const auto worst = [&](const char* key) {
    double most = 0;
    for (const Json& block : blocks) most = std::max(most, block[key].get<double>());
    return most;
  };
  double reach = 100;
  for (const BlockTiming& timing : verdict.timings)
    reach = std::min(reach, timing.coverage.percent());
  const double deliveries =
      static_cast<double>(scenario.clients() * std::max<size_t>(1, blocks.size()));
  const auto [sends, sends_by_type] = describe_sends(verdict.facts, deliveries);
  Json time_went =
      describe_breakdown(verdict.duties, verdict.timings, measured.exchanges, measured.hosts);
  Json summary{
      {"scenario", scenario.name},
      {"seed", scenario.seed},
      {"promises_held", verdict.exit_code() == 0},
      {"promises", describe_promises(verdict)},
      {"violations", describe_violations(verdict)},
      {"void", verdict.void_because},
      {"relays", scenario.relays},
      {"clients", scenario.clients()},
      {"time_to_all_ms", worst("time_to_all_ms")},
      {"floor_ms", time_went["floor_ms"]},
      {"reach_percent", rounded_down(reach)},
      {"pool_delay_ms", mean("pool_delay_ms")},
      {"pool_light_ms", mean("pool_light_ms")},
      {"mesh_ms", worst("mesh_ms")},
      {"announce_to_all_ms", worst("announce_to_all_ms")},
      {"relay_wait_ms", to_ms(verdict.findings.relay_wait)},
      {"client_wait_ms", to_ms(verdict.findings.client_wait)},
      {"stale_wait_ms", to_ms(verdict.findings.stale_wait)},
      {"bytes_per_client",
       std::llround(static_cast<double>(verdict.facts.egress_bytes) / deliveries)},
      {"neighbour_bytes_per_client",
       std::llround(static_cast<double>(verdict.facts.neighbour_bytes) / deliveries)},
      {"sends_per_client", sends},
      {"sends_per_client_by_type", sends_by_type},
      {"serving_clients",
       std::ranges::count(verdict.duties.plan.clients, true, &scenario::PlannedClient::serves)},
      {"no_relay_path_clients",
       std::ranges::max(verdict.cut_off, {}, &CutOffStep::no_relay_path).no_relay_path},
      {"attacker_clients", count_attacker_clients(verdict.duties)},
      {"blocks_via_neighbours",
       std::ranges::count(verdict.timings, true, &BlockTiming::via_neighbours)},
      {"blocks_of_hidden_pools",
       std::ranges::count(verdict.timings, true, &BlockTiming::via_hidden_address)},
      {"blocks_from_hidden_addresses", verdict.facts.left_hidden.size()},
      {"cut_off_mining_percent",
       rounded(std::ranges::max(verdict.cut_off, {}, &CutOffStep::mining_percent).mining_percent)},
      {"cut_off_clients", std::ranges::max(verdict.cut_off, {}, &CutOffStep::clients).clients},
      {"flood_packets_per_s", std::llround(measured.flood_packets_per_s)},
      {"process_clients", std::ranges::count(verdict.facts.clients, true, &ClientFacts::process)},
      {"processes_time_to_all_ms", worst("processes_time_to_all_ms")},
      {"falsely_stale_clients", count_false_alarms(verdict.duties)},
      {"holding_clients", describe_holds(verdict.facts)}};
  summary.update(measured.details);
  summary["relay_ases"] = verdict.duties.plan.relay_ases;
  summary["backlog"] = describe_backlog(verdict.duties);
  summary["hijacks"] = describe_hijacks(verdict.duties.plan);
  summary["classes"] = describe_classes(verdict);
  summary["blocks"] = std::move(blocks);
  summary["time_went"] = std::move(time_went);
  return summary;
}

}  // namespace

Verdict::Verdict(const scenario::Plan& plan, const History& history, const Measurements& measured)
    : facts(history, plan.scenario.relays, plan.scenario.clients(),
            plan.scenario.client_of_pool(0)),
      duties(plan, facts),
      findings(judge(duties, history)),
      timings(time_blocks(duties)),
      cut_off(cut_off_steps(duties)),
      void_because(measured.void_because) {
  judge_rosters(duties, history, findings);
  findings.sort();
  if (facts.blocks.size() != plan.blocks.size()) {
    void_because.push_back(fmt::format("{} blocks were submitted, but the scenario has {}",
                                       facts.blocks.size(), plan.blocks.size()));
  }
  if (measured.flood_share < kLeastFloodShare) {
    void_because.push_back(fmt::format("the flood arrived at {:g}% of its rate, under {:.0f}%",
                                       rounded_down(100 * measured.flood_share),
                                       100 * kLeastFloodShare));
  }
  std::map<std::string, double> lags_ms;
  for (const auto& [part, lag] : facts.lags) lags_ms[part] = static_cast<double>(lag / 1us) / 1000;
  std::map<std::string, double> limits_ms;
  for (const auto& [part, lag_ms] : lags_ms) {
    const double limit_ms = limits_ms[part] = to_ms(lag_limit(part));
    if (lag_ms <= limit_ms) continue;
    void_because.push_back(fmt::format(
        "the lab's {} lagged by {:.0f} ms, over the limit of {:.0f} ms", part, lag_ms, limit_ms));
  }
  summary = summarise(*this, measured);
  summary["lag_ms"] = lags_ms;
  summary["lag_limit_ms"] = limits_ms;
}

bool Verdict::within_lag(const Violation& violation) const {
  return std::ranges::any_of(facts.lags,
                             [&](const auto& lag) { return violation.late_by <= lag.second; });
}

std::string_view Verdict::standing(int promise) const {
  std::string_view word = findings.tested[promise] ? "held" : "not tested";
  for (const Violation& violation : findings.violations) {
    if (violation.promise != promise) continue;
    if (!within_lag(violation)) return "BROKEN";
    word = "MISSED, within the lab's lag";
  }
  return word;
}

int Verdict::exit_code() const {
  if (!void_because.empty()) return kExitBadInput;
  return findings.violations.empty() ? 0 : 1;
}

}  // namespace tessera::check
