// tessera-fast: a relay's fast path. `tessera-relay run` starts it.
#include "base/error.h"
#include "daemon/fast_server.h"

int main() {
  using tessera::supervisor::Inheritance;
  return tessera::run_program("tessera-fast", []() -> int {
    Inheritance inheritance(Inheritance::Heir::fast);
    tessera::daemon::run_fast_path(inheritance);
  });
}
