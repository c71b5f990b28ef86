// The part of `tessera-relay check` that asks whether this server can run the settings.
#pragma once

#include "settings/ports.h"

namespace tessera::daemon {

// Throws InputError for what would keep the relay from working. Returns remarks on what may yet
// come right: a node that has not started, or a privilege that only the unit grants.
std::vector<std::string> check_host(const settings::RelayConfig& config,
                                    const settings::Ports& ports);

}  // namespace tessera::daemon
