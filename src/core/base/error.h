// Errors that end a command.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <stdexcept>
#include <string_view>

namespace tessera {

// Bad input, or a host that cannot run the request. The message names the cause and the fix.
class InputError : public std::runtime_error {
 public:
  template <class... Args>
  explicit InputError(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

inline constexpr int kExitBadInput = 2;

// Throws std::system_error for errno, saying what was being done.
[[noreturn]] void throw_errno(std::string_view doing);

// Passes on the result of a system call, or throws if it is negative.
template <class Result>
Result checked(Result result, std::string_view doing) {
  if (result < 0) throw_errno(doing);
  return result;
}

// Runs a program's body, with all three standard descriptors open and no signal blocked but
// SIGHUP, and then flushes the log. An exception is logged as "PROGRAM: MESSAGE" and gives exit
// code 2.
int run_program(std::string_view program, const std::function<int()>& body) noexcept;

}  // namespace tessera
