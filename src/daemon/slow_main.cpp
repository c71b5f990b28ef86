#include "base/error.h"
#include "daemon/slow_daemon.h"

int main(int argc, char** argv) {
  return tessera::run_program("tessera-slow", [&] { return tessera::daemon::run_slow_path(argv[argc - 1]); });
}
