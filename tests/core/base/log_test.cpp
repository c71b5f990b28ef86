#include "base/log.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/files.h"
#include "support/scratch.h"

namespace tessera {
namespace {

using testing::ExitedWithCode;

constexpr int kDone = 42;

// Gives the process a pipe as its log, and returns the end to read from.
int log_into_pipe() {
  std::array<int, 2> ends{};
  checked(pipe(ends.data()), "pipe");
  dup2(ends[1], STDERR_FILENO);
  return ends[0];
}

int log_too_much() {
  for (size_t i = 0; i < kMostWaitingLogBytes / 10; ++i) log_line("{:>40}", i);
  return kDone;
}

[[noreturn]] void exit_with(const std::function<int()>& body) { _exit(run_program("test", body)); }

TEST(LogDeathTest, AnUnreadPipeAClosedPipeAndAFullDiskCostOnlyLines) {
  EXPECT_EXIT((log_into_pipe(), exit_with(log_too_much)), ExitedWithCode(kDone), "");
  EXPECT_EXIT((close(log_into_pipe()), exit_with(log_too_much)), ExitedWithCode(kDone), "");
  EXPECT_EXIT((dup2(open("/dev/full", O_WRONLY), STDERR_FILENO), exit_with(log_too_much)),
              ExitedWithCode(kDone), "");
}

TEST(LogDeathTest, TheLogSaysHowManyLinesItLost) {
  const auto lose_two = [] {
    const int working = dup(STDERR_FILENO);
    dup2(open("/dev/full", O_WRONLY), STDERR_FILENO);
    log_line("one");
    log_line("two");
    flush_log();
    dup2(working, STDERR_FILENO);
    throw InputError("three");
    return 0;
  };
  EXPECT_EXIT(exit_with(lose_two), ExitedWithCode(kExitBadInput),
              "^\\(2 lines of the log were lost\\)\ntest: three\n$");
}

TEST(LogDeathTest, AFileBeyondTheSizeLimitIsAnErrorLikeAFullDisk) {
  const Scratch folder;
  const auto write_too_much = [&] {
    const rlimit limit{4096, 4096};
    setrlimit(RLIMIT_FSIZE, &limit);
    write_file(folder / "state", Bytes(8192));
    return 0;
  };
  EXPECT_EXIT(exit_with(write_too_much), ExitedWithCode(kExitBadInput), "state: File too large");
}

TEST(LogDeathTest, NoFileTakesThePlaceOfAClosedDescriptor) {
  const auto open_a_file = [] { return open("/dev/zero", O_RDWR) > STDERR_FILENO ? kDone : 0; };
  EXPECT_EXIT((close_range(0, STDERR_FILENO, 0), exit_with(open_a_file)), ExitedWithCode(kDone),
              "");
}

}  // namespace
}  // namespace tessera
