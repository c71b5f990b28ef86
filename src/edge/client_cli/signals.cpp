#include "client_cli/signals.h"

#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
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

// See sd_notify(3). Without this word systemd starts it again, so a failure needs no other answer.
void tell_systemd_ready() {
  const char* variable = std::getenv("NOTIFY_SOCKET");
  if (variable == nullptr) return;
  std::string path = variable;
  if (path.starts_with('@')) path[0] = 0;
  using Protocol = boost::asio::local::datagram_protocol;
  boost::asio::io_context io;
  boost::system::error_code ignored;
  Protocol::socket(io, Protocol())
      .send_to(boost::asio::buffer(std::string_view("READY=1")), Protocol::endpoint(path), 0,
               ignored);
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
  tell_systemd_ready();
}

Signals::~Signals() {
  handle_stop_by_ending();
  std::signal(SIGHUP, SIG_IGN);
}

}  // namespace tessera::client_cli
