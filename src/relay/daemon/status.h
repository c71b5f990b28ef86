// What a relay tells its operator. One JSON document is the source of the status page and of the
// metrics, so the two cannot disagree.
#pragma once

#include <nlohmann/json.hpp>

#include "monitor/http.h"
#include "settings/relay_config.h"
#include "slowpath/slow_path.h"
#include "supervisor/child_resources.h"

namespace tessera::daemon {

using Status = nlohmann::ordered_json;

Status make_status(const settings::RelayConfig& config, const slowpath::Report& report,
                   const supervisor::SharedState& shared, const store::Chain& chain,
                   uint64_t send_failures);

// Answers /metrics, /status, /healthz and /readyz.
monitor::Response page(std::string_view target, const Status& status);

// For a terminal.
std::string describe(const Status& status);

}  // namespace tessera::daemon
