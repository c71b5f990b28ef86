#include "lab_cli/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>

#include "base/error.h"
#include "swarm/venue.h"

namespace tessera::lab {
namespace {

namespace fs = std::filesystem;

sigset_t held_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGCHLD}) sigaddset(&signals, signal);
  return signals;
}

}  // namespace

fs::path program(std::string_view name) {
  return fs::read_symlink("/proc/self/exe").replace_filename(name);
}

unsigned usable_cores() { return swarm::this_host().cores(); }

// Huge pages, in heaps that are mapped whole and never shrink. To grow one, or to unmap a block's
// copy, would stop the page faults of every thread.
void restart_with_large_heap(char** argv) {
  constexpr const char* kName = "GLIBC_TUNABLES";
  constexpr const char* kTunables =
      "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=0x4000000:"
      "glibc.malloc.mmap_threshold=0x2000000:glibc.malloc.trim_threshold=0x40000000";
  if (const char* set = std::getenv(kName)) {
    if (std::string_view(set) != kTunables) return;
  } else {
    setenv(kName, kTunables, 1);
    execv(fs::read_symlink("/proc/self/exe").c_str(), argv);
  }
  unsetenv(kName);
}

pid_t spawn(std::vector<std::string> command, const fs::path& log) {
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  if (!log.empty()) {
    posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(),
                                     O_WRONLY | O_CREAT | O_APPEND, 0644);
    posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  }
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);
  pid_t pid = 0;
  const int error =
      posix_spawnp(&pid, arguments[0], &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0)
    throw std::system_error(error, std::generic_category(), "cannot run " + command[0]);
  return pid;
}

int exit_code_of(int status) {
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

void hold_signals() {
  const sigset_t signals = held_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void release_signals() {
  const sigset_t signals = held_signals();
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

int next_signal() {
  const sigset_t signals = held_signals();
  int signal = 0;
  sigwait(&signals, &signal);
  return signal;
}

std::vector<ProcessInfo> list_processes() {
  // Positions in /proc/PID/stat, counted from the field after the name.
  enum : uint8_t { kState = 0, kGroup = 2, kUserTime = 11, kSystemTime = 12, kResident = 21 };
  std::vector<ProcessInfo> processes;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
    if (!std::isdigit(entry.path().filename().string()[0])) continue;
    std::string line;
    if (!std::getline(std::ifstream(entry.path() / "stat"), line)) continue;
    const size_t name = line.find('(') + 1;
    const size_t name_end = line.rfind(')');
    std::istringstream rest(line.substr(name_end + 1));
    const std::vector<std::string> fields{std::istream_iterator<std::string>(rest), {}};
    if (fields.size() <= kResident || fields[kState] == "Z") continue;
    const double ticks = std::stod(fields[kUserTime]) + std::stod(fields[kSystemTime]);
    processes.push_back({std::stoi(line), std::stoi(fields[kGroup]),
                         line.substr(name, name_end - name),
                         ticks / static_cast<double>(sysconf(_SC_CLK_TCK)),
                         std::stoull(fields[kResident]) * getpagesize()});
  }
  return processes;
}

}  // namespace tessera::lab
