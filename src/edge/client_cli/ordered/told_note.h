// How many lines a stream has written, so that the next run need not repeat them.
//
// A line in a file outlasts a kill, but not a power cut, and the note may reach the disk first. So
// a count of lines that are not synced holds only until the host boots again, and while their file
// has not shrunk. The note itself is never synced: without it, lines are only repeated.
#pragma once

#include "base/files.h"
#include "runner/worker.h"

namespace tessera::client_cli {

class ToldNote {
 public:
  // The lines go to the descriptor `output`.
  ToldNote(std::filesystem::path path, int output);

  struct Count {
    uint64_t printed = 0;
    bool holds = true;  // The reader has them, or will.
  };
  Count read() const;
  // Before the first write().
  void open();
  // `is_final`: no fault can take these lines from the reader. It does not wait for a stalled disk.
  void write(uint64_t printed, bool is_final);

 private:
  const std::filesystem::path path_;
  const int output_;
  const uint64_t boot_;
  Descriptor file_;
  runner::Worker writer_{[] {}};
};

}  // namespace tessera::client_cli
