// Lines for standard output, written by a thread of their own. A reader that stalls holds up
// nothing until kMostWaitingBytes wait for it. No line is skipped.
#pragma once

#include <unistd.h>

#include <functional>
#include <memory>
#include <string>

#include "base/time.h"

namespace tessera::client_cli {

// What is written there needs no running reader.
bool is_file(int descriptor);
// Makes what has been written there outlast a power cut, if it is a file. Throws std::system_error.
void sync_if_file(int descriptor);
// A power cut may leave half a line, or zeros, at the end of a file that is appended to. This takes
// them off, or ends the line if it is another program's. A file that it cannot read stays as it is.
void mend_end_of_file(int descriptor);

class Output {
 public:
  // Four months of `tip` lines.
  static constexpr size_t kMostWaitingBytes = size_t{64} << 20;

  // `on_failure` is called from the writing thread if a write fails. Later lines are dropped.
  // So is `on_written`, after each line.
  explicit Output(std::function<void()> on_failure = {}, int descriptor = STDOUT_FILENO,
                  std::function<void(std::string_view line)> on_written = {});
  // Abandons what is not written.
  ~Output();

  // Takes one line, without its line feed. If `gives_up` comes true while there is no room, this
  // line and all later ones are never written.
  void print(std::string_view line, const std::function<bool()>& gives_up = {});
  // Whether every line is written. Waits for that, unless the present write began `patience` ago.
  bool is_written(Duration patience) const;
  // The other end is closed, so what was written may never have been read.
  bool has_lost_reader() const;
  // Whether the other end has taken all that was written. Waits for that, up to `patience`.
  bool is_taken(Duration patience) const;
  void throw_if_failed() const;

 private:
  struct Shared;
  int descriptor_;
  std::shared_ptr<Shared> shared_;
};

}  // namespace tessera::client_cli
