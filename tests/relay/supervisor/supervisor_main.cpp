// The supervisor alone, so that a test can put a script in the slow path's place.
#include <thread>

#include "base/error.h"
#include "base/log.h"
#include "supervisor/supervisor.h"

namespace {

// It accepts anything, but not while there is a file named "hold" in the data directory.
void judge(const tessera::settings::RelayConfig& config,
           const tessera::settings::RelayConfig* /*running*/) {
  while (exists(config.data_dir / "hold")) {
    tessera::log_line("judging");
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

}  // namespace

int main(int /*count*/, char** arguments) {
  return tessera::run_program("supervisor",
                              [&] { return tessera::supervisor::supervise(arguments[1], judge); });
}
