// The threads and sockets around a fastpath::FastPath.
//
// Every queue has a reader of its own, so no kind of traffic waits for another, and the readers of
// what strangers can send yield the CPU to the rest. Readers only answer or enqueue; the serving
// threads take their turns from the one set of lanes.
#pragma once

#include "supervisor/child_resources.h"

namespace tessera::daemon {

// Runs until the process is ended. It keeps nothing that needs an orderly end.
[[noreturn]] void run_fast_path(supervisor::ChildResources& resources);

}  // namespace tessera::daemon
