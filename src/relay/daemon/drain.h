// The command `drain`, and the part of a status that it goes by.
#pragma once

#include "daemon/status.h"
#include "overview/witnesses.h"

namespace tessera::daemon {

// Returns once the relay or the front can be stopped, or with kExitSilent if that is not known.
int drain(const std::filesystem::path& config_file, bool cancel);

Status status_of(const fastpath::Holdouts::Tally& left);
// Why a relay may not begin to drain while that peer does.
std::string second_drain_refusal(wire::RelayId peer);
// Why the other relays could not keep clients fresh or save blocks without this one, as far as it
// knows. Empty if they could, or if the roster is too small for that ever to be so.
std::string needed_because(const overview::Witnesses& known, wire::RelayId own, Instant now);

}  // namespace tessera::daemon
