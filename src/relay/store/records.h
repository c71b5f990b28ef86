// Every stored file is a sequence of records, each behind a frame with its format version, its
// chain and two CRC-64s. The frame's own layout never changes, so any version can tell newer data,
// which it must leave alone, from damaged data, which it may replace.
#pragma once

#include "ledger/params.h"
#include "store/disk.h"

namespace tessera::store {

// Version 2 has the layouts of version 1. But not every reader of version 1 knows `run_commit`, and
// an index of version 1 may leave out sound blocks.
inline constexpr uint16_t kFormatVersion = 2;
inline constexpr uint16_t kOldestFormatVersion = 1;

// Of a record that is read whole. It has room for the headers of 13 million blocks.
inline constexpr uint64_t kMostRecordBytes = 1 << 30;

enum class RecordKind : uint16_t {
  mark,
  status,
  body,
  undo,
  commit,
  index,
  coins,
  snapshot,
  headers,
  anchor,
  run_commit,  // A commit that does not end its group.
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

// Safe to use from several threads, on different files or for reading. What looks damaged is read a
// second time, from the device.
class Records {
 public:
  // Blocks that an external validator passed have no coin set behind them, so such data counts
  // as another chain's.
  Records(Disk& disk, const ledger::ChainParams& params, bool external_validator);

  // Nothing if the frame is damaged or its record is cut off. Throws InputError for a sound frame
  // of another version or chain.
  std::optional<Frame> read_frame(const std::string& name, uint64_t offset) const;
  // Whether it is sound, of this chain and of a known version.
  bool is_ours(const Frame& frame) const;
  // The payload, if a sound record of this kind is there.
  std::optional<Bytes> read(const std::string& name, uint64_t offset, RecordKind kind) const;

  // Returns the offset after the record. Does not sync.
  uint64_t write(const std::string& name, uint64_t offset, RecordView record) const;
  // Replaces a whole file, atomically and durably.
  void replace(const std::string& name, std::initializer_list<RecordView> records) const;

  void write_frame(const std::string& name, uint64_t offset, Frame frame) const;

  Disk& disk() const { return *disk_; }

 private:
  std::optional<Frame> read_frame_once(const std::string& name, uint64_t offset) const;

  Disk* disk_;
  uint64_t chain_;
};

// A file that is to replace another, atomically and durably. It is removed unless it is kept.
class Draft {
 public:
  static constexpr std::string_view kSuffix = ".new";

  // Removes the drafts that a crash has left of files whose names start so.
  static void remove_left(Disk& disk, std::span<const std::string_view> prefixes);

  Draft(const Records& records, const std::string& name);
  Draft(const Draft&) = delete;
  ~Draft();

  uint64_t write(uint64_t offset, RecordView record) const;
  void keep_as(const std::string& name);

 private:
  friend class LongRecord;
  const Records& records_;
  std::string name_;
  bool kept_ = false;
};

// A record that is too long for memory, and so is written in pieces.
class LongRecord {
 public:
  LongRecord(const Draft& draft, uint64_t offset, RecordKind kind)
      : draft_(draft), offset_(offset), frame_{.kind = kind} {}

  void append(ByteView bytes);
  // Returns the offset after the record.
  uint64_t finish();

 private:
  const Draft& draft_;
  uint64_t offset_;
  Frame frame_;
};

class LongRecordReader {
 public:
  LongRecordReader(const Records& records, std::string name, uint64_t offset, RecordKind kind);

  // The next bytes, not checked yet. Fewer than asked at the end.
  Bytes read(size_t size);
  // Whether all were read, and they were the record's.
  bool sound() const;

 private:
  const Disk& disk_;
  std::string name_;
  uint64_t payload_offset_;
  std::optional<Frame> frame_;
  uint64_t done_ = 0;
  uint64_t checksum_ = 0;
};

}  // namespace tessera::store
