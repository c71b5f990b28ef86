// The most work that this relay may ever have announced, and whether its disk can be believed
// about that. Both are written before they matter, on the validation worker, so in order with
// the blocks. The host keeps a copy on another disk, which exposes a data directory that is lost or
// rolled back when no witness is in reach. Work is announced only once both are durable.
//
// What the relay knows only from a witness stands for as long as it holds the key that signed it.
// So a thief's announcement of false work ends with the key.
//
// A record covers a number of signatures, and no span of time. So it is good once it is written,
// however long that took.
#pragma once

#include "slowpath/mesh/candidate.h"
#include "slowpath/mesh/rewriter.h"

namespace tessera::slowpath {

class Floor {
 public:
  explicit Floor(Context& context);

  // The work that a record shows its relay to have held.
  static ledger::Work held_by(ByteView record) { return Record::read(record).own; }

  const ledger::Work& work() const { return wanted_.work; }
  // False for an empty or damaged disk, or one that a witness has contradicted.
  bool trusted() const { return wanted_.trusted != 0; }
  // Whether announcing this much work with the next seq would survive a power cut.
  bool covers(const ledger::Work& work) const;

  // Someone showed an announcement of this relay's. True if it is above the floor: the disk is then
  // distrusted until restore_trust().
  bool witness(const wire::Announcement& announcement, const wire::PublicKey& signer);
  void restore_trust() { wanted_.trusted = 1; }
  void raise(const ledger::Work& work) { wanted_.raise(work); }
  uint64_t next_seq() { return ++seq_; }

  // A record that the store may write together with a block, and what to call once it has.
  Bytes record_with(const ledger::Work& work) const;
  void on_stored(const Bytes& record, Instant now);
  // The copy's folder may have followed the keys.
  void on_reload(Instant now);
  Candidate& candidate() { return candidate_; }

  // Writes what has changed.
  Instant advance(Instant now);
  bool writing() const { return writing_; }
  // The next block waits for the copy, or a run of blocks would keep the tip ahead of it and none
  // would be announced. It waits no longer than this, since that disk may hang.
  Instant awaits_copy_until() const;
  const std::string& trouble() const;

 private:
  struct Record {
    ledger::Work work{};
    uint64_t seq = 0;
    uint64_t trusted = 0;
    ledger::Work own{};      // As much of `work` as is no witness's word.
    wire::PublicKey signer;  // Of the rest.

    static Record read(ByteView bytes);
    void raise(const ledger::Work& to) {
      work = std::max(work, to);
      own = std::max(own, to);
    }
  };

  void copy(Instant now);

  Context& context_;
  Record wanted_;
  Record stored_;
  Record copied_;
  Candidate candidate_;
  uint64_t seq_ = 0;
  bool writing_ = false;
  Rewriter copier_;
  bool copy_hangs_ = false;
  Instant retry_at_ = kLongAgo;
  std::string trouble_;
};

}  // namespace tessera::slowpath
