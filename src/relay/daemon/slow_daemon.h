// The process `tessera-slow`: one event loop around slowpath::SlowPath.
//
// Each turn reads a bounded batch from every socket, the mesh and the pools first, takes the
// workers' results, advances the logic, and sends. No queue can therefore starve another, or the
// announcement's refresh. The loop never waits for a disk, a log reader or an HTTP client.
#pragma once

namespace tessera::daemon {

// Returns 0 when asked to end, and 1 after a failure that a restart may mend. Throws if the relay
// cannot start. Call it before any thread is started.
int run_slow_path();

}  // namespace tessera::daemon
