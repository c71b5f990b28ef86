// `mined` in the state directory: the hashes of the pool's newest blocks.
//
// A hash is written in place as soon as it is given, on a thread that never syncs. So it outlasts a
// kill a moment later, also on a full or slow disk. A second thread makes it durable.
//
// After a format tag, the file is a ring of hashes, in which a zero follows the newest. A torn or
// damaged one is no block's, so it needs no checksum, and costs none of the others.
#pragma once

#include <atomic>

#include "base/durable.h"
#include "ledger/hash.h"
#include "runner/worker.h"

namespace tessera::bridge {

class MinedFile {
 public:
  // An older one is an ancestor of these, or has lost long ago.
  static constexpr size_t kKept = 256;

  // Throws std::runtime_error if it cannot be opened. Later faults are logged, and stop nothing.
  explicit MinedFile(const std::filesystem::path& state);

  // As it was opened, the oldest first.
  const std::vector<ledger::Hash>& stored() const { return stored_; }
  void add(const ledger::Hash& block);
  // Whether all that it has would outlast a power cut.
  bool is_durable() const { return synced_ == changes_; }

 private:
  void sync(uint64_t change, size_t place, ByteView bytes);

  Folder folder_;
  DurableFile durable_;
  Descriptor file_;
  std::vector<ledger::Hash> stored_;
  size_t next_ = 0;
  std::atomic<uint64_t> changes_ = 1;
  std::atomic<uint64_t> synced_ = 0;
  bool is_lapped_ = false;  // The syncer may have written an old hash over the zero.
  runner::Worker syncer_{[] {}};
  runner::Worker writer_{[] {}};
};

}  // namespace tessera::bridge
