#include "base/error.h"
#include "daemon/slow_daemon.h"

int main() { return tessera::run_program("tessera-slow", tessera::daemon::run_slow_path); }
