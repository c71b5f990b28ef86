// A record that the restart rule keeps outside the block log: the floor's copy beside the key, or
// what the peers have announced.
#pragma once

#include <sys/types.h>

#include <set>

#include "daemon/opening.h"
#include "slowpath/slow_path.h"
#include "store/slot_file.h"

namespace tessera::daemon {

// Turns a write's exception into its result, and logs the first of a run of failures.
struct WriteLog {
  slowpath::Written attempt(const std::function<void()>& write);

  std::string what;
  bool failing = false;
};

class KeptRecord {
 public:
  // `what` is for the log.
  KeptRecord(std::filesystem::path file, const ledger::ChainParams& params, std::string what,
             size_t most_bytes = store::SlotFile::kMostBytes)
      : path_(std::move(file)), params_(params), log_{std::move(what)}, most_bytes_(most_bytes) {}

  // Before any other call. It waits and throws as `opening` does, and throws InputError for a file
  // of another chain or version. The waits for bad sectors overlap.
  static void read_all(std::initializer_list<KeptRecord*> records, Opening& opening);

  // As it was at the start.
  const Bytes& found() const { return found_; }
  // After a failure, a write then throws rather than replace a record that has been put there.
  void guard_unseen_content() { seen_ = {Bytes(), found_}; }
  bool is_failing() const { return log_.failing; }
  // One thread at a time may call these two. They throw if another folder has taken the old one's
  // path, as when a disk is mounted late: nothing there is replaced before the next start has read
  // it.
  void check_folder() const;
  // The file keeps its name if `folder` is a new one.
  slowpath::Written write(const std::filesystem::path& folder, ByteView record);

 private:
  void open();
  bool has_unseen_content();

  std::filesystem::path path_;
  ledger::ChainParams params_;
  WriteLog log_;
  size_t most_bytes_;
  std::unique_ptr<store::Disk> disk_;
  std::optional<store::SlotFile> file_;
  Bytes found_;
  std::set<Bytes> seen_;  // All that the file may hold, if it is guarded.
  std::optional<std::pair<dev_t, ino_t>> folder_id_;
};

}  // namespace tessera::daemon
