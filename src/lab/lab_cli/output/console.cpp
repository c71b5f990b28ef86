#include "lab_cli/output/console.h"

#include <fmt/ranges.h>

#include "lab_cli/output/time_tables.h"

namespace tessera::lab {
namespace {

constexpr size_t kViolationsShown = 12;
constexpr size_t kBlocksShown = 12;
// Of a slow client: the first and the last so many.
constexpr size_t kEventsShown = 15;

std::string ms(const check::Json& value) {
  return grouped(std::llround(value.get<double>())) + " ms";
}

std::string with_reach(const check::Json& summary, const std::string& time) {
  return fmt::format("{}, reach {:g}%", time, summary["reach_percent"].get<double>());
}

size_t count_blocks(const check::Verdict& verdict, bool (*test)(const check::BlockFacts&)) {
  return std::ranges::count_if(verdict.facts.blocks, test);
}

void print_table(const Table& table) {
  say("\n" + table.title);
  std::vector<size_t> widths(table.rows.empty() ? 0 : table.rows[0].size());
  for (const std::vector<std::string>& row : table.rows) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  for (const std::vector<std::string>& row : table.rows) {
    std::string line = "  ";
    for (size_t i = 0; i < row.size(); ++i) line += fmt::format("  {:<{}}", row[i], widths[i]);
    say(line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

void print_time_went(const check::Json& summary) {
  const std::vector<const check::Json*> blocks = slowest_blocks(summary);
  if (blocks.empty()) return;
  say("\nWhere the time went. The report has each block by class, and all of its slowest clients' "
      "events.");
  print_table(time_by_block(summary, kBlocksShown));
  print_table(time_by_step(summary));
  if (const Table hosts = time_by_host(summary); hosts.rows.size() > 1) print_table(hosts);
  print_table(time_by_class(summary));
  for (Table& table : slowest_clients(*blocks[0])) {
    if (Rows& rows = table.rows; rows.size() > 2 * kEventsShown + 2) {
      rows.erase(rows.begin() + kEventsShown + 2, rows.end() - kEventsShown);
      rows[kEventsShown + 1] = {"..."};
    }
    print_table(table);
  }
  if (const std::string sends = sends_by_type(summary); !sends.empty())
    say("\nSends by each client for each block: " + sends);
}

void print_hosts(const check::Json& hosts) {
  constexpr std::string_view kRow = "    {:>4}{:>8}{:>9}{:>7}{:>7}{:>12}{:>9}{:>13}{:>8}  {}";
  say("");
  say(fmt::format(kRow, "Part", "Relays", "Clients", "Cores", "CPU s", "Peak cores", "Sent MB",
                  "Peak Mbit/s", "Lag ms", "Host"));
  for (size_t part = 0; const check::Json& host : hosts) {
    const auto tenths = [](const check::Json& value, double unit = 1) {
      return fmt::format("{:.1f}", value.get<double>() / unit);
    };
    say(fmt::format(kRow, part++, host["relays"].size(), grouped(host["clients"]),
                    grouped(host["cores"]), tenths(host["cpu_s"]), tenths(host["peak_cores"]),
                    tenths(host["trunk"]["sent_bytes"], 1e6), tenths(host["trunk"]["peak_mbit"]),
                    tenths(*std::max_element(host["lag_ms"].begin(), host["lag_ms"].end())),
                    host["address"].get<std::string>()));
  }
}

// In a void run, only what its lag cannot explain.
bool counts(const check::Verdict& verdict, const check::Violation& violation) {
  return verdict.void_because.empty() || violation.promise == check::kCrash ||
         (violation.wrong && !verdict.within_lag(violation));
}

std::string_view standing(const check::Verdict& verdict, int promise) {
  const bool is_judged =
      verdict.void_because.empty() ||
      std::ranges::any_of(verdict.findings.violations, [&](const check::Violation& each) {
        return each.promise == promise && counts(verdict, each);
      });
  return is_judged ? verdict.standing(promise) : "not judged";
}

void print_violations(const check::Verdict& verdict) {
  size_t shown = 0;
  for (const check::Violation& violation : verdict.findings.violations) {
    if (!counts(verdict, violation)) continue;
    if (shown++ == kViolationsShown) return say("    summary.json has more.");
    say(fmt::format("{}  {} ({} times); first, {}", violation.promise_name(), violation.rule,
                    grouped(violation.count), violation.example));
  }
}

}  // namespace

std::string grouped(uint64_t number) { return fmt::format("{}", fmt::group_digits(number)); }

void say(std::string_view text) {
  fmt::print("{}\n", text);
  std::fflush(stdout);
}

void say_at(Duration at, std::string_view text) {
  say(fmt::format("{:7.1f} s  {}", to_seconds(at), text));
}

std::vector<PromiseRow> promise_rows(const check::Verdict& verdict) {
  const check::Json& summary = verdict.summary;
  const scenario::Scenario& scenario = verdict.duties.plan.scenario;
  size_t statements = 0;
  for (const auto& by_relay : verdict.facts.statements) statements += by_relay.size();
  size_t tips = 0;
  for (const check::ClientFacts& client : verdict.facts.clients) tips += client.tips.size();
  const size_t saved =
      count_blocks(verdict, [](const auto& block) { return block.saved < check::kForever; });
  const size_t valid = verdict.timings.size();
  const size_t invalid =
      verdict.facts.blocks.size() - valid + summary.value("poison_blocks", size_t{0});
  const auto flood = summary["flood_packets_per_s"].get<uint64_t>();

  std::vector<PromiseRow> rows{
      {"P1", "at every relay within 2 s", ms(summary["relay_wait_ms"])},
      {"P2", "at every client within 5 s", with_reach(summary, ms(summary["client_wait_ms"]))},
      {"P3", "saved blocks survive", fmt::format("{} of {} blocks saved", saved, valid)},
      {"P4", "announced work never falls", grouped(statements) + " announcements"},
      {"P5", "no invalid block is served", grouped(invalid) + " invalid blocks offered"},
      {"P6", "tips only gain work", grouped(tips) + " moves"},
      {"P7", "admitted clients keep P2 under flood",
       scenario.during<scenario::Flood>().empty() ? "no flood" : grouped(flood) + " packets/s"},
      {"P8", "cut-off clients say stale within 5 s",
       summary["stale_wait_ms"] == 0 ? "none was cut off for 5 s" : ms(summary["stale_wait_ms"])}};
  for (size_t i = 0; i < rows.size(); ++i)
    rows[i].standing = standing(verdict, static_cast<int>(i) + 1);
  return rows;
}

std::vector<std::pair<std::string, std::string>> figures(const check::Verdict& verdict) {
  const check::Json& summary = verdict.summary;
  const auto timed = [&](const char* key) {
    return summary[key] == 0 ? std::string("none was timed") : ms(summary[key]);
  };
  std::vector<std::pair<std::string, std::string>> rows{
      {"Time to all, worst block", with_reach(summary, timed("time_to_all_ms"))},
      {"Floor; and if everyone had forecasts",
       fmt::format("{}; {}", ms(summary["floor_ms"]),
                   ms(summary["time_went"]["forecast_floor_ms"]))},
      {"Pool delay, mean", with_reach(summary, timed("pool_delay_ms"))},
      {"Pool delay at the speed of light", timed("pool_light_ms")},
      {"Bytes for each client and block", grouped(summary["bytes_per_client"])},
      {"Sends by each client for each block",
       fmt::format("{:.0f}", summary["sends_per_client"].get<double>())}};
  if (const int processes = summary["process_clients"]; processes > 0) {
    rows.emplace(rows.begin() + 1, fmt::format("For the {} separate processes", processes),
                 with_reach(summary, timed("processes_time_to_all_ms")));
  }
  for (const auto& [reason, clients] : summary["holding_clients"].items()) {
    if (clients > 0) rows.emplace_back("Clients that held deposits: " + reason, grouped(clients));
  }
  if (summary["serving_clients"] > 0) {
    rows.insert(rows.end(),
                {{"Bytes from neighbours", grouped(summary["neighbour_bytes_per_client"])},
                 {"Blocks mined behind neighbours", grouped(summary["blocks_via_neighbours"])},
                 {"Clients with no path to a relay", grouped(summary["no_relay_path_clients"])}});
  }
  if (const check::Json& backlog = summary["backlog"];
      backlog.is_object() && !backlog["useful_percent"].is_null()) {
    rows.emplace_back("Ports useful during the backlog",
                      fmt::format("{:.0f}%", backlog["useful_percent"].get<double>()));
  }
  if (summary["blocks_of_hidden_pools"] > 0 || summary["blocks_from_hidden_addresses"] > 0) {
    rows.insert(
        rows.end(),
        {{"Blocks mined with only a hidden way", grouped(summary["blocks_of_hidden_pools"])},
         {"Blocks sent from hidden addresses", grouped(summary["blocks_from_hidden_addresses"])}});
  }
  rows.emplace_back("Clients cut off", grouped(summary["cut_off_clients"]));
  if (summary["attacker_clients"] > 0)
    rows.emplace_back("Clients inside the attacker's AS", grouped(summary["attacker_clients"]));
  rows.emplace_back("Mining power cut off",
                    fmt::format("{:g}%", summary["cut_off_mining_percent"].get<double>()));
  if (summary.contains("overview"))
    rows.emplace_back("Incidents that the relays raised",
                      grouped(summary["overview"]["incidents"]));
  rows.emplace_back("Clock", summary.value("clock", "real"));
  rows.emplace_back("Links", summary.contains("hosts")
                                 ? fmt::format("emulated, on {} hosts", summary["hosts"].size())
                                 : "emulated");
  return rows;
}

std::string outcome(const check::Verdict& verdict) {
  if (!verdict.void_because.empty()) {
    return fmt::format("The run is void: {}.", fmt::join(verdict.void_because, "; "));
  }
  const std::vector<check::Violation>& violations = verdict.findings.violations;
  if (std::ranges::count(violations, check::kCrash, &check::Violation::promise) > 0) {
    return "A relay crashed, so the run fails.";
  }
  for (const check::Violation& violation : violations) {
    if (!verdict.within_lag(violation)) return "A promise was broken.";
  }
  if (!violations.empty()) return "A promise was missed, by less than the lab's own lag.";
  std::vector<std::string> untested;
  for (int promise = 1; promise <= check::kPromises; ++promise) {
    if (!verdict.findings.tested[promise]) untested.push_back(fmt::format("P{}", promise));
  }
  if (untested.empty()) return "Every promise held.";
  return fmt::format("Every promise held that this run tested; it did not test {}.",
                     fmt::join(untested, ", "));
}

void print_verdict(const check::Verdict& verdict) {
  const bool is_void = !verdict.void_because.empty();
  if (is_void) {
    say("\n" + outcome(verdict));
    say("The lab did not carry out the scenario, so this run's times say nothing of Tessera.\n"
        "It may need more processor time, or a smaller scenario.");
  } else {
    print_time_went(verdict.summary);
  }
  if (verdict.summary.contains("hosts")) print_hosts(verdict.summary["hosts"]);
  if (is_void) return print_violations(verdict);
  say(fmt::format("\n    {:<38}{}", "Promised", "Measured"));
  for (const PromiseRow& row : promise_rows(verdict)) {
    say(fmt::format("{}  {:<38}{:<32}{}", row.name, row.promised, row.measured, row.standing));
  }
  say("");
  for (const auto& [name, value] : figures(verdict)) say(fmt::format("    {:<38}{}", name, value));
  say("");
  print_violations(verdict);
  say(outcome(verdict));
}

}  // namespace tessera::lab
