// SIGHUP asks a running program to reload, and must not end one that is still starting.
//
// Such a program holds the signal from its .preinit_array, which the loader calls before any
// library's constructor. That is as early as a program with shared libraries can act.
#pragma once

#include <csignal>

namespace tessera {

// While it is held, the signal waits.
inline void hold_hangup(bool held) {
  sigset_t hangup;
  sigemptyset(&hangup);
  sigaddset(&hangup, SIGHUP);
  pthread_sigmask(held ? SIG_BLOCK : SIG_UNBLOCK, &hangup, nullptr);
}

}  // namespace tessera
