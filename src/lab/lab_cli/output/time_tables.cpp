#include "lab_cli/output/time_tables.h"

#include <fmt/ranges.h>

#include "check/breakdown_summary.h"
#include "lab_cli/output/console.h"

namespace tessera::lab {
namespace {

using check::Json;

constexpr std::string_view kUnits = "median/p99/last, in ms";

std::string whole(const Json& ms) {
  return ms.is_null() ? "-" : fmt::format("{}", std::llround(ms.get<double>()));
}

std::string triple(const Json& spread) {
  if (spread.is_null()) return "-";
  return fmt::format("{}/{}/{}", whole(spread["p50"]), whole(spread["p99"]), whole(spread["max"]));
}

std::vector<std::string> heading(std::string first) {
  std::vector<std::string> cells{std::move(first), "count"};
  cells.insert(cells.end(), check::kSteps.begin(), check::kSteps.end());
  cells.insert(cells.end(), {"in all", "floor"});
  return cells;
}

std::vector<std::string> row(std::string name, const Json& waits) {
  std::vector<std::string> cells{std::move(name), grouped(waits["count"])};
  for (const std::string_view step : check::kSteps)
    cells.push_back(triple(waits[check::key_of_step(step)]));
  cells.insert(cells.end(), {triple(waits["total_ms"]), triple(waits["floor_ms"])});
  return cells;
}

Table by_class(std::string_view of_what, const Json& breakdown) {
  Table table{fmt::format("{} by class: {}", of_what, kUnits), {heading("Class")}};
  for (const Json& group : breakdown["classes"])
    table.rows.push_back(row(class_name(group), group));
  table.rows.push_back(row("The slowest 1%", breakdown["slowest_percent"]));
  table.rows.push_back(row("Everyone", breakdown["all"]));
  return table;
}

std::string steps_of(const Json& client) {
  if (client[check::key_of_step(check::kSteps[0])].is_null()) return "no steps are known";
  std::vector<std::string> steps;
  steps.reserve(check::kSteps.size());
  for (const std::string_view step : check::kSteps)
    steps.push_back(fmt::format("{} {}", step, whole(client[check::key_of_step(step)])));
  return fmt::format("{}", fmt::join(steps, ", "));
}

}  // namespace

std::string class_name(const Json& group) {
  return fmt::format("{}{}{}", group["class"].get<std::string>(),
                     group["serves"] == true ? ", serving" : "",
                     group["stranded"] == true ? ", stranded" : "");
}

std::vector<const Json*> slowest_blocks(const Json& summary) {
  std::vector<const Json*> blocks;
  for (const Json& block : summary["time_went"]["blocks"]) {
    if (block["all"]["count"] > 0) blocks.push_back(&block);
  }
  std::ranges::stable_sort(blocks, std::greater{}, [](const Json* block) {
    return (*block)["all"]["total_ms"]["max"].get<double>();
  });
  return blocks;
}

Table time_by_block(const Json& summary, size_t most) {
  std::vector<const Json*> blocks = slowest_blocks(summary);
  Table table{blocks.size() > most ? fmt::format("The {} slowest blocks: {}", most, kUnits)
                                   : fmt::format("Each block: {}", kUnits),
              {heading("Block")}};
  blocks.resize(std::min(blocks.size(), most));
  std::ranges::sort(blocks);
  for (const Json* block : blocks)
    table.rows.push_back(row(grouped((*block)["index"]), (*block)["all"]));
  return table;
}

Table time_by_class(const Json& summary) { return by_class("All blocks", summary["time_went"]); }

Table time_by_step(const Json& summary) {
  const Json& went = summary["time_went"];
  Table table{"All blocks by step, in ms: when it ended, and how long it took on average",
              {{"Step", "for half", "for 90%", "for 99%", "for the last", "in the quickest 90%",
                "in the slowest 1%"}}};
  const auto add = [&](std::string_view name, const std::string& key, const Json& end) {
    const auto figure = [](const Json& spread, const char* which) {
      return spread.is_null() ? "" : whole(spread[which]);
    };
    table.rows.push_back({std::string(name), figure(end, "p50"), figure(end, "p90"),
                          figure(end, "p99"), figure(end, "max"),
                          figure(went["before_tail"][key], "mean"),
                          figure(went["slowest_percent"][key], "mean")});
  };
  for (const std::string_view step : check::kSteps)
    add(step, check::key_of_step(step), went["ends"][check::key_of_step(step)]);
  add("downlink busy, of those two", "receiving_ms", {});
  return table;
}

Table time_by_host(const Json& summary) {
  Table table{"Each host's cores until 90% had each block, in percent", {{"Part"}}};
  table.rows[0].insert(table.rows[0].end(), check::kHostStates.begin(), check::kHostStates.end());
  for (size_t part = 0; const Json& host : summary["time_went"]["hosts"]) {
    std::vector<std::string>& cells = table.rows.emplace_back(1, std::to_string(part++));
    for (const char* state : check::kHostStates)
      cells.push_back(host.is_null() ? "-" : whole(host[state]));
  }
  return table;
}

Table time_by_class_of_block(const Json& block) {
  return by_class("Block " + grouped(block["index"]), block);
}

std::vector<Table> slowest_clients(const Json& block) {
  std::vector<Table> tables;
  for (const Json& client : block["slowest"]) {
    Table& table = tables.emplace_back(Table{
        fmt::format("Client {} ({}) waited {} ms for block {}, over a floor of {}: {}",
                    client["client"].get<uint32_t>(), class_name(client), whole(client["total_ms"]),
                    grouped(block["index"]), whole(client["floor_ms"]), steps_of(client))});
    if (!client["events"].empty()) table.rows = {{"ms", "until", "datagrams", "of", "with"}};
    for (const Json& event : client["events"]) {
      const std::string first = whole(event["first_ms"]);
      const std::string last = whole(event["last_ms"]);
      const bool sent = event["sent"];
      table.rows.push_back(
          {first, last == first ? "" : last,
           fmt::format("{} {}", sent ? "sent" : "got", grouped(event["datagrams"])), event["what"],
           fmt::format("{} {}", sent ? "to" : "from", event["peer"].get<std::string>())});
    }
  }
  return tables;
}

std::string sends_by_type(const Json& summary) {
  std::vector<std::string> types;
  for (const auto& [type, sends] : summary["sends_per_client_by_type"].items()) {
    const auto count = sends.get<double>();
    if (count > 0) types.push_back(fmt::format("{} {:.{}f}", type, count, count < 1 ? 2 : 1));
  }
  return fmt::format("{}", fmt::join(types, ", "));
}

}  // namespace tessera::lab
