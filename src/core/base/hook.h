// A command of the user's, run by /bin/sh for each event, one run at a time and in order.
//
// Values reach it through the environment, so they are never read as shell syntax. It has no input,
// and its output goes to standard error, which keeps standard output to JSON. A slow command delays
// only its own later runs. So does one that cannot be started, which is tried each second.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/time.h"

namespace tessera {

class Hook {
 public:
  using Variables = std::map<std::string, std::string>;
  enum class Runs : uint8_t {
    each,    // Beyond kMaxWaiting runs, the oldest are skipped with a warning.
    newest,  // Of the events that come during a run, only the last gets one.
  };
  // More than a day of tips.
  static constexpr size_t kMaxWaiting = 4096;

  // `name` and `program` are for messages. An empty command is never run.
  Hook(std::string name, std::string command, Runs runs, std::string program = "tessera-client");
  // Says how many runs are unfinished, and starts no more. A running command is left to itself.
  ~Hook();

  // Never waits.
  void trigger(Variables variables);
  // Says how many runs a stop waits for, if any, since the wait may be cut short.
  void announce_stop() const;
  // Returns once every run has ended, or at `deadline`. In a container or a unit, a command that
  // outlives the program is killed.
  void drain(Instant deadline);

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace tessera
