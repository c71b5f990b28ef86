// A program that a test runs. It dies with the test, and its output is kept in files.
#pragma once

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/time.h"
#include "config/scratch.h"

namespace tessera {

// Waits for something that must happen. The limit only ends a test that has failed.
inline bool eventually(const std::function<bool()>& condition, Duration limit = 60s) {
  for (const Instant end = monotonic_now() + limit; !condition();) {
    if (monotonic_now() > end) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

class Child {
 public:
  explicit Child(const std::vector<std::string>& command) {
    std::vector<char*> arguments(command.size() + 1);
    std::ranges::transform(command, arguments.begin(),
                           [](const std::string& word) { return const_cast<char*>(word.c_str()); });
    const auto create = [&](std::string_view name) {
      return Descriptor(open((files_ / name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    };
    const Descriptor out = create("out");
    const Descriptor err = create("err");
    pid_ = checked(fork(), "cannot fork");
    if (pid_ != 0) return;
    setpgid(0, 0);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(out.get(), STDOUT_FILENO);
    dup2(err.get(), STDERR_FILENO);
    execv(arguments[0], arguments.data());
    _exit(127);
  }
  ~Child() { end(SIGKILL); }

  // The exit code, or 128 and the signal.
  int wait() {
    if (!status_) waitpid(pid_, &status_.emplace(), 0);
    return WIFEXITED(*status_) ? WEXITSTATUS(*status_) : 128 + WTERMSIG(*status_);
  }
  // Signals its children too.
  int end(int signal) {
    if (!status_ && kill(-pid_, signal) != 0) kill(pid_, signal);
    return wait();
  }

  std::string out() const { return read_text(files_ / "out"); }
  std::string err() const { return read_text(files_ / "err"); }
  // The whole JSON lines of this kind that it has printed.
  std::vector<nlohmann::json> events(std::string_view kind) const {
    std::vector<nlohmann::json> found;
    std::istringstream lines(out());
    for (std::string line; std::getline(lines, line) && !lines.eof();) {
      if (auto event = nlohmann::json::parse(line); event.at("event") == kind)
        found.push_back(event);
    }
    return found;
  }
  // A field of the last such line, or null.
  nlohmann::json last(std::string_view kind, const std::string& field) const {
    const auto found = events(kind);
    return found.empty() ? nullptr : found.back().at(field);
  }

 private:
  Scratch files_;
  pid_t pid_ = 0;
  std::optional<int> status_;
};

}  // namespace tessera
