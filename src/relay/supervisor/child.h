// A program that the supervisor keeps running.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/time.h"

namespace tessera::supervisor {

class Child {
 public:
  // `name` is a program beside this one. Throws InputError if it is not there. `restarts` counts
  // only those that nobody intended.
  Child(const std::string& name, std::vector<std::string> arguments,
        std::atomic<uint64_t>& restarts);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  // Ends it: SIGTERM, and SIGKILL if that takes too long.
  ~Child();

  // Notices its death, and starts it when that is due. False once it has refused its input, which
  // another start would not cure.
  bool tend(Instant now);
  void signal(int number) const;
  // Ends it, to be started again at once.
  void restart();

 private:
  void start(Instant now);
  std::optional<int> reap();
  void back_off(std::string_view what, Instant now);

  std::string name_;
  std::vector<std::string> command_;
  std::atomic<uint64_t>& restarts_;
  pid_t pid_ = 0;
  Instant started_ = kLongAgo;
  Instant start_at_ = kLongAgo;
  Duration backoff_{};
  bool told_to_end_ = false;
};

}  // namespace tessera::supervisor
