// What a relay tells its operator. One JSON document is the source of the status page and of the
// metrics, so the two cannot disagree.
#pragma once

#include <nlohmann/json.hpp>

#include "daemon/stage_times.h"
#include "monitor/http.h"
#include "settings/relay_config.h"
#include "slowpath/slow_path.h"
#include "supervisor/child_resources.h"

namespace tessera::daemon {

using Status = nlohmann::ordered_json;

// It may wait for the disk.
Status disk_of(const std::filesystem::path& data_dir);
// The same for rosters that differ only in comments and layout.
wire::About about(const wire::Roster& roster);

// `chain` is null while the store opens.
Status make_status(const settings::RelayConfig& config, const slowpath::Report& report,
                   const supervisor::SharedState& shared, const store::Chain* chain,
                   uint64_t send_failures, const StageTimes& times, const Status& disk);

// Adds overview::summary_of() as "network", and moves each site to its pool.
void add_summary(Status& status, Status summary);

// Answers /metrics, /status, /healthz and /readyz.
monitor::Response page(std::string_view target, const Status& status, const StageTimes& times);

// For a terminal.
std::string describe(const Status& status);

// The parts that a front's status has too.
Status drops_of(const fastpath::VerdictCounters& verdicts);
Status events_of(const fastpath::State& fast);
Status limits_of(std::span<const fastpath::Load::Limit> limits);
Status status_of(const feed::Vitals& front);
// What to do about it. Empty if none hangs.
std::string_view hung_child(const supervisor::SharedState& shared, Instant now);
// Any but /metrics.
monitor::Response plain_page(std::string_view target, const Status& status,
                             const std::string& state);
std::string row(std::string_view name, const std::string& value);
std::string describe_load(const Status& status);
std::string describe_gate(const Status& status);

}  // namespace tessera::daemon
