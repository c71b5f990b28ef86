// The append-only log of blocks and of the caller's state record, in numbered segments.
//
//   blocks-N.log    mark, mark, status, then any number of:  status  |  body [undo] commit
//                   or a run of blocks:  body undo run_commit ... body undo commit
//   blocks-N.index  the commits of a segment that is no longer written to
//
// A `status` or `commit` ends a group of records, and each group is synced before the next starts.
// After that sync, the group's end is written to one of the two marks, in turn. So a bad record
// before the mark is damage, and one after it is a write that a crash interrupted. A mark becomes
// durable with the next group or when the system flushes it, so damage to the very last group
// together with a power cut just after it looks like a disk that was rolled back by one group.
//
// Opening changes no content. The first write after damage starts a segment whose status says
// `damaged`, and only then writes the indexes that hide the damaged records from later openings.
#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "store/chain.h"
#include "store/records.h"
#include "store/workers.h"

namespace tessera::store {

struct Location {
  uint32_t segment = 0;
  uint32_t body = 0;
  uint32_t undo = 0;  // 0: there is none.

  friend auto operator<=>(const Location&, const Location&) = default;
};

struct Commit {
  ledger::Header header;
  ledger::Hash hash;
  Location location;
  Bytes note;
};

// read_body, read_undo and mend_indexes are safe from any thread. Members that write throw
// DiskError, and the log is then as it was before the group began.
class BlockLog {
 public:
  BlockLog(const Records& records, uint64_t segment_bytes);

  // Every sound commit, oldest first. It ends the opening: call it once, before any write.
  void read_commits(Workers& readers, const std::function<void(Commit&)>& visit);
  // About how many there are.
  size_t estimate_commits() const;
  std::optional<Bytes> read_body(Location location) const;
  std::optional<Bytes> read_undo(Location location) const;
  // Writes damaged indexes again where their segment is sound. Returns how many.
  size_t mend_indexes(const Pace& pace) const;

  // Writing a block takes two steps, so that the device can work while the block is validated.
  void begin_block(ByteView body);
  Commit commit_block(const ledger::Block& block, ByteView note, std::optional<ByteView> undo,
                      std::optional<ByteView> state);
  // Writes several blocks as one group.
  struct Validated {
    const ledger::Block* block = nullptr;
    ByteView note;
    Bytes undo;
  };
  std::vector<Commit> commit_run(std::span<const Validated> run);
  // Takes back an unfinished group. If that fails, the next write tries again first.
  void abandon();

  const StoredState& state() const { return state_; }
  void write_state(ByteView state);
  // For damage that the caller found elsewhere.
  void report_damage();
  // Makes any damage found durable as the status `damaged`.
  void prepare_to_write();

  // Gives up the segments before this one. Returns the files that the caller may now remove.
  std::vector<std::string> release_before(uint32_t segment);

 private:
  struct Scan {
    Bytes commits;
    uint64_t end = 0;
    uint64_t entries = 0;
    bool damaged = false;
    Bytes status;  // The last one.
    unsigned next_mark = 0;
  };
  struct Listing {
    std::vector<Commit> commits;
    std::optional<Scan> scan;  // If the index is not sound.
  };

  std::optional<Bytes> read_index(uint32_t segment) const;
  void write_index(uint32_t segment, ByteView commits) const;
  Listing list(uint32_t segment) const;
  Scan scan(uint32_t segment) const;
  void read_status(ByteView payload);
  void start_segment();
  void drop_tail();
  void add_record(RecordView record);
  void finish_group(RecordView last);

  const Records& records_;
  uint64_t segment_bytes_;
  std::atomic<uint32_t> first_ = 0;
  std::atomic<uint32_t> first_unindexed_ = 0;
  uint32_t active_ = 0;  // 0: there is no segment yet.
  // The commits of the active segment, and of older ones whose index is still to be written.
  std::map<uint32_t, Bytes> unindexed_;
  StoredState state_;
  bool needs_new_segment_ = true;
  uint64_t end_ = 0;       // Of the last finished group.
  uint64_t position_ = 0;  // Of the next record.
  bool has_tail_ = false;  // The file may hold something after end_.
  uint64_t entries_ = 0;   // Blocks and statuses.
  unsigned next_mark_ = 0;
};

}  // namespace tessera::store
