// tessera-fast: a relay's fast path. `tessera-relay run` starts it.
#include "base/error.h"
#include "daemon/fast_server.h"

int main() {
  using tessera::supervisor::ChildResources;
  return tessera::run_program("tessera-fast", []() -> int {
    ChildResources resources(ChildResources::Part::fast);
    tessera::daemon::run_fast_path(resources);
  });
}
