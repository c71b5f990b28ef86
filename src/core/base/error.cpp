#include "base/error.h"

#include <fcntl.h>

#include <cerrno>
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
    code = body();
  } catch (const std::exception& error) {
    log_line("{}: {}", program, error.what());
  }
  flush_log();
  return code;
}

}  // namespace tessera
