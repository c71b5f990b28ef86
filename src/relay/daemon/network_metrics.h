// The metrics of the whole network, which every relay has alike.
#pragma once

#include "daemon/status.h"
#include "monitor/metrics.h"

namespace tessera::daemon {

// From the status's "network", which is missing while the relay starts.
void add_network(monitor::Metrics& metrics, const Status& status);

}  // namespace tessera::daemon
