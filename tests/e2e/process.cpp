#include "e2e/process.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <thread>

#include "support/paths.h"

namespace tessera::e2e {

bool eventually(const std::function<bool()>& condition) {
  for (const Instant end = monotonic_now() + kPatience; monotonic_now() < end;) {
    if (condition()) return true;
    std::this_thread::sleep_for(20ms);
  }
  return false;
}

std::ostream& operator<<(std::ostream& out, const Finished& finished) {
  static constexpr size_t kShown = 3000;
  const auto end_of = [](const std::string& text) {
    return text.substr(text.size() - std::min(text.size(), kShown));
  };
  return out << "exit " << finished.code << "\n" << end_of(finished.out) << end_of(finished.err);
}

Process::Process(Command command) : command_(std::move(command)) {
  const std::string program = TESSERA_BIN_DIR "/" + command_.front();
  std::vector<char*> argv;
  for (std::string& word : command_) argv.push_back(word.data());
  argv.push_back(nullptr);
  const Descriptor out(
      checked(open(files_.write("out", "").c_str(), O_WRONLY | O_APPEND | O_CLOEXEC), "open"));
  const Descriptor err(
      checked(open(files_.write("err", "").c_str(), O_WRONLY | O_APPEND | O_CLOEXEC), "open"));
  prctl(PR_SET_CHILD_SUBREAPER, 1);  // So that kill_group() can wait for its children.
  pid_ = checked(fork(), "fork");
  setpgid(pid_, pid_);  // In both processes, so that neither depends on which runs first.
  if (pid_ != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(out.get(), STDOUT_FILENO);
  dup2(err.get(), STDERR_FILENO);
  execv(program.c_str(), argv.data());
  _exit(127);
}

Process::~Process() {
  kill_group();
  const Finished finished = wait();
  // A relay restarts a child that a sanitizer ended, so only the log shows it.
  EXPECT_THAT(
      finished.err,
      testing::Not(testing::ContainsRegex("Sanitizer|runtime error:|Assertion|terminate called")));
  if (testing::Test::HasFailure()) {
    std::cerr << fmt::format("--- {:.200}: ", fmt::format("{}", fmt::join(command_, " ")))
              << finished;
  }
}

void Process::signal(int number) const { kill(pid_, number); }
void Process::signal_group(int number) const { kill(-pid_, number); }

void Process::kill_group() {
  if (!running()) return;
  signal_group(SIGKILL);
  wait();
  while (waitpid(-pid_, nullptr, 0) > 0) {
  }
}

bool Process::running() {
  int status = 0;
  if (!code_ && waitpid(pid_, &status, WNOHANG) == pid_) {
    code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }
  return !code_;
}

Finished Process::wait() {
  EXPECT_TRUE(eventually([&] { return !running(); })) << command_.front() << " did not end";
  return {code_.value_or(-1), out(), err()};
}

Finished Process::stop(int signal_number) {
  if (running()) signal(signal_number);
  return wait();
}

std::vector<Json> Process::events(std::string_view event) const {
  std::vector<Json> found;
  std::istringstream lines(out());
  // A last line without its end is still being written.
  for (std::string line; std::getline(lines, line) && !lines.eof();) {
    Json object = Json::parse(line);
    if (object.at("event") == event) found.push_back(std::move(object));
  }
  return found;
}

}  // namespace tessera::e2e
