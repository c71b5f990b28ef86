// Opens a relay's store, which on a slow disk takes minutes, and says what that is doing.
//
// A disk error only delays it: it tries again until the process is told to end. So the store gets
// to see whether the error lasts (see store/disk.h).
#pragma once

#include <mutex>

#include "store/chain.h"

namespace tessera::daemon {

class Opening {
 public:
  explicit Opening(store::Disk& disk) : disk_(disk) {}

  // This must outlive the result. Throws InputError for a file that the relay may not use, and
  // DiskError if SIGINT or SIGTERM is pending after a try that failed.
  store::Chain open(const ledger::ChainParams& params, store::Options options);
  // Any thread. The same for a file beside the store.
  void read(std::string_view what, const std::function<void()>& action);
  // Any thread. For the log and the status page.
  std::string doing() const;

 private:
  auto until_done(const auto& action);
  // Returns whether that changed it.
  bool set(std::string& text, std::string_view to);

  store::Disk& disk_;
  mutable std::mutex mutex_;
  std::string step_ = "starting";
  std::string error_;  // of the last try
};

}  // namespace tessera::daemon
