#include "base/hook.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <cstring>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/log.h"

namespace tessera {
namespace {

constexpr Duration kStartRetry = 1s;

// Returns errno, or 0.
int start_shell(pid_t& child, const std::string& command, const Hook::Variables& variables) {
  std::vector<std::string> settings;
  for (const auto& [key, value] : variables) settings.push_back(fmt::format("{}={}", key, value));
  std::vector<char*> environment;
  for (char** inherited = environ; *inherited != nullptr; ++inherited) {
    const std::string key(*inherited, std::strcspn(*inherited, "="));
    if (!variables.contains(key)) environment.push_back(*inherited);
  }
  for (std::string& setting : settings) environment.push_back(setting.data());
  environment.push_back(nullptr);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&files, STDERR_FILENO, STDOUT_FILENO);
  // A command that outlives the program must not keep its ports.
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  // It would inherit the signals that are blocked or ignored, as SIGPIPE is under systemd.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_setsigmask(&attributes, &none);
  sigset_t all;
  sigfillset(&all);
  posix_spawnattr_setsigdefault(&attributes, &all);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  const char* arguments[] = {"sh", "-c", command.c_str(), nullptr};
  const int error = posix_spawn(&child, "/bin/sh", &files, &attributes,
                                const_cast<char**>(arguments), environment.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  return error;
}

// Returns what went wrong, or nothing.
std::string wait_for_shell(pid_t child) {
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(child, &status, 0));
  if (WIFSIGNALED(status)) return fmt::format("was ended by signal {}", WTERMSIG(status));
  return status == 0 ? "" : fmt::format("exited with {}", WEXITSTATUS(status));
}

}  // namespace

struct Hook::Shared {
  std::string program;
  std::string name;
  std::string command;
  Runs runs = Runs::each;
  std::mutex mutex;
  std::condition_variable changed;
  std::deque<Variables> waiting;
  bool running = false;  // a run that has left `waiting`
  bool closed = false;

  size_t unfinished() const { return waiting.size() + (running ? 1 : 0); }
  void warn(std::string_view problem) const {
    log_line("{}: the {} command {}", program, name, problem);
  }

  void work() {
    std::unique_lock lock(mutex);
    for (int error = 0;;) {
      changed.wait(lock, [&] { return closed || !waiting.empty(); });
      if (closed) return;
      Variables variables = std::move(waiting.front());
      waiting.pop_front();
      running = true;
      lock.unlock();
      pid_t child = 0;
      const int former = std::exchange(error, start_shell(child, command, variables));
      if (error != 0 && error != former)
        warn(fmt::format("cannot start, and will be tried again: {}", std::strerror(error)));
      if (const std::string problem = error == 0 ? wait_for_shell(child) : ""; !problem.empty())
        warn(problem);
      lock.lock();
      running = false;
      if (error != 0 && (runs == Runs::each || waiting.empty()))
        waiting.push_front(std::move(variables));
      changed.notify_all();
      if (error != 0) changed.wait_for(lock, kStartRetry, [&] { return closed; });
    }
  }
};

Hook::Hook(std::string name, std::string command, Runs runs, std::string program)
    : shared_(std::make_shared<Shared>()) {
  if (command.empty()) return;
  shared_->program = std::move(program);
  shared_->name = std::move(name);
  shared_->command = std::move(command);
  shared_->runs = runs;
  std::thread([shared = shared_] { shared->work(); }).detach();
}

Hook::~Hook() {
  const std::scoped_lock lock(shared_->mutex);
  if (!shared_->waiting.empty()) {
    shared_->warn(fmt::format("is too slow, and its last {} run(s) are skipped at this stop",
                              shared_->waiting.size()));
  }
  if (shared_->running) shared_->warn("is still running at this stop");
  shared_->closed = true;
  shared_->changed.notify_all();
}

void Hook::announce_stop() const {
  const std::scoped_lock lock(shared_->mutex);
  if (const size_t runs = shared_->unfinished(); runs > 0)
    shared_->warn(fmt::format("has {} run(s) to finish, which a second signal would skip", runs));
}

void Hook::drain(Instant deadline) {
  std::unique_lock lock(shared_->mutex);
  shared_->changed.wait_until(lock, deadline, [&] { return shared_->unfinished() == 0; });
}

void Hook::trigger(Variables variables) {
  if (shared_->command.empty()) return;
  const std::scoped_lock lock(shared_->mutex);
  if (shared_->runs == Runs::newest) shared_->waiting.clear();
  if (shared_->waiting.size() >= kMaxWaiting) {
    shared_->waiting.pop_front();
    shared_->warn("is too slow, and one run of it is skipped");
  }
  shared_->waiting.push_back(std::move(variables));
  shared_->changed.notify_all();
}

}  // namespace tessera
