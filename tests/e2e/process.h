// Runs the project's programs as a user would, with their output kept in files.
#pragma once

#include <csignal>
#include <functional>
#include <nlohmann/json.hpp>

#include "base/time.h"
#include "support/scratch.h"

namespace tessera::e2e {

using Json = nlohmann::json;
// A program's name in build/bin, then its arguments.
using Command = std::vector<std::string>;

// Only so that a broken test ends. Deadlines are the lab's business, on a machine that is not busy.
inline constexpr Duration kPatience = 120s;

bool eventually(const std::function<bool()>& condition);

struct Finished {
  int code = -1;  // 128 + N for signal N
  std::string out;
  std::string err;
};
std::ostream& operator<<(std::ostream& out, const Finished& finished);

// A process in a group of its own. The group is killed with this object, and the process with the
// test program.
class Process {
 public:
  explicit Process(Command command);
  ~Process();

  void signal(int number) const;
  void signal_group(int number) const;
  // Returns once every process of the group is gone, and so has let go of its ports and locks.
  void kill_group();
  bool running();
  Finished wait();
  Finished stop(int signal_number = SIGTERM);

  std::string out() const { return read_text(files_ / "out"); }
  std::string err() const { return read_text(files_ / "err"); }
  // The JSON lines that it has printed with this "event".
  std::vector<Json> events(std::string_view event) const;

 private:
  Command command_;
  Scratch files_;
  pid_t pid_ = -1;
  std::optional<int> code_;
};

inline Finished run(Command command) { return Process(std::move(command)).wait(); }

// Matches a Finished with this exit code, which printed the text on either stream.
MATCHER_P2(Exits, code, text, "") {
  return arg.code == code && (arg.out + arg.err).find(text) != std::string::npos;
}
inline auto Succeeds() { return Exits(0, ""); }

}  // namespace tessera::e2e
