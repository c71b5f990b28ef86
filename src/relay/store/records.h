// Every stored file is a sequence of records, each behind a frame with its format version, its
// chain and two CRC-64s. The frame's own layout never changes, so any version can tell newer data,
// which it must leave alone, from damaged data, which it may replace.
#pragma once

#include "ledger/params.h"
#include "store/disk.h"

namespace tessera::store {

inline constexpr uint16_t kFormatVersion = 1;

enum class RecordKind : uint16_t {
  mark,
  status,
  body,
  undo,
  commit,
  index,
  coins,
  snapshot,
  headers
};

struct Frame {
  std::array<char, 4> magic{'T', 'S', 'R', 'A'};
  uint16_t version = kFormatVersion;
  RecordKind kind{};
  uint64_t chain = 0;
  uint64_t size = 0;
  uint64_t payload_checksum = 0;
  uint64_t checksum = 0;  // Of the fields above.

  uint64_t own_checksum() const;
};

struct RecordView {
  RecordKind kind;
  ByteView payload;
};

// Safe to use from several threads, on different files or for reading.
class Records {
 public:
  // Blocks that an external validator passed have no coin set behind them, so such data counts
  // as another chain's.
  Records(Disk& disk, const ledger::ChainParams& params, bool external_validator);

  // Nothing if the frame is damaged or its record is cut off. Throws InputError for a sound frame
  // of another version or chain.
  std::optional<Frame> read_frame(const std::string& name, uint64_t offset) const;
  // The payload, if a sound record of this kind is there.
  std::optional<Bytes> read(const std::string& name, uint64_t offset, RecordKind kind) const;

  // Returns the offset after the record. Does not sync.
  uint64_t write(const std::string& name, uint64_t offset, RecordView record) const;
  // Replaces a whole file, atomically and durably.
  void replace(const std::string& name, std::initializer_list<RecordView> records) const;

  Disk& disk() const { return *disk_; }

 private:
  Disk* disk_;
  uint64_t chain_;
};

}  // namespace tessera::store
