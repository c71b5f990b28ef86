// The heights at which blocks of the best chain were given up, and when that no longer stands.
//
// A verdict is *open* to each relay that did not say "no more" itself, and to the neighbours unless
// every relay had denied the block (hearing.h). It is withdrawn when such a relay comes into
// reach, answers after it was mute, or its tip rises among those heights; and when any holder
// describes such a block. Neighbours come and go all day, so only a description counts of them.
//
// The owner is stale while it seeks them again. So a withdrawal waits until some relay is in reach
// or all have spoken, as no verdict could follow it otherwise. And each relay, and the neighbours
// together, then rest, twice as long each time: a liar that comes and goes costs ever less.
#pragma once

#include "transfer/coding/range_set.h"
#include "transfer/tracking/holder.h"

namespace tessera::transfer {

class Verdicts {
 public:
  // Stands for all neighbours.
  static constexpr HolderId kNeighbours = wire::kMaxRelays;
  // About as often as a client with gaps asks the relays anyway what they keep.
  static constexpr Duration kLongestRest = 64 * kSilenceLimit;

  explicit Verdicts(const Holders& holders) : holders_(holders) {}

  void on_given_up(Range heights, std::span<const HolderId> open_to, Instant now);
  void on_no_longer_mute(HolderId id);
  // It has described a block of the best chain that is not sought.
  void on_described(HolderId id, ledger::Height height);

  struct Outcome {
    std::optional<ledger::Height> withdrawn;  // from this height up
    Instant next = kNever;
  };
  // `spoken`: as in extents.h.
  Outcome advance(bool spoken, Instant now);
  // As of then, a withdrawal waits for nothing else.
  bool awaits_relays() const { return awaits_relays_; }

 private:
  struct Party {
    std::optional<ledger::Height> open_from;
    std::optional<ledger::Height> may_hold_from;  // It has turned up.
    Duration rest{};
    Instant rests_until = kLongAgo;
  };
  struct Seen {
    bool in_reach = false;
    ledger::Height tip = 0;
  };

  Party& party_of(HolderId id) { return parties_[std::min(id, kNeighbours)]; }
  void turn_up(HolderId id, std::optional<ledger::Height> from);
  void look(Instant now);

  const Holders& holders_;
  RangeSet given_up_;
  bool awaits_relays_ = false;
  std::map<HolderId, Party> parties_;
  std::map<HolderId, Seen> seen_;  // of the relays; kept while anything is given up
};

}  // namespace tessera::transfer
