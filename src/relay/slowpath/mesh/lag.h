// Whether this relay has fallen behind its peers, whatever the cause.
//
// It is behind when it has lacked, for kGrace, work that peers hold, and one of these has been so
// all the while:
//   - more than half of the peers that it hears are ahead;
//   - two are, with tips that are timely by its clock or their own, and not on a branch that it
//     has found invalid;
//   - one is, and the obstacle is the relay's own: it has the blocks and cannot take them, its
//     clock is shown to be slow, or the headers prove a lead so long that either may have pruned;
//   - one is, and it is faint (trickle.h), so that its own clients may not hear of the block. The
//     time then counts from its last heartbeat without it. While its own port is strained, that
//     does not end by hearing the peer better, nor by a silence while most other peers are faint;
//   - a peer says that it finds one so (hearsay.h), however well or ill this relay hears that one;
//   - one is, with a tip that the relay cannot judge: their clocks disagree on it, or no headers
//     link it. The relay cannot tell who is wrong, so that peer is believed for as much work as
//     the tips that it has shown have themselves. A liar so pays a block's work for each block.
//     Only new blocks use that up, and not those with which the relay catches up.
// However many show tips that no headers link, they are believed only a few blocks longer. They
// then count as silent, since they may still be right. Liars could as well be silent. But they
// stay ahead if most of its peers are, and their silence would not isolate it, as in an even split.
// A peer is ahead only by a tip with real work, so a mere claim counts for nothing. Nor does a lone
// peer that is heard well and withholds a block, or a minority with one that is early by their own
// clocks. Where validators judge difficulty, a far easier tip may be real, and counts if most of
// the peers are ahead. So does a far harder one elsewhere, which anyone can copy from another
// chain.
//
// A relay that is behind goes on announcing and serving what it has. It only proves no freshness to
// a client that lacks the same work. So even peers that all lie can take no block from its clients.
#pragma once

#include <deque>

#include "slowpath/intake/quarantine.h"
#include "slowpath/mesh/mesh.h"
#include "slowpath/mesh/rejected_branches.h"

namespace tessera::slowpath {

class Lag {
 public:
  // What P1 allows a block.
  static constexpr Duration kGrace = 2s;

  Lag(const Context& context, const Inventory& inventory, const Mesh& mesh,
      const Quarantine& quarantine, const RejectedBranches& rejected)
      : context_(context),
        inventory_(inventory),
        mesh_(mesh),
        quarantine_(quarantine),
        rejected_(rejected) {}

  // `own` is what the relay announces. One that announces nothing yet gets no grace.
  void update(const ledger::Work& own, bool advertising, Instant now);

  bool behind() const { return overdue_.has_value(); }
  // What polls are told while it is behind.
  std::optional<wire::Behind> notice() const;
  // The work that would make it behind if it went on lacking it. None if there is no such work.
  ledger::Work awaited() const { return debts_.empty() ? ledger::Work{} : debts_.back().work; }
  // Since when a peer has had so much work, if that was more than the relay's own. Else kNever.
  Instant first_seen(const ledger::Work& work) const;
  // The peers that count as silent, a bit for each.
  uint64_t lapsed_mask() const { return lapsed_mask_; }
  // For a relay that is behind.
  std::string reason() const;

 private:
  struct Tip {
    ledger::Work work{};
    ledger::Height height = 0;
    ledger::Header header{};
    wire::RelayId holder = 0;
    bool cheap = false;  // Nothing here can say whether it is real work.
    Instant since{};     // when it was seen or, if its holder is faint, may have come
  };
  struct Debt {
    ledger::Work work;
    Instant due;
  };
  // How far a peer's tips that could not be judged have borne out its claim.
  struct Credit {
    ledger::Work work{};
    ledger::Work shared_work{};                           // for when other peers are ahead too
    std::set<std::pair<uint32_t, ledger::Hash>> counted;  // by their times, so none counts twice
    WallTime shown{};  // When the last came, or its time if that is earlier.
  };
  bool has_real_work(const ledger::Header& header, const ledger::Entry* parent) const;
  std::optional<Tip> proven_tip(wire::RelayId peer, const wire::Holdings& holdings) const;
  bool is_rejected(const Tip& tip) const;
  bool is_early(const ledger::Header& header, WallTime clock) const;
  bool shows_slow_clock(WallTime time) const;
  bool is_kept_out_by_own_clock(const Tip& tip, Instant now) const;
  bool is_out_of_reach(const Tip& tip) const;
  bool is_timely_for(const Peer& peer, const Tip& tip, Instant now) const;
  bool is_linked(const Tip& tip) const;
  const Credit& credit_for(const Tip& tip, const ledger::Work& own);
  bool has_lapsed(const Tip& tip, const ledger::Work& own);
  void carry_credits_over(const ledger::Work& before, const ledger::Work& own);
  bool is_faint(const Peer& peer, Instant now) const;
  bool cannot_blame(const Tip& tip, Instant now) const;
  std::optional<Tip> find_target(const ledger::Work& own, Instant now);
  bool has_credit_with_all(Tip tip, const ledger::Work& own);
  void heed_hearsay(std::optional<Tip>& target, const ledger::Work& own, Instant now);
  void note(const Tip& tip);
  std::string cause() const;

  const Context& context_;
  const Inventory& inventory_;
  const Mesh& mesh_;
  const Quarantine& quarantine_;
  const RejectedBranches& rejected_;
  ledger::Work own_{};
  Instant next_look_ = kLongAgo;
  Tip target_;
  std::map<wire::RelayId, Credit> credits_;
  std::deque<Debt> debts_;  // rising in work and in time
  std::map<ledger::Work, Instant> sightings_;
  uint64_t lapsed_mask_ = 0;
  std::optional<ledger::Work> overdue_;  // the most that it has lacked for kGrace
};

}  // namespace tessera::slowpath
