#include "lab_cli/compare.h"

#include "base/error.h"
#include "base/files.h"
#include "lab_cli/output/console.h"

namespace tessera::lab {
namespace {

struct Case {
  const char* folder;
  const char* title;
  routing::PlacementMode placement;
  bool follow_advice;
};
constexpr std::array<Case, 3> kCases{{
    {"naive", "Naive placement", routing::PlacementMode::kNaive, false},
    {"safe", "Safe placement", routing::PlacementMode::kSafe, false},
    {"advised", "Safe, advice followed", routing::PlacementMode::kSafe, true},
}};

std::string row(const std::array<std::string, 7>& cells) {
  return fmt::format("{:<24}{:>14}{:>9}{:>12}{:>13}{:>9}  {}\n", cells[0], cells[1], cells[2],
                     cells[3], cells[4], cells[5], cells[6]);
}

std::string percent(const check::Json& value) {
  return fmt::format("{:.1f}%", value.get<double>());
}

}  // namespace

int compare_placements(scenario::Scenario scenario, const RunOptions& options) {
  if (scenario.during<scenario::Hijack>().empty()) {
    throw InputError("{} has no hijack event, so there is nothing to compare", scenario.name);
  }
  std::string rows;
  check::Json without_relays;
  int worst = 0;
  for (const Case& one : kCases) {
    say(fmt::format("== {}", one.title));
    scenario.placement = one.placement;
    scenario.follow_advice = one.follow_advice;
    RunOptions own = options;
    own.out /= one.folder;
    const int code = run_scenario(scenario, own);
    if (code > kExitBadInput || !std::filesystem::exists(own.out / "summary.json")) return code;
    worst = std::max(worst, code);

    const auto summary = check::Json::parse(read_text(own.out / "summary.json"));
    const check::Json& hijack = summary["hijacks"][0];
    const check::Json& unprotected = hijack["cut_off_mining_percent_without_relays"];
    if (without_relays.is_null() || unprotected < without_relays) without_relays = unprotected;
    rows += row({one.title, percent(hijack["cut_off_mining_percent"]),
                 grouped(hijack["cut_off_nodes"]), grouped(hijack["mesh_parts"]),
                 fmt::format("{:.0f} ms", summary["time_to_all_ms"].get<double>()),
                 percent(summary["reach_percent"]), std::array{"held", "BROKEN", "void"}[code]});
    say("");
  }
  say(row({"Left with no path", "Mining power", "Nodes", "Mesh parts", "Time to all", "Reach",
           "Promises"}) +
      row({"No relays", percent(without_relays)}) + rows);
  return worst;
}

}  // namespace tessera::lab
