// The append-only log of blocks and of the caller's state record, in numbered segments.
//
//   blocks-N.log    see log_file.h
//   blocks-N.index  the commits of a segment that is no longer written to
//
// Nothing is written behind known damage. A segment that a read finds damaged, or that has become
// shorter, is ended by the next write, and its index comes from memory and so lists every block.
// So is one that has refused a write: its last page may lie on a bad sector.
//
// Opening changes no content. If it finds damage, the first write starts a segment whose status
// says `damaged`, and only then writes the indexes that hide the damaged records from later
// openings.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "base/workers.h"
#include "store/chain.h"
#include "store/log_file.h"

namespace tessera::store {

// The const members, but for state() and blocks_in(), are safe from any thread once it is open.
// Members that write throw DiskError, and the log is then as it was before the group began.
class BlockLog {
 public:
  BlockLog(const Records& records, uint64_t segment_bytes);

  // Every sound commit, oldest first. It ends the opening: call it once, before any write.
  void read_commits(Workers& readers, const std::function<void(Commit&)>& visit);
  // About how many there are.
  size_t estimate_commits() const;
  std::optional<Bytes> read_body(Location location) const;
  std::optional<Bytes> read_undo(Location location) const;
  bool has_commit(Location location) const;
  // Whether the newest segment is sound in all that is no block's body or undo record.
  bool check_newest() const;
  // Whether the newest segment is known to be damaged. prepare_to_write() then ends it.
  bool is_broken() const { return broken_ != 0 && broken_ == newest_.load().segment; }
  // Writes damaged indexes again, from their segments and from what `known` has of those. Returns
  // how many.
  using Known = std::function<std::vector<Commit>(uint32_t segment)>;
  size_t mend_indexes(const Known& known, const Pace& pace) const;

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
  // The blocks of segments that a write has found cut short, each once.
  std::vector<Commit> take_suspects() { return std::exchange(suspects_, {}); }

  std::set<ledger::Hash> blocks_in(uint32_t segment) const;
  // Makes a little room, for segments that are about to be given up. An opening can do without.
  void remove_indexes_before(uint32_t segment);
  // Gives up the segments before this one. Returns the files that the caller may now remove.
  std::vector<std::string> release_before(uint32_t segment);

 private:
  struct Listing {
    std::vector<Commit> commits;
    bool indexed = false;  // The index is sound and has them all.
    bool damaged = false;  // Some may be missing.
  };
  struct Index {
    std::vector<Commit> commits;
    bool outdated = false;
  };
  struct alignas(8) Extent {
    uint32_t segment = 0;
    uint32_t end = 0;
  };

  LogFile file(uint32_t segment) const;
  std::optional<Index> read_index(uint32_t segment) const;
  void write_index(uint32_t segment, std::span<const Commit> commits) const;
  Listing list(uint32_t segment) const;
  bool note_soundness(uint32_t segment, bool sound) const;
  void set_end(uint64_t end);
  void read_status(ByteView payload);
  void prepare_to_append();
  bool is_due_to_end() const;
  void start_segment();
  void change(const std::function<void()>& action);
  void drop_tail();
  void add_record(RecordView record);
  void finish_group(RecordView last);

  const Records& records_;
  uint64_t segment_bytes_;
  std::atomic<uint32_t> first_ = 0;
  std::atomic<uint32_t> first_unindexed_ = 0;
  uint32_t active_ = 0;  // 0: there is no segment yet.
  // The commits of the active segment, and of older ones whose index is still to be written.
  std::map<uint32_t, std::vector<Commit>> unindexed_;
  std::atomic<Extent> newest_;                // active_ and end_, for other threads.
  mutable std::atomic<uint32_t> broken_ = 0;  // The last segment found damaged while it was active.
  std::vector<Commit> suspects_;
  StoredState state_;
  bool needs_new_segment_ = true;
  bool refuses_writes_ = false;
  uint64_t end_ = 0;       // Of the last finished group.
  uint64_t marked_ = 0;    // As of the opening.
  uint64_t position_ = 0;  // Of the next record.
  bool has_tail_ = false;  // The file may hold something after end_.
  uint64_t entries_ = 0;   // Blocks and statuses.
  unsigned next_mark_ = 0;
};

}  // namespace tessera::store
