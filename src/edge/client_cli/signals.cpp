#include "client_cli/signals.h"

#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <boost/asio/local/datagram_protocol.hpp>
#include <condition_variable>
#include <csignal>

#include "base/hangup.h"

namespace tessera::client_cli {
namespace {

std::atomic<runner::Runner*> target;

void handle_stop_with(void (*handler)(int)) {
  std::signal(SIGINT, handler);
  std::signal(SIGTERM, handler);
}

// The kernel drops a signal that would end the first process, which so exits as a shell reports it.
void end_by(int signal) {
  constexpr int kExitBySignal = 128;
  _exit(kExitBySignal + signal);
}

void handle_stop_by_ending() { handle_stop_with(getpid() == 1 ? end_by : SIG_DFL); }

// Orphans become children of the main thread. A hook's shell is the child of that hook's thread,
// which wants its status.
void reap_orphans(int /*signal*/) {
  const int error = errno;
  if (gettid() != getpid()) {
    tgkill(getpid(), getpid(), SIGCHLD);
  } else {
    while (waitpid(-1, nullptr, WNOHANG | __WNOTHREAD) > 0) {
    }
  }
  errno = error;
}

// See sd_notify(3). Without a word systemd starts it again, so a failure needs no other answer. The
// socket is opened with the first word, since descriptors may run out later, and never waits.
void tell_systemd(std::string_view word) {
  const char* variable = std::getenv("NOTIFY_SOCKET");
  if (variable == nullptr) return;
  static const int kSocket = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  std::string path = variable;
  if (path.starts_with('@')) path[0] = 0;
  const boost::asio::local::datagram_protocol::endpoint systemd(path);
  sendto(kSocket, word.data(), word.size(), 0, systemd.data(),
         static_cast<socklen_t>(systemd.size()));
}

}  // namespace

void stand_in_for_init() {
  if (getpid() != 1) return;
  handle_stop_by_ending();
  std::signal(SIGCHLD, reap_orphans);
}

Signals::Signals(runner::Runner& runner) {
  target = &runner;
  std::signal(SIGHUP, [](int) { target.load()->reread_roster(); });
  hold_hangup(false);
  handle_stop_with([](int) {
    handle_stop_by_ending();
    target.load()->stop();
  });
  tell_systemd("READY=1");
}

Signals::~Signals() {
  handle_stop_by_ending();
  std::signal(SIGHUP, SIG_IGN);
}

Watchdog::Watchdog(Probe probe) {
  constexpr int kSignsInLimit = 4;
  const char* limit_us = std::getenv("WATCHDOG_USEC");
  const Duration period =
      (limit_us != nullptr ? std::strtol(limit_us, nullptr, 10) : 0) * 1us / kSignsInLimit;
  if (period <= 0s) return;
  thread_ = std::jthread([period, probe = std::move(probe)](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any pause;
    while (!stop.stop_requested()) {
      probe([] { tell_systemd("WATCHDOG=1"); });
      pause.wait_for(lock, stop, period, [] { return false; });
    }
  });
}

}  // namespace tessera::client_cli
