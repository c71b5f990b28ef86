// The command `drain`, and the part of a status that it goes by.
#pragma once

#include "daemon/status.h"

namespace tessera::daemon {

// Returns once the relay or the front can be stopped, or with kExitSilent if that is not known.
int drain(const std::filesystem::path& config_file, bool cancel);

Status status_of(const fastpath::Holdouts::Tally& left);
// Why a relay may not begin to drain while that peer does.
std::string second_drain_refusal(wire::RelayId peer);

}  // namespace tessera::daemon
