// The work of the best block that was told of before the header log had it. The file's room is
// taken beforehand, and it is overwritten in place, so it can be written on a full disk.
#pragma once

#include <filesystem>
#include <mutex>

#include "base/durable.h"
#include "ledger/header_tree.h"

namespace tessera::runner {

class WorkFloor {
 public:
  struct Mark {
    ledger::Work work;
    ledger::Hash block;
  };

  // A file that is missing, torn or of another chain holds no work.
  WorkFloor(std::filesystem::path path, const ledger::Hash& genesis);

  Mark mark() const;
  // What was given with the mark.
  Bytes note() const;
  // Unless it returns an error, at least this much is durable. Any thread may call it.
  [[nodiscard]] std::error_code raise(const ledger::Work& work, const ledger::Hash& block,
                                      ByteView note = {});
  // Takes the room, if there is any.
  void reserve() { std::ignore = raise({}, {}); }

 private:
  std::filesystem::path path_;
  Folder folder_;
  ledger::Hash genesis_;
  mutable std::mutex mutex_;
  Mark mark_;
  Bytes note_;
  bool durable_ = false;  // What was read may be in the cache alone.
};

}  // namespace tessera::runner
