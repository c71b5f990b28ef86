#include "client_cli/signals.h"

#include <atomic>
#include <csignal>

namespace tessera::client_cli {
namespace {

std::atomic<runner::Runner*> target;

void handle_stop_with(void (*handler)(int)) {
  std::signal(SIGINT, handler);
  std::signal(SIGTERM, handler);
}

}  // namespace

void hold_hangup(bool held) {
  sigset_t hangup;
  sigemptyset(&hangup);
  sigaddset(&hangup, SIGHUP);
  pthread_sigmask(held ? SIG_BLOCK : SIG_UNBLOCK, &hangup, nullptr);
}

Signals::Signals(runner::Runner& runner) {
  target = &runner;
  std::signal(SIGHUP, [](int) { target.load()->reread_roster(); });
  hold_hangup(false);
  handle_stop_with([](int) {
    handle_stop_with(SIG_DFL);
    target.load()->stop();
  });
}

Signals::~Signals() {
  handle_stop_with(SIG_DFL);
  std::signal(SIGHUP, SIG_IGN);
}

}  // namespace tessera::client_cli
