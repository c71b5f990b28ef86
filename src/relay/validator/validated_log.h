// Which blocks the relay has seen its node validate. It outlives the data directory.
//
// bcoin and btcd cannot show that they have validated a block once a reorganisation has replaced
// it. So without this an emptied relay could not take such a block back from its peers.
//
// The file has a place for each of the last kHeights heights, and after those every block whose
// place a rival has taken. A block is named by a digest of all its bytes, so damage can only make
// the log forget. A failure of the disk is logged, and holds no block back.
#pragma once

#include "base/durable.h"
#include "ledger/block.h"

namespace tessera::validator {

class ValidatedLog {
 public:
  // As deep as the reorganisations that clients follow.
  static constexpr size_t kHeights = 4096;

  // With an empty path it keeps nothing.
  explicit ValidatedLog(std::filesystem::path path) : path_(std::move(path)) {}

  void add(const ledger::Block& block, ledger::Height height);
  bool has(const ledger::Block& block);

 private:
  struct Note {
    ledger::Height height = 0;
    ledger::Hash digest;
  };

  void read();
  void open();
  void put(size_t place, Note note);
  void warn(const std::exception& error);

  const std::filesystem::path path_;
  std::optional<Folder> folder_;
  std::optional<DurableFile> file_;
  std::vector<Note> notes_;  // as in the file
  size_t unsynced_ = 0;
  bool failing_ = false;
};

}  // namespace tessera::validator
