// Reads a record of deliveries against a header tree, and keeps it: what is lacking, the tip, and
// which gaps to tell. All that it knows of the tree is found again when that is replaced.
//
// Rules:
//   1. The tip moves only to a held block with strictly more work, so among equals the first stays.
//      It follows the blocks in chain order, unless ancestors keep it waiting. It is never the
//      loser of a race: a block that leads to no tip heard of waits until it has more work than
//      those.
//   2. The first tip that a new client hears of decides its start. A block from before that becomes
//      its tip only if some relay has announced it as one, and the start then falls. An announced
//      tip above the client's own is delivered even below the floor, where it cannot become the
//      tip. That is how a restarted bridge learns where relays that lag stand, and refills them.
//   3. A verdict that nobody has a block stands until it is withdrawn, or the best chain changes
//      below it. Only a standing one makes a gap. A gap without one is sought, and counts as
//      lacking.
//   4. While it is sought where the best chain forks below all that the record names, no block from
//      below those is fetched, and nothing settles.
#pragma once

#include "client/client.h"

namespace tessera::client {

class Progress {
 public:
  Progress(const ledger::HeaderTree& tree, const Options& options, Listener& listener);

  // It is owed, and not given up.
  bool lacks(const ledger::Entry& entry) const;
  // It is part of a gap, and a holder may have it now.
  bool seeks(const ledger::Entry& entry) const;
  // It lies below the first tip of this run, so nobody waits for it as for a new block.
  bool is_backlog(const ledger::Entry& entry) const;

  void on_tip_heard(const ledger::Entry& entry);
  void on_held(const ledger::Entry& entry, Instant now);
  void on_unavailable(const ledger::Entry& entry);
  void on_no_older_headers();
  // The headers of the replaced branch have come, or nobody has them.
  void end_search_for_fork();
  void withdraw_verdicts(wire::Range heights);
  // For one who fetches nothing, and takes the verdicts of others in place of its own.
  void set_verdicts(const Verdicts& verdicts);
  void owe_from(ledger::Height height);
  // See Options::catch_up.
  void keep_start() { may_leap_ = false; }
  void on_tree_replaced(const ledger::HeaderTree& old);
  Instant advance(Instant now);
  // The best chain's blocks that have come to be lacking or sought since the last call.
  std::vector<const ledger::Entry*> take_wanted();

  // The height at which the tree should begin, if blocks are wanted that are not above its root.
  std::optional<ledger::Height> wanted_root() const;
  // See rule 4.
  bool seeks_fork() const { return !has_sought_fork_ && record_.forks_below_all_names(tree_); }
  // Every block up to the tip has been delivered, or is part of a gap that is not sought.
  bool owes_nothing() const;
  // It lacks and seeks no block of a chain with this much work, but for a new client's history.
  ledger::Work complete_work() const;
  // The root, if it has none.
  const ledger::Entry& tip() const { return *tip_; }
  bool has_tip() const { return tip_->parent != nullptr; }
  const Deliveries& record() const { return record_; }
  const Verdicts& verdicts() const { return verdicts_; }
  void save(Memory& memory) const;
  void check() const;

 private:
  const ledger::Entry* find(const std::optional<ledger::Hash>& hash) const;
  void read_tree();
  void begin(const ledger::Entry& heard);
  bool is_loser(const ledger::Entry& entry) const;
  void note_heard(const ledger::Entry& tip);
  void aim_at(const ledger::Entry& tip);
  void take_held(const ledger::Entry& entry, Instant jump_at);
  void follow_whole_branches(const ledger::Entry& held);
  void start_no_later(const ledger::Entry& top, ledger::Height height);
  void count_anew();
  void settle();
  void move_tip(const ledger::Entry& entry);

  const ledger::HeaderTree& tree_;
  Listener& listener_;
  uint32_t history_;
  bool may_leap_;
  ledger::Height heard_height_ = 0;  // the greatest
  Deliveries record_;
  Verdicts verdicts_;                  // on the chain of `aim_`
  std::set<ledger::Hash> lost_sides_;  // the verdicts on other blocks
  std::set<ledger::Hash> early_tips_;  // announced, and from before the start
  std::vector<ledger::Hash> heard_;    // the ends of the tips heard of, with more work than `tip_`
  std::optional<ledger::Hash> tip_hash_;
  std::optional<ledger::Hash> aim_hash_;
  std::optional<ledger::Hash> first_hash_;
  bool had_tip_ = false;  // Otherwise a host that withheld its tip may hear of it again.
  bool is_new_ = false;   // It chose its own start in this run, so what lies below is history.
  ledger::Height chosen_start_ = 0;  // If so, that start, though it may have fallen since.
  ledger::Height taken_up_to_ = 0;   // by take_wanted(), on the chain of `aim_`
  bool wants_more_ = false;          // below that
  bool has_sought_fork_ = false;     // in this tree
  bool has_late_blocks_ = false;     // of gaps, since the listener last heard what is settled
  Instant jump_at_ = kNever;
  ledger::Work complete_work_;

  const ledger::Entry* tip_ = nullptr;
  const ledger::Entry* best_ = nullptr;     // the held block with most work that may be the tip
  const ledger::Entry* aim_ = nullptr;      // the best tip heard of, if it has the floor's work
  const ledger::Entry* first_ = nullptr;    // the first tip heard of in this run
  const ledger::Entry* current_ = nullptr;  // Up to here only history is lacking.
  const ledger::Entry* settled_ = nullptr;  // as the listener last heard
};

}  // namespace tessera::client
