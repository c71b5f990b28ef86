// The validated blocks that one relay holds, on all branches, and durably.
//
// - A block is held only after full validation against its own parent's state, and after fsync.
// - A crash at any moment loses no held block and adds no invalid one.
// - Checksums cover everything stored. Opening reads the newest blocks in full and only the index
//   of older ones, whose bytes are checked whenever they are read.
//
// Calls block. One thread at a time may call the members that are not marked "any thread".
#pragma once

#include <functional>

#include "ledger/block.h"
#include "ledger/header_tree.h"
#include "store/disk.h"
#include "store/validator.h"

namespace tessera::store {

class SignatureCache;

// For threads that check signatures early. They must not take a core from receiving or serving.
inline constexpr int kBackgroundNiceness = 10;

// Proof that a block passed validation: only a Chain can make one.
class ValidBlock {
 public:
  const ledger::BlockPtr& block() const { return block_; }
  const ledger::Block* operator->() const { return block_.get(); }
  ledger::Height height() const { return height_; }
  const ledger::Work& work() const { return work_; }  // Cumulative.

 private:
  friend class Chain;
  ValidBlock(ledger::BlockPtr block, const ledger::Entry& entry)
      : block_(std::move(block)), height_(entry.height), work_(entry.work) {}

  ledger::BlockPtr block_;
  ledger::Height height_;
  ledger::Work work_;
};

struct Options {
  // For signatures, the caller's included. 0: no thread is ever started, and all is deterministic.
  unsigned threads = 0;
  // Replaces the built-in transaction rules and the coin set.
  std::shared_ptr<Validator> validator;
  // 0 keeps every block. Otherwise at least this many below the tip are kept, and about twice as
  // many at most; no branch can start below the oldest.
  ledger::Height retain_blocks = 0;
  // Several simulated relays may share one, so that each signature is checked once.
  std::shared_ptr<SignatureCache> signature_cache;
  // The newest segment is read in full on opening: about 0.1 s.
  uint64_t segment_bytes = 256 << 20;
  // Opening replays at most about this much, or the coin set's size if that is larger.
  uint64_t checkpoint_bytes = 64 << 20;
};

enum class Opened : uint8_t { empty, intact, damaged };

struct HeldBlock {
  ledger::Header header;
  Bytes note;
};

// The chain below the held blocks, without bodies.
struct OldHeaders {
  ledger::Anchor start;
  std::vector<ledger::Header> headers;  // From the start's child to the base itself.
};

struct StoredState {
  enum class Status : uint8_t { absent, intact, damaged };
  Status status = Status::absent;
  Bytes bytes;  // If damaged: the last record that could be read, which may not be the newest.
};

struct Outcome {
  enum class Kind : uint8_t {
    accepted,
    invalid,      // For good.
    wrong_body,   // Only these bytes are, by an external validator's word.
    unavailable,  // Nothing changed; try again later.
  };
  Kind kind = Kind::unavailable;
  std::optional<ValidBlock> block;  // If accepted.
  std::string reason;               // If not.
  bool inconclusive = false;        // Unavailable because the external validator said this.
};

enum class Precheck : uint8_t {
  valid,          // Its signatures are right, and accept() will not check them again.
  invalid,        // It can be in no valid block.
  unknown_input,  // Not checked.
};

// The coin set at one block, as bytes that are the same on every relay.
struct Snapshot {
  ledger::Anchor anchor;
  ledger::Hash digest;  // Covers the anchor too.
  uint64_t size = 0;
};

class Chain {
 public:
  using Options = store::Options;

  // Throws InputError, and leaves the data alone, if it has an unknown version or belongs to
  // another chain. `disk` must outlive the Chain.
  Chain(Disk& disk, const ledger::ChainParams& params, Options options = {});
  ~Chain();

  // Damaged blocks and their descendants are not held. `damaged` is reported by every opening
  // until a state record has been written after it, so a crash cannot hide it.
  Opened opened() const;
  // Where the held blocks start: the genesis, a snapshot, or the oldest retained block's parent.
  ledger::Anchor base() const;
  // Empty unless blocks were pruned. It starts where the chain did, or later if a file is damaged.
  OldHeaders old_headers() const;
  // Parents first, in order of first acceptance; without the base.
  std::vector<HeldBlock> held() const;
  // Any thread.
  bool holds(const ledger::Hash& hash) const;

  // Validates the block and makes it durable, with one fsync. `note` is stored with it. `state`,
  // if given, replaces the state record in the same fsync, if and only if the block is accepted.
  // A block that is held already is accepted again and keeps its note. One whose parent is not
  // held is `unavailable`. No clock is consulted.
  //
  // After `inconclusive`, offer the block's descendants too, parents first, and then the block
  // again: the external validator sees them, which may make it validate their branch.
  Outcome accept(const ledger::BlockPtr& block, ByteView note = {},
                 std::optional<ByteView> state = std::nullopt);

  // Any thread. Nothing if the block is not held, or if its bytes turn out to be damaged: it then
  // counts as not held, and is listed by damaged(), until it is accepted again.
  std::optional<ValidBlock> load(const ledger::Hash& hash) const;
  // Any thread. Blocks found damaged since opening, by load() or by an accept() that needed them.
  std::vector<ledger::Hash> damaged() const;

  // Any thread. Checks signatures ahead of the block, in bounded memory, and pauses while
  // accept() runs. Inputs come from the coin set or from transactions prechecked before.
  std::vector<Precheck> precheck(std::span<const ledger::TxPtr> transactions);
  // Any thread. The same for whatever transactions can be found in pieces of a block that is about
  // to be accepted. It stops when accept() next checks signatures itself.
  void check_early(ByteView pieces);

  // One small record of the caller's.
  StoredState read_state() const;
  // Durable on return. Throws DiskError and then keeps the old record.
  void write_state(ByteView state);

  // Writes the snapshot at a held block, replacing the last one written. Throws InputError if the
  // block is not held or there is no coin set, and DiskError.
  Snapshot write_snapshot(const ledger::Hash& block);
  // Any thread. The snapshot that can be read: the last written, or else the one started from.
  std::optional<Snapshot> snapshot() const;
  // Any thread. Part of that snapshot; shorter than asked at its end.
  Bytes read_snapshot(uint64_t offset, size_t size) const;
  // Makes the snapshot the base of a chain that holds no blocks. Returns false, and changes
  // nothing, if the bytes do not have this digest. Throws DiskError.
  bool start_from_snapshot(ByteView bytes, const ledger::Hash& digest);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tessera::store
