// tessera-fast: a relay's fast path. `tessera-relay run` starts it.
#include "base/error.h"
#include "supervisor/fast_server.h"

int main() {
  using tessera::relay::Inheritance;
  return tessera::run_program("tessera-fast", []() -> int {
    Inheritance inheritance(Inheritance::Heir::fast);
    tessera::relay::run_fast_path(inheritance);
  });
}
