// The process behind `tessera-relay run` and `tessera-relay front`.
//
// It makes the shared memory and every socket, loads the gate, gives up all privileges, and then
// runs `tessera-fast`, `tessera-front` and, for a relay, `tessera-slow --config FILE`, found beside
// its own executable, in its process group. Sockets, gate, cache and passes therefore outlive any
// child. A child that dies is restarted; the children never outlive the supervisor.
//
// SIGHUP reloads the configuration, the roster and the keys, and is passed on to the slow path only
// if they are sound. SIGUSR1, from the slow path, does so for a roster that peers have given. For
// new addresses all children are restarted. SIGINT and SIGTERM end the relay, and reach the
// children as SIGTERM.
#pragma once

#include <functional>

#include "settings/front_config.h"
#include "settings/relay_config.h"

namespace tessera::supervisor {

// Throws if the server cannot run these settings. It is asked at the start and at each SIGHUP,
// then with those that are `running`.
using Judge =
    std::function<void(const settings::RelayConfig& config, const settings::RelayConfig* running)>;

// Returns the exit code: 0 when asked to end, 2 when a child refused its input. Throws InputError
// if the relay cannot start. Call it before any thread is started.
int supervise(const std::filesystem::path& config_path, const Judge& judge);
// The same for a front on a machine of its own, which has nothing to reload.
int supervise(const settings::FrontConfig& config);

}  // namespace tessera::supervisor
