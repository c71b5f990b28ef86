// Starting, finding and waiting for other programs.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <vector>

#include "base/time.h"

namespace tessera::lab {

// One of Tessera's programs, which lie beside each other.
std::filesystem::path program(std::string_view name);
unsigned usable_cores();

// Starts this program anew with a heap that suits a swarm, unless it has one or GLIBC_TUNABLES is
// set. The programs that it starts get the usual heap. journal/swarm-in-memory.md has the gain.
void restart_with_large_heap(char** argv);

// Starts a program as the leader of a new process group, in the calling thread's network
// namespace. With a `log`, its output is appended there.
pid_t spawn(std::vector<std::string> command, const std::filesystem::path& log = {});
// The exit code of a status from waitpid(), as a shell would give it.
int exit_code_of(int status);

// Blocks the signals that end a command, and SIGCHLD, for next_signal().
void hold_signals();
void release_signals();
int next_signal();

struct ProcessInfo {
  pid_t pid = 0;
  pid_t group = 0;
  std::string name;
  double cpu_s = 0;
  uint64_t resident_bytes = 0;
};
// Those in this PID namespace that have not exited.
std::vector<ProcessInfo> list_processes();

}  // namespace tessera::lab
