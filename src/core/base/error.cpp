#include "base/error.h"

#include <cerrno>
#include <iostream>
#include <system_error>

namespace tessera {

void throw_errno(std::string_view doing) {
  const int error = errno;
  throw std::system_error(error, std::generic_category(), std::string(doing));
}

int run_program(std::string_view program, const std::function<int()>& body) noexcept {
  try {
    return body();
  } catch (const std::exception& error) {
    std::cerr << program << ": " << error.what() << '\n';
    return kExitBadInput;
  }
}

}  // namespace tessera
