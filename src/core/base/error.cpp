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

}  // namespace

void throw_errno(std::string_view doing) {
  const int error = errno;
  throw std::system_error(error, std::generic_category(), std::string(doing));
}

int run_program(std::string_view program, const std::function<int()>& body) noexcept {
  int code = kExitBadInput;
  try {
    fill_standard_descriptors();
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
