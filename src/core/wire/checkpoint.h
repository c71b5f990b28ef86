// Checkpoints: where a client may begin a chain that it has not read.
//
// A checkpoint is a block's anchor: its header, height, work and recent times. All of that follows
// from the block's hash, so it is a fact on any branch and at any time, and says nothing of which
// branch wins. A *certificate* is a checkpoint with the signatures of over half of the roster's
// relays. Anyone with the roster can check it, so any one relay or neighbour may hand it on.
#pragma once

#include <map>

#include "wire/channel.h"
#include "wire/statements.h"

namespace tessera::wire {

// A relay signs only blocks of its best chain that lie kForkWindow deep, so no side block that is
// still owed to a client forks below the checkpoint. If its headers go back so far, it collects
// signatures for one that lies this deep.
inline constexpr ledger::Height kCheckpointDepth = kForkWindow + 25;
// And only at multiples of this height. A new client then reads 9 to 12 datagrams of headers.
inline constexpr ledger::Height kCheckpointInterval = 32;

// The newest height to collect for under such a tip; 0 if there is none.
constexpr ledger::Height checkpoint_height(ledger::Height tip) {
  return (tip - std::min(tip, kCheckpointDepth)) / kCheckpointInterval * kCheckpointInterval;
}

// What a relay signs.
struct Checkpoint {
  static constexpr uint8_t kKind = 0x60;
  RelayId relay = 0;
  ledger::Anchor anchor;
  TESSERA_FIELDS(relay, anchor)
};

struct Vote {
  RelayId relay = 0;
  Signature signature{};
  TESSERA_FIELDS(relay, signature)
};

// Answered by the holder's certificate.
struct AskCheckpoint {
  static constexpr Type kType = Type::ask_checkpoint;
  bool with_headers = false;  // The answer to a GetChain from just above it follows.
  TESSERA_FIELDS(with_headers)
};

// Between relays. Answered by the peer's vote for its block of that height, if it may sign that,
// and by its certificate, if that has more work than the asker's.
struct AskVote {
  static constexpr Type kType = Type::ask_vote;
  uint32_t height = 0;
  ledger::Work certified;
  TESSERA_FIELDS(height, certified)
};

// Some of a checkpoint's signatures. With none, it says that the sender has no certificate.
struct Votes {
  static constexpr Type kType = Type::votes;
  ledger::Anchor anchor;
  List<Vote, 15> votes;
  TESSERA_FIELDS(anchor, votes)
};

Vote vote_for(const ledger::Anchor& anchor, RelayId relay, const ledger::ChainParams& chain,
              const SecretKey& key);

// A checkpoint with the signatures that have been checked so far, one for each relay at most.
class Certificate {
 public:
  Certificate() = default;
  explicit Certificate(const ledger::Anchor& anchor) : anchor_(anchor) {}

  // Votes for another checkpoint start it anew. Those that the roster does not stand for are left
  // out.
  void add(const Votes& message, const Roster& roster);
  // Drops the signatures that this roster does not stand for.
  void check_again(const Roster& roster);

  // For a file. Damage loses signatures, and cannot make a false one count.
  Bytes to_bytes() const;
  static Certificate from_bytes(ByteView bytes, const Roster& roster);

  const ledger::Anchor& anchor() const { return anchor_; }
  bool signed_by(RelayId relay) const { return signatures_.contains(relay); }
  // `roster` must be the one by which the signatures were checked.
  bool complete(const Roster& roster) const {
    return 2 * signatures_.size() > roster.relays.size();
  }
  bool is_on(const ledger::Entry& tip) const;
  // Returns the number of datagrams, which is at least one.
  uint32_t send(Channel& channel) const;

 private:
  bool is_valid(const Vote& vote, const Roster& roster) const;

  ledger::Anchor anchor_;
  std::map<RelayId, Signature> signatures_;
};

// What one sender has answered. Each vote costs a signature check, so a question pays for only as
// many as a true answer can hold.
struct CheckpointAnswer {
  void on_asked() { votes_left = kMaxRelays + 1; }
  bool admit(const Votes& message) {
    if (message.votes.size() > votes_left) return false;
    votes_left -= message.votes.size();
    return true;
  }

  Certificate certificate;
  size_t votes_left = 0;
};

}  // namespace tessera::wire
