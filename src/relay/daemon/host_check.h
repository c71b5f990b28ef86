// Whether this server can run a relay's settings. `check`, `run` and `reload` all ask here, so that
// what one of them accepts does not stop another.
#pragma once

#include <functional>

#include "settings/ports.h"

namespace tessera::daemon {

struct Judgement {
  settings::Ports ports;
  size_t map_prefixes = 0;
  // On what may yet come right: a node that has not started, or a privilege that only the unit
  // grants.
  std::vector<std::string> remarks;
};

// Whether both cannot be bound. A wildcard collides with each address of its port.
bool collide(const wire::Endpoint& a, const wire::Endpoint& b);

// Reads every file that the settings name, and tries their addresses and folders. Throws
// InputError for what would keep the relay from working. An address in use is no fault if the
// running relay `may_hold` it.
using MayHold = std::function<bool(const wire::Endpoint&)>;
Judgement check_host(const settings::RelayConfig& config, const MayHold& may_hold);
Judgement check_host(const settings::FrontConfig& config, const MayHold& may_hold);
// The same for feed_listen. That is not asked at a start, nor at a reload that leaves it as it is,
// since a relay runs on without its further fronts.
void check_feed_port(const settings::RelayConfig& config, const MayHold& may_hold);
// The same for a floor_dir that cannot be written. A start does not ask that either: the relay then
// stores blocks, and is silent until it can write.
void check_floor_dir(const settings::RelayConfig& config);
// Throws InputError if some process has the data directory.
void refuse_claimed_data(const settings::RelayConfig& config);

// What the slow path would refuse as it opens the store: data of another version, chain or kind of
// validator. No reload can change any of these. A disk error that the slow path would outlast is
// only returned, as a remark.
std::optional<std::string> check_stored_data(const settings::RelayConfig& config);

}  // namespace tessera::daemon
