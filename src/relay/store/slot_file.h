// One record that is replaced often, for one sync each time.
//
// The file has two slots, which are written in turn. A power cut leaves the old record or the new.
#pragma once

#include "store/records.h"

namespace tessera::store {

// One thread at a time may use it. All calls throw DiskError.
class SlotFile {
 public:
  static constexpr size_t kMostBytes = 96 << 10;  // A datagram for each of 64 relays.

  // `disk` must outlive it.
  SlotFile(Disk& disk, const ledger::ChainParams& params, std::string name,
           size_t most_bytes = kMostBytes)
      : records_(disk, params, false), name_(std::move(name)), most_bytes_(most_bytes) {}

  // Empty if no slot is sound. Throws InputError for a file of another chain or version.
  Bytes read();
  // After read().
  void write(ByteView record);
  // Makes a new file, whatever the old one holds.
  void replace(ByteView record);

 private:
  uint64_t slot_bytes() const;

  Records records_;
  std::string name_;
  size_t most_bytes_;
  uint64_t writes_ = 0;
  bool tidied_ = false;  // Not in read(), which needs no right to write.
};

}  // namespace tessera::store
