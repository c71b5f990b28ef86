#include "supervisor/child.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <thread>

#include "base/error.h"
#include "supervisor/child_resources.h"

namespace tessera::supervisor {
namespace {

// A child that lives this long is restarted at once. One that keeps dying sooner waits longer each
// time.
constexpr Duration kHealthyLife = 2s;
constexpr Duration kFirstBackoff = 100ms;
constexpr Duration kLongestBackoff = 2s;
constexpr Duration kTimeToEnd = 5s;
constexpr int kExitCannotRun = 127;

[[noreturn]] void become(char* const* arguments, pid_t supervisor) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // A reload that comes before the child is ready for it must wait, and not kill it.
  sigset_t blocked;
  sigemptyset(&blocked);
  sigaddset(&blocked, SIGHUP);
  sigprocmask(SIG_SETMASK, &blocked, nullptr);
  if (getppid() == supervisor) execv(arguments[0], arguments);
  _exit(kExitCannotRun);
}

}  // namespace

Child::Child(const std::string& name, std::vector<std::string> arguments,
             std::atomic<uint64_t>& restarts)
    : name_(name), command_(std::move(arguments)), restarts_(restarts) {
  const auto program = std::filesystem::read_symlink("/proc/self/exe").parent_path() / name;
  if (access(program.c_str(), X_OK) != 0) {
    throw InputError("{} is missing or cannot be run; install it beside this program",
                     program.string());
  }
  command_.insert(command_.begin(), program);
}

Child::~Child() {
  signal(SIGTERM);
  signal(SIGCONT);
  const Instant deadline = monotonic_now() + kTimeToEnd;
  while (pid_ != 0 && !reap()) {
    if (monotonic_now() > deadline) signal(SIGKILL);
    std::this_thread::sleep_for(2ms);
  }
}

void Child::signal(int number) const {
  if (pid_ != 0) kill(pid_, number);
}

void Child::restart() {
  told_to_end_ = pid_ != 0;
  signal(SIGTERM);
}

void Child::start(Instant now) {
  std::vector<char*> arguments;
  arguments.reserve(command_.size() + 1);
  for (std::string& word : command_) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  const pid_t supervisor = getpid();
  const pid_t child = fork();
  if (child == 0) become(arguments.data(), supervisor);
  started_ = now;
  if (child < 0) return back_off(fmt::format("cannot be started: {}", std::strerror(errno)), now);
  pid_ = child;
}

std::optional<int> Child::reap() {
  int status = 0;
  if (pid_ == 0 || waitpid(pid_, &status, WNOHANG) == 0) return std::nullopt;
  pid_ = 0;
  return status;
}

void Child::back_off(std::string_view what, Instant now) {
  ++restarts_;
  if (now - started_ >= kHealthyLife) backoff_ = {};
  start_at_ = now + backoff_;
  spdlog::warn("{} {}; restarting it in {} ms", name_, what, backoff_ / 1ms);
  backoff_ = std::clamp(2 * backoff_, kFirstBackoff, kLongestBackoff);
}

bool Child::tend(Instant now) {
  if (const std::optional<int> status = reap()) {
    const int code = WIFEXITED(*status) ? WEXITSTATUS(*status) : -1;
    if (code == kExitBadInput) {
      spdlog::error("{} cannot run, for the reason given above; the relay ends", name_);
      return false;
    }
    if (!std::exchange(told_to_end_, false) && code != kExitToRestart) {
      back_off(code >= 0 ? fmt::format("ended with exit code {}", code)
                         : fmt::format("ended with signal {}", WTERMSIG(*status)),
               now);
    }
  }
  if (pid_ == 0 && now >= start_at_) start(now);
  return true;
}

}  // namespace tessera::supervisor
