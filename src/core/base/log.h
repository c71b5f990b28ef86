// The log: standard error, written so that nothing which happens to it can harm the program.
//
// A thread of its own does the writing, with every signal blocked. So a reader that stalls, a pipe
// that closes or a disk that fills costs only lines, and the log later says how many. The thread
// starts with the first line: a program that forks or gives up privileges does that first.
#pragma once

#include <fmt/format.h>

#include <string>

namespace tessera {

// What may wait to be written: about 10,000 lines.
inline constexpr size_t kMostWaitingLogBytes = size_t{1} << 20;

// Takes one line, without its line feed. Never waits.
void write_log(std::string line);

template <class... Args>
void log_line(fmt::format_string<Args...> format, Args&&... args) {
  write_log(fmt::format(format, std::forward<Args>(args)...));
}

// Waits until every line is written, but at most 1 s.
void flush_log();

}  // namespace tessera
