// A record that the restart rule keeps outside the block log: the floor's copy beside the key, or
// what the peers have announced. Each is one witness among several, so a relay that cannot write
// it says so and goes on.
#pragma once

#include "daemon/opening.h"
#include "store/slot_file.h"

namespace tessera::daemon {

class KeptRecord {
 public:
  // `what` is for the log. It waits and throws as `opening` does, and throws InputError for a file
  // of another chain or version.
  KeptRecord(const std::filesystem::path& file, const ledger::ChainParams& params, std::string what,
             Opening& opening);

  // As it was at the start.
  const Bytes& found() const { return found_; }
  // One thread at a time. Durable on return, unless the log says otherwise.
  void write(ByteView record);

 private:
  void warn(const std::exception& error);

  std::string what_;
  std::unique_ptr<store::Disk> disk_;
  std::optional<store::SlotFile> file_;
  Bytes found_;
  bool failing_ = false;
};

}  // namespace tessera::daemon
