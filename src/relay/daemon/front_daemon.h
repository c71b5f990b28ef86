// The process `tessera-front`: one event loop around front::Front.
#pragma once

namespace tessera::daemon {

[[noreturn]] void run_front_loop();

}  // namespace tessera::daemon
