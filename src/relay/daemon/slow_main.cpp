#include "daemon/slow_daemon.h"
#include "supervisor/child_resources.h"

int main() {
  return tessera::supervisor::run_child("tessera-slow", tessera::daemon::run_slow_path);
}
