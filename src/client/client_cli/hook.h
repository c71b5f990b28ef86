// A command of the user's, run by /bin/sh for each event, one run at a time and in order.
//
// Values reach it through the environment, so they are never read as shell syntax. It has no input,
// and its output goes to standard error, which keeps standard output to JSON. A slow command delays
// only its own later runs; beyond kMaxWaiting of them, the oldest are skipped with a warning.
#pragma once

#include <map>
#include <memory>
#include <string>

namespace tessera::client_cli {

class Hook {
 public:
  using Variables = std::map<std::string, std::string>;
  // More than a day of tips.
  static constexpr size_t kMaxWaiting = 4096;

  // `name` is for messages.
  Hook(std::string name, std::string command);
  // Starts no further run, and leaves a running command to end by itself.
  ~Hook();

  // Never waits.
  void trigger(Variables variables);

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace tessera::client_cli
