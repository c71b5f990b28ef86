// The supervisor alone, so that a test can put a script in the slow path's place.
#include "base/error.h"
#include "supervisor/supervisor.h"

int main(int /*count*/, char** arguments) {
  return tessera::run_program(
      "supervisor", [&] { return tessera::supervisor::supervise(arguments[1], [](auto&&...) {}); });
}
