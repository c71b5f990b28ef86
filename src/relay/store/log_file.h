// What one file of the block log holds, and how it is read without an index.
//
//   mark, mark, status, then any number of:  status  |  body [undo] commit
//                      or a run of blocks:  body undo run_commit ... body undo commit
//
// A `status` or `commit` ends a group of records, and each group is synced before the next starts.
// After that sync, the group's end is written to one of the two marks, in turn. So a bad record
// before the mark is damage, and one after it is a write that a crash interrupted. A mark becomes
// durable with the next group or when the system flushes it, so damage to the very last group
// together with a power cut just after it looks like a disk that was rolled back by one group.
//
// Damage costs only the blocks whose body or commit it hits. Behind a bad frame the log is read
// backwards from the mark, since each commit says where its block begins. Between the first damage
// and the last, records are searched for. A miner can put look-alikes into a block, so nothing
// counts there that lies inside what another frame or commit claims, and nothing inside a sound
// record makes a claim. They pass only if both that block's frame and its commit are lost, and the
// bytes between them are not.
#pragma once

#include "ledger/block.h"
#include "store/records.h"

namespace tessera::store {

inline constexpr uint64_t kMarkBytes = sizeof(Frame) + sizeof(uint64_t);
inline constexpr unsigned kMarks = 2;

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

Bytes encode(std::span<const Commit> commits);
std::vector<Commit> read_commits(ByteView encoded);

class LogFile {
 public:
  struct Scan {
    std::vector<Commit> commits;
    uint64_t end = 0;
    uint64_t marked = 0;  // Up to here a sync has succeeded.
    uint64_t entries = 0;
    bool damaged = false;
    bool outdated = false;  // It has frames of an earlier format version.
    Bytes status;           // The last one.
    unsigned next_mark = 0;
  };

  LogFile(const Records& records, std::string name) : records_(records), name_(std::move(name)) {}

  // Reads all of it.
  Scan scan() const;
  // Writes the sound records between these offsets again, as they are. Linux keeps pages that it
  // could not write as clean, and tells only one caller. So a sync alone proves nothing about them.
  void write_again(uint64_t from, uint64_t to) const;
  // Whether the record that follows this block's body and undo record is sound.
  bool has_commit(Location location) const;
  // Whether all up to `end` is sound, apart from the payloads of bodies and undo records.
  bool is_framed_up_to(uint64_t end) const;
  // Whether the file may have blocks besides these. It reads frames only at the file's ends and
  // where a block does not build on the one before.
  bool may_have_more_than(std::span<const Commit> commits) const;

 private:
  struct Placed {
    uint64_t offset = 0;
    Frame frame;
    uint64_t end() const { return offset + sizeof(Frame) + frame.size; }
  };

  std::optional<uint64_t> read_marks(Scan& scan) const;
  uint64_t walk(uint64_t from, uint64_t to, std::vector<Placed>& found) const;
  std::vector<Placed> search(uint64_t from, uint64_t to) const;
  std::optional<uint64_t> start_of(const Placed& last) const;
  uint64_t walk_back(std::span<const Placed> frames, uint64_t to, std::vector<Placed>& found) const;
  void drop_contents(std::vector<Placed>& frames) const;
  std::vector<Placed> salvage(uint64_t from, uint64_t to) const;
  std::vector<Placed> find_records(std::optional<uint64_t> marked) const;

  const Records& records_;
  std::string name_;
};

}  // namespace tessera::store
