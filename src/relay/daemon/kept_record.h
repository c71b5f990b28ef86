// A record that the restart rule keeps outside the block log: the floor's copy beside the key, or
// what the peers have announced. Each is one witness among several, so a relay that cannot write
// it says so and goes on.
#pragma once

#include "daemon/opening.h"
#include "store/slot_file.h"

namespace tessera::daemon {

class KeptRecord {
 public:
  // `what` is for the log.
  KeptRecord(std::filesystem::path file, const ledger::ChainParams& params, std::string what,
             size_t most_bytes = store::SlotFile::kMostBytes)
      : path_(std::move(file)), params_(params), what_(std::move(what)), most_bytes_(most_bytes) {}

  // Before any other call. It waits and throws as `opening` does, and throws InputError for a file
  // of another chain or version. The waits for bad sectors overlap.
  static void read_all(std::initializer_list<KeptRecord*> records, Opening& opening);

  // As it was at the start.
  const Bytes& found() const { return found_; }
  // One thread at a time. Returns whether it is durable.
  bool write(ByteView record);

 private:
  void read();
  void warn(const std::exception& error);

  std::filesystem::path path_;
  ledger::ChainParams params_;
  std::string what_;
  size_t most_bytes_;
  std::unique_ptr<store::Disk> disk_;
  std::optional<store::SlotFile> file_;
  Bytes found_;
  bool failing_ = false;
};

}  // namespace tessera::daemon
