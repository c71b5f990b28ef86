// The validated blocks that one relay holds, on all branches, and durably.
//
// - A block is held only after full validation against its own parent's state, and after fsync.
// - A crash at any moment loses no held block and adds no invalid one.
// - Checksums cover everything stored. Opening reads the newest blocks in full and only the index
//   of older ones, whose bytes are checked whenever they are read.
// - Only damage that two reads show makes it give anything up. A disk error costs a retry.
//
// Calls block. One thread at a time may call the members that are not marked "any thread".
#pragma once

#include <functional>
#include <stop_token>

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
  // many at most, or as many bytes as the coins take; no branch can start below the oldest.
  ledger::Height retain_blocks = 0;
  // Several simulated relays may share one, so that each signature is checked once.
  std::shared_ptr<SignatureCache> signature_cache;
  // The newest segment is read in full on opening: about 0.1 s.
  uint64_t segment_bytes = 256 << 20;
  // Changes to the coins are written to the database once they take this much memory: about 25
  // typical blocks, which opening reads again. The other limits on coins in memory are multiples.
  uint64_t batch_bytes = 32 << 20;
  // A damaged database is built again from an image that is at most this old: a week.
  ledger::Height checkpoint_blocks = 20'000;
  // An image of up to this size is written for each pruning, however little that frees.
  uint64_t cheap_image_bytes = 128 << 20;
  // Told, on any thread, of each step that can take long, such as "reading the block log".
  std::function<void(std::string_view step)> on_step = [](std::string_view) {};
  // Told, on any thread, why the coin database that was in use is being built again.
  std::function<void(std::string_view why)> on_rebuild = [](std::string_view) {};
};

enum class Opened : uint8_t { empty, intact, damaged };

struct HeldBlock {
  ledger::Header header;
  Bytes note;
};

struct NewBlock {
  ledger::BlockPtr block;
  Bytes note;
};

struct Headers {
  // Its root is where the chain started, or later if a file is damaged.
  std::shared_ptr<const ledger::HeaderTree> tree;
  // The root, the pruned blocks up to the base, then the held ones in order of first acceptance.
  std::vector<const ledger::Entry*> validated;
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
  // If accepted: descendants that were on the disk, and are held again by this. Parents first.
  std::vector<ledger::Header> regained;
  bool inconclusive = false;  // Unavailable because the external validator said this.
  bool body_unknown = false;  // Likewise.
  bool misfit = false;  // Unavailable because it takes a block that the roster's chain does not.
  bool interrupted = false;  // Unavailable because the caller asked for that.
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

// Told how many bytes were just read. It may sleep, or throw to end the reading.
using Pace = std::function<void(uint64_t bytes)>;

struct ScrubProgress {
  uint64_t passes = 0;  // Finished since opening.
  uint64_t blocks_checked = 0;
  uint64_t blocks_in_pass = 0;
  uint64_t bytes_read = 0;
  uint64_t faults_found = 0;
};

class Chain {
 public:
  using Options = store::Options;

  // Throws InputError, and leaves the data alone, if it has an unknown version or belongs to
  // another chain. Throws DiskError if the disk fails; a later try has lost nothing by that.
  // `disk` must outlive the Chain.
  Chain(Disk& disk, const ledger::ChainParams& params, Options options = {});
  ~Chain();

  // Damaged blocks are not held, nor their descendants until they come back. `damaged` is reported
  // by every opening until a state record has been written after it, so a crash cannot hide it.
  Opened opened() const;
  // Any thread. Where the held blocks start: the genesis, a snapshot, or the oldest retained
  // block's parent.
  ledger::Anchor base() const;
  // The headers as they are now, shared and not copied. Each call slows later ones a little.
  Headers headers() const;
  // The last `most` of them: parents first, in order of first acceptance; without the base.
  std::vector<HeldBlock> held(size_t most = SIZE_MAX) const;
  // Any thread.
  bool holds(const ledger::Hash& hash) const;
  // Any thread. What was stored with the block, if it is held or damaged.
  std::optional<Bytes> note(const ledger::Hash& hash) const;
  // Any thread. The block so far below the first of those with most work, or else the base.
  ledger::Anchor below_best(ledger::Height depth) const;

  // Validates the block and makes it durable, with one fsync. `note` is stored with it. `state`,
  // if given, replaces the state record in the same fsync, if and only if the block is accepted.
  // A block that is held already is accepted again and keeps its note. One whose parent is not
  // held is `unavailable`. No clock is consulted.
  //
  // After `inconclusive`, offer the block's descendants too, parents first, and then the block
  // again: the external validator sees them, which may make it validate their branch.
  //
  // With `interrupt` it gives way: prechecks go on meanwhile, and it returns within the time of
  // one block's reading when asked to. Accepting the same block next goes on from there.
  //
  // `vouched`: relays have validated these very bytes. That settles a verdict of `body_unknown`,
  // and no other.
  //
  // `on_valid` is called when a new block has passed validation, before it is durable. Give it only
  // for a block that is likely to pass: that is written while an external validator judges it.
  Outcome accept(const ledger::BlockPtr& block, ByteView note = {},
                 std::optional<ByteView> state = std::nullopt,
                 const std::stop_token& interrupt = {}, bool vouched = false,
                 const std::function<void()>& on_valid = nullptr);

  // Looks up the coins of a block that accept() is about to be given, which then goes on from
  // there. It leaves any trouble to that.
  void look_ahead(const ledger::Block& block);

  // For catching up: validates new blocks that each build on the one before, and makes them durable
  // with one fsync. It stops short of the first that it cannot take, for which accept() gives the
  // reason. With an external validator it takes none.
  std::vector<ValidBlock> accept_run(std::span<const NewBlock> run);

  // Any thread. Nothing if the block is not held or cannot be read now. Nor if it is damaged: it
  // then counts as not held, and is listed by damaged(), until it is accepted again.
  std::optional<ValidBlock> load(const ledger::Hash& hash) const;
  // Any thread. Blocks found damaged since opening, by load() or by an accept() that needed them.
  std::vector<ledger::Hash> damaged() const;

  // Any thread. Checks signatures ahead of the block, in bounded memory, and pauses while
  // accept() runs. Inputs come from the coin set, and then stay in memory, or from transactions
  // prechecked before.
  // `fees`, if given, gets the fee of each valid one at its index.
  std::vector<Precheck> precheck(std::span<const ledger::TxPtr> transactions,
                                 std::span<ledger::Amount> fees = {});
  // Any thread. The same for whatever transactions can be found in pieces of a block that is about
  // to be accepted. It stops when accept() next checks signatures itself.
  void check_early(ByteView pieces);

  // Any thread. Pruning waits, rather than move the base above this height.
  void limit_base(ledger::Height highest);
  // Any thread. The same, but only while blocks fit the disk.
  void spare_above(ledger::Height height);
  // Any thread. As in the options.
  ledger::Height retained_blocks() const;
  // Takes the next step of pruning, as each accepted block does.
  void prune();

  // One small record of the caller's.
  StoredState read_state() const;
  // Durable on return. Throws DiskError and then keeps the old record.
  void write_state(ByteView state);

  // Any thread. Writes the snapshot at a held block, replacing the last one written. Throws
  // InputError if the block is not held or there is no coin set, and DiskError.
  Snapshot write_snapshot(const ledger::Hash& block);
  // Any thread. The snapshot that can be read: the last written, or else the one started from.
  // This and the next throw DiskError.
  std::optional<Snapshot> snapshot() const;
  // Any thread. Part of that snapshot; shorter than asked at its end.
  Bytes read_snapshot(uint64_t offset, size_t size) const;
  // Any thread. Stores the next bytes of a peer's snapshot; offset 0 starts afresh. Throws
  // DiskError.
  void receive_snapshot(uint64_t offset, ByteView bytes);
  // Any thread.
  void discard_received_snapshot();
  // Makes the received snapshot the base. Blocks held until now no longer are, but stay in the log.
  // Returns false, and changes nothing, if the bytes do not have this digest, or their block has no
  // more work than the best one held. Throws DiskError, and then holds what it held.
  bool start_from_snapshot(const ledger::Hash& digest);

  // Any thread. Reads everything stored once, and mends what it can (see scrubber.h). Damaged
  // blocks are listed by damaged(). Throws DiskError.
  void scrub(const Pace& pace);
  // Any thread.
  ScrubProgress scrub_progress() const;

  // Any thread. Calls that take long fail soon, now and from now on, so that threads can be joined.
  void begin_closing();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tessera::store
