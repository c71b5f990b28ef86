// tessera-fast: a relay's fast path. `tessera-relay run` starts it.
#include "daemon/fast_server.h"

int main() {
  using tessera::supervisor::ChildResources;
  return tessera::supervisor::run_child("tessera-fast", []() -> int {
    // Never destroyed, since the threads use it.
    tessera::daemon::run_fast_path(*new ChildResources(ChildResources::Part::fast));
  });
}
