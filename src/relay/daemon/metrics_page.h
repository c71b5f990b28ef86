// The status document as Prometheus metrics.
#pragma once

#include "daemon/status.h"

namespace tessera::daemon {

monitor::Response metrics_page(const Status& status, const StageTimes& times);

}  // namespace tessera::daemon
