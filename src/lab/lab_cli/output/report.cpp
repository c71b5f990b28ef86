#include "lab_cli/output/report.h"

#include <fmt/ranges.h>

#include "lab_cli/output/charts.h"
#include "lab_cli/output/console.h"
#include "lab_cli/output/time_tables.h"

namespace tessera::lab {
namespace {

constexpr size_t kRoutesShown = 25;

constexpr std::string_view kStyle = R"(
:root { color-scheme: light dark; --faint: #8884; --good: #1a8a4a; --bad: #d33a2c }
body { font: 15px/1.5 system-ui, sans-serif; max-width: 66rem; margin: 2rem auto; padding: 0 1rem;
  overflow-wrap: anywhere }
h2 { margin-top: 2.2rem }
.scroll { overflow-x: auto }
.scroll svg { min-width: 48rem }
table { border-collapse: collapse; margin: .8rem 0; font-variant-numeric: tabular-nums;
  overflow-wrap: normal }
th, td { text-align: left; padding: .25rem 1.6rem .25rem 0; border-bottom: 1px solid var(--faint) }
.steps th, .steps td { padding-right: .8rem; font-size: .85rem; white-space: nowrap }
summary { cursor: pointer }
.outcome { font-size: 1.25rem; font-weight: 600 }
.good { color: var(--good) } .bad { color: var(--bad) }
.curves { display: grid; grid-template-columns: repeat(auto-fill, minmax(19rem, 1fr)); gap: 1rem }
figure { margin: 0 } figcaption { font-size: .85rem }
.key { margin-right: 1.2rem } .key b { font-size: 1.2rem }
text { font-size: 12px; fill: currentColor }
polyline { fill: none; stroke: currentColor; stroke-width: 2 }
.grid { stroke: var(--faint) }
.block { fill: #0072b2; opacity: .8 } .fault { fill: #e69f00 } .breach { fill: var(--bad) }
.cut { fill: #888 } .step { fill: currentColor }
.c0 { color: #0072b2 } .c1 { color: #e69f00 } .c2 { color: #009e73 } .c3 { color: #cc79a7 }
.c4 { color: #56b4e9 } .c5 { color: #d55e00 } .c6 { color: #8a6fdf } .c7 { color: #888 }
)";

std::string table(const Rows& rows) {
  std::string html;
  for (const std::vector<std::string>& row : rows) {
    html += "<tr>";
    for (const std::string& cell : row) {
      html += fmt::format("<{0}>{1}</{0}>", &row == rows.data() ? "th" : "td", escaped(cell));
    }
    html += "</tr>\n";
  }
  return fmt::format("<div class=\"scroll\"><table>{}</table></div>", html);
}

std::string percent(double value) { return fmt::format("{:.2f}%", value); }

std::string promises(const check::Verdict& verdict) {
  Rows rows{{"", "Promised", "Measured", ""}};
  for (const PromiseRow& row : promise_rows(verdict)) {
    rows.push_back({row.name, row.promised, row.measured, row.standing});
  }
  Rows headline{{"Figure", "Measured"}};
  for (const auto& [name, value] : figures(verdict)) headline.push_back({name, value});
  std::string html = table(rows) + table(headline);
  if (verdict.findings.violations.empty()) return html;
  Rows broken{{"", "What went wrong", "Times", "The first"}};
  for (const check::Violation& violation : verdict.findings.violations) {
    broken.push_back(
        {violation.promise_name(), violation.rule, grouped(violation.count), violation.example});
  }
  return html + "<h2>Broken promises</h2>" + table(broken);
}

std::string arrivals(const check::Verdict& verdict) {
  std::string html =
      "<p>The share of each class that holds the whole block, from the pool's first byte. Only "
      "clients that had a path or a chain of neighbours throughout are counted.</p><p>";
  const std::vector<scenario::ClientClass>& classes = verdict.duties.plan.scenario.classes;
  for (size_t i = 0; i < classes.size(); ++i) {
    html += fmt::format(R"(<span class="key"><b class="c{}">&#9632;</b> {} ({})</span> )",
                        i % kColours, escaped(classes[i].name), grouped(classes[i].count));
  }
  html += "</p><div class=\"curves\">";
  const double longest_ms = std::max(1.0, verdict.summary["time_to_all_ms"].get<double>() * 1.05);
  for (const check::BlockTiming& timing : verdict.timings) {
    const check::BlockFacts& block = verdict.facts.blocks[timing.block];
    const check::Record& submit = *block.submit;
    std::string result =
        fmt::format("{} clients in {} ms", grouped(timing.clients.size() - timing.missing),
                    grouped(std::llround(timing.clients.worst())));
    if (timing.missing > 0) result += fmt::format("; {} never", grouped(timing.missing));
    if (timing.cut_off > 0) result += fmt::format("; {} cut off", grouped(timing.cut_off));
    result += "; reach " + percent(timing.coverage.percent());
    html += fmt::format(
        "<figure><figcaption><b>Block {}</b> at {:.1f} s, {} bytes, pool "
        "{}<br>{}</figcaption>{}</figure>\n",
        block.number, to_seconds(submit.at), grouped(submit.amount), submit.who, result,
        arrival_chart(verdict, timing, longest_ms));
  }
  return html + "</div>";
}

std::string titled(const Table& each) {
  return fmt::format("<h4>{}</h4>{}", escaped(each.title), table(each.rows));
}

std::string time_went(const check::Json& summary) {
  std::vector<const check::Json*> blocks = slowest_blocks(summary);
  if (blocks.empty()) return "<p>No client was timed.</p>";
  std::string html = R"(<p>The <b>way up</b> ends when any relay has every byte. <b>Mesh</b> and
<b>validation</b> are at the relay whose announcement reached the client first. The <b>notice</b> ends
when the client has the header. The rest is <b>data</b>, or <b>repair</b> while it waits for bytes that
it had to ask for again. The <b>floor</b> is light on the quickest open way, plus the miner's uplink
and the client's downlink for what their mempools lack. A client can beat it with a forecast. A
<b>stranded</b> client has no path of its own to a relay.</p>)";
  html +=
      fmt::format(R"(<h4>The mean of each step, over all blocks</h4><div class="scroll">{}</div>)",
                  step_chart(summary["time_went"]));
  html += titled(time_by_block(summary, blocks.size())) + titled(time_by_step(summary)) +
          titled(time_by_class(summary));
  const check::Json* worst = blocks[0];
  std::ranges::sort(blocks);
  for (const check::Json* block : blocks) {
    html += fmt::format("<details{}><summary>Block {}: its classes and slowest clients</summary>{}",
                        block == worst ? " open" : "", grouped((*block)["index"]),
                        titled(time_by_class_of_block(*block)));
    for (const Table& client : slowest_clients(*block)) html += titled(client);
    html += "</details>\n";
  }
  if (const std::string sends = sends_by_type(summary); !sends.empty())
    html += fmt::format("<p>Sends by each client for each block: {}.</p>", escaped(sends));
  return html;
}

std::string coverage(const check::Verdict& verdict) {
  size_t most_hops = 0;
  bool without_chain = false;
  for (const check::BlockTiming& timing : verdict.timings) {
    most_hops = std::max(most_hops, timing.coverage.by_hops.size() - 1);
    without_chain |= timing.coverage.without_chain > 0;
  }
  Rows rows{{"Block", "Time to all", "Reach", "Directly"}};
  for (size_t hops = 1; hops <= most_hops; ++hops)
    rows[0].push_back(fmt::format("{} hop{}", hops, hops > 1 ? "s" : ""));
  if (without_chain) rows[0].emplace_back("With no chain");
  rows[0].emplace_back("Not at all");
  for (const check::BlockTiming& timing : verdict.timings) {
    const check::Coverage& coverage = timing.coverage;
    auto& row = rows.emplace_back(std::vector{
        fmt::format("{}{}", verdict.facts.blocks[timing.block].number,
                    timing.via_neighbours ? " (its miner had no relay)" : ""),
        grouped(std::llround(timing.clients.worst())) + " ms", percent(coverage.percent())});
    for (size_t hops = 0; hops <= most_hops; ++hops)
      row.push_back(grouped(hops < coverage.by_hops.size() ? coverage.by_hops[hops] : 0));
    if (without_chain) row.push_back(grouped(coverage.without_chain));
    row.push_back(grouped(coverage.unreached));
  }
  return "<p>Clients that had each block within 5 s, by the fewest neighbours between them and a "
         "relay. Rogues and clients inside the attacker's own AS are left out.</p>" +
         table(rows);
}

// Cut-off clients whose packets take the same way to the attacker.
struct Route {
  const routing::CutOffClient* example = nullptr;
  size_t nodes = 0;
  size_t pools = 0;
  double mining_percent = 0;
};

std::string diverted_routes(const scenario::Plan& plan, const routing::HijackReport& report) {
  std::map<std::tuple<routing::Asn, bool, std::vector<routing::Asn>>, Route> alike;
  for (const routing::CutOffClient& client : report.cut_off) {
    Route& route = alike[{client.as, client.replies_diverted, client.path}];
    route.example = &client;
    ++(client.client < plan.scenario.nodes ? route.nodes : route.pools);
    route.mining_percent += plan.clients[client.client].hash_percent;
  }
  std::vector<Route> routes;
  routes.reserve(alike.size());
  for (const auto& [key, route] : alike) routes.push_back(route);
  std::ranges::stable_sort(routes, std::greater{}, [](const Route& route) {
    return std::pair{route.mining_percent, route.nodes};
  });
  Rows rows{{"Clients in", "Nodes", "Pools", "Mining power", "What is diverted",
             "Its way to the attacker"}};
  for (const Route& route : std::span(routes).first(std::min(routes.size(), kRoutesShown))) {
    const routing::CutOffClient& client = *route.example;
    rows.push_back({fmt::format("AS{}", client.as), grouped(route.nodes), grouped(route.pools),
                    percent(route.mining_percent),
                    client.replies_diverted ? fmt::format("replies of relay {}", client.relay)
                                            : "all that they send",
                    fmt::format("AS{}", fmt::join(client.path, " \u2192 AS"))});
  }
  if (routes.empty()) return "";
  return table(rows) + fmt::format("<p>These are the {} routes, of {}, that cut off most.</p>",
                                   rows.size() - 1, grouped(routes.size()));
}

std::string hijack(const scenario::Plan& plan, const scenario::Event& event,
                   const routing::HijackReport& report) {
  Rows prefixes{{"Prefix", "Owner", "Announced as", "Nodes", "Pools", "Mining power"}};
  for (const routing::HijackedPrefix& prefix : report.prefixes) {
    prefixes.push_back({prefix.name, fmt::format("AS{}", prefix.origin),
                        prefix.more_specific ? "more specific" : "the same prefix",
                        grouped(prefix.nodes), grouped(prefix.pools),
                        percent(prefix.mining_percent)});
  }
  return fmt::format(
      R"(<h3>The hijack at {:g} s</h3>
<p>AS{}, the worst of {} attackers tried, announces {} prefixes. Without relays that cuts off {} of
the mining power. With the relays in AS{}, it cuts off {} of the mining power ({} pools) and {}
nodes from direct contact. It diverts {} mesh paths, which leaves the mesh in {}.</p>{}
<details><summary>The announced prefixes</summary>{}</details>)",
      to_seconds(event.when.begin), report.attacker, report.attackers_tried, report.prefixes.size(),
      percent(report.cut_off_mining_percent_without_relays), fmt::join(plan.relay_ases, ", AS"),
      percent(report.cut_off_mining_percent), grouped(report.cut_off_pools),
      grouped(report.cut_off_nodes), report.diverted_mesh_paths,
      report.mesh_parts == 1 ? "one piece" : fmt::format("{} parts", report.mesh_parts),
      diverted_routes(plan, report), table(prefixes));
}

std::string cut_off(const check::Verdict& verdict) {
  const scenario::Plan& plan = verdict.duties.plan;
  std::map<std::pair<uint32_t, scenario::Spans>, size_t> counts;
  for (const check::Cohort& cohort : verdict.duties.cohorts) {
    const scenario::Spans spans = cohort.cut_off & plan.run;
    if (spans.empty()) continue;
    for (const uint32_t client : cohort.clients)
      ++counts[{plan.clients[client].client_class, spans}];
  }
  Rows rows{{"Class", "Clients", "Had no path or chain to a live relay"}};
  for (const auto& [key, count] : counts) {
    std::vector<std::string> times;
    for (const scenario::Span& span : key.second) {
      times.push_back(
          fmt::format("from {:.1f} to {:.1f} s", to_seconds(span.begin), to_seconds(span.end)));
    }
    rows.push_back({plan.scenario.classes[key.first].name, grouped(count),
                    fmt::format("{}", fmt::join(times, ", "))});
  }
  std::string html = counts.empty()
                         ? "<p>Every client had a path or a chain to a live relay throughout.</p>"
                         : table(rows);
  for (const auto& [event, attack] : plan.hijacks)
    html += hijack(plan, plan.scenario.events[event], attack.report());
  return html;
}

}  // namespace

std::string render_report(const check::Verdict& verdict) {
  const scenario::Scenario& scenario = verdict.duties.plan.scenario;
  return fmt::format(
      R"(<!doctype html>
<html lang="en"><head><meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<link rel="icon" href="data:,"><title>Tessera: {0}</title><style>{1}</style></head>
<body><h1>Tessera: {0}</h1>
<p>{2} relays, {3} nodes and {4} pools; seed {5}.</p>
<p class="outcome {6}">{7}</p>
{8}
<h2>Timeline</h2><div class="scroll">{9}</div>
<h2>Arrival of each block</h2>{10}
<h2>Where the time went</h2><div class="steps">{13}</div>
<h2>Who was reached</h2>{12}
<h2>Who was cut off</h2>{11}
</body></html>
)",
      escaped(scenario.name), kStyle, scenario.relays, grouped(scenario.nodes),
      grouped(scenario.pools), scenario.seed, verdict.exit_code() == 0 ? "good" : "bad",
      escaped(outcome(verdict)), promises(verdict), timeline_chart(verdict), arrivals(verdict),
      cut_off(verdict), coverage(verdict), time_went(verdict.summary));
}

}  // namespace tessera::lab
