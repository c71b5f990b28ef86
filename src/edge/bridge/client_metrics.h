// The pages of `--metrics`, as far as a bridge and a follower have them alike. The names are the
// same for both, so that one set of alerts serves.
#pragma once

#include "monitor/metrics.h"
#include "runner/runner.h"

namespace tessera::bridge {

void write_client_metrics(const runner::Snapshot& client, monitor::Metrics& metrics);

// Answers /ready by the diagnosis, and /metrics by `write`.
monitor::Response client_page(std::string_view target,
                              const std::optional<client::Diagnosis>& diagnosis,
                              const std::function<void(monitor::Metrics&)>& write);

}  // namespace tessera::bridge
