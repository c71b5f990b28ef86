// The status document as Prometheus metrics.
#pragma once

#include "daemon/status.h"
#include "monitor/metrics.h"

namespace tessera::daemon {

monitor::Response metrics_page(const Status& status, const StageTimes& times);

// Turns {"a": {"b": 1}} into NAME{OUTER="a", INNER="b"} 1.
void add_counts(monitor::Metrics& metrics, std::string_view name, std::string_view help,
                const Status& counts, const std::string& outer, const std::string& inner);

}  // namespace tessera::daemon
