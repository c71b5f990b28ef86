#include "daemon/overview_desk.h"

#include <spdlog/spdlog.h>

#include "overview/views/paths_view.h"

namespace tessera::daemon {

using overview::Overview;

void OverviewDesk::watch(Overview& overview) {
  for (overview::Incident& incident : overview.take_changes()) {
    // No variable of the environment could hold the lists. The hook can ask for them.
    incident.worst.keep_groups(0);
    const overview::Json told =
        incident_of({monotonic_now(), wall_now().time_since_epoch().count()}, incident);
    const Hook::Variables variables{{"TESSERA_EVENT", incident.lasts() ? "begin" : "end"},
                                    {"TESSERA_SINCE_MS", told["since_ms"].dump()},
                                    {"TESSERA_CAUSE", told["cause"]},
                                    {"TESSERA_NODES", told["nodes"].dump()},
                                    {"TESSERA_POOLS", std::to_string(told["pools"].size())},
                                    {"TESSERA_MINING_PERCENT", told["mining_percent"].dump()},
                                    {"TESSERA_PREFIXES", told["networks_left_out"].dump()}};
    spdlog::log(incident.lasts() ? spdlog::level::warn : spdlog::level::info,
                "an incident {}: {} nodes and {}% of the mining power, in {} prefixes, lost the "
                "relays; see `tessera-relay incidents`",
                incident.lasts() ? "has begun" : "is over", incident.worst.nodes,
                told["mining_percent"].dump(), incident.worst.groups_left_out);
    hook_.trigger(variables);
  }
}

monitor::Response OverviewDesk::page(std::string_view target, const Overview& overview) {
  if (target == kPathsPage)
    return {200, paths_of(overview, monotonic_now(), wall_now()).dump(), "application/json"};
  const auto part = target == kFindingsPage ? Overview::Part::findings : Overview::Part::prefixes;
  const Bytes bytes = to_bytes(overview.record(part, monotonic_now(), wall_now()));
  return {200, {bytes.begin(), bytes.end()}, "application/octet-stream"};
}

}  // namespace tessera::daemon
