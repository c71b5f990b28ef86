// tessera-front: all of a front but its fast path. `tessera-relay run` and `front` start it.
#include "daemon/front_daemon.h"
#include "supervisor/child_resources.h"

int main() {
  return tessera::supervisor::run_child("tessera-front",
                                        []() -> int { tessera::daemon::run_front_loop(); });
}
