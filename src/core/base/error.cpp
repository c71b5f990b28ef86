#include "base/error.h"

#include <fcntl.h>

#include <cerrno>
#include <csignal>
#include <filesystem>
#include <system_error>

#include "base/log.h"

namespace tessera {
namespace {

// Otherwise the first files to be opened would get their numbers, and with them the program's text.
void fill_standard_descriptors() {
  for (int standard = 0; standard < 3; ++standard) {
    if (fcntl(standard, F_GETFD) < 0) checked(open("/dev/null", O_RDWR), "cannot open /dev/null");
  }
}

// A program inherits which signals are blocked and ignored. With SIGCHLD ignored, the kernel would
// reap its children unseen. SIGHUP may be held on purpose, until a reload can be done.
void reset_signals() {
  sigset_t others;
  sigfillset(&others);
  sigdelset(&others, SIGHUP);
  std::signal(SIGCHLD, SIG_DFL);
  std::signal(SIGTERM, SIG_DFL);
  pthread_sigmask(SIG_UNBLOCK, &others, nullptr);
}

}  // namespace

void throw_errno(std::string_view doing) {
  const int error = errno;
  throw std::system_error(error, std::generic_category(), std::string(doing));
}

int run_program(std::string_view program, const std::function<int()>& body) noexcept {
  int code = kExitBadInput;
  try {
    fill_standard_descriptors();
    reset_signals();
    // A write beyond `ulimit -f` then fails like one to a full disk. Unlike SIG_IGN, a handler is
    // not passed on to other programs.
    std::signal(SIGXFSZ, [](int) {});
    const int result = body();
    if (std::fflush(stdout) != 0) throw_errno("cannot write to standard output");
    code = result;
  } catch (const std::filesystem::filesystem_error& error) {
    log_line("{}: cannot use {}: {}", program, error.path1().string(), error.code().message());
  } catch (const std::exception& error) {
    log_line("{}: {}", program, error.what());
  }
  flush_log();
  return code;
}

}  // namespace tessera
