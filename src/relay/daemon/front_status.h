// What a front on a machine of its own tells its operator, and its router's health check.
#pragma once

#include "daemon/status.h"
#include "front/front.h"
#include "settings/front_config.h"

namespace tessera::daemon {

// `feed_trouble` is empty while it has a lease.
Status make_front_status(const settings::FrontConfig& config,
                         const supervisor::ChildResources& resources, const front::Front& front,
                         const std::string& feed_trouble, Instant now);

// Answers /metrics, /status, /healthz and /readyz.
monitor::Response front_page(std::string_view target, const Status& status);

// For a terminal.
std::string describe_front(const Status& status);

}  // namespace tessera::daemon
