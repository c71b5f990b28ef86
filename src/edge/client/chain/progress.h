// Which blocks a client holds, which it owes its user, and its tip.
//
// The tip moves only to a held block with strictly more work, so among equals the first stays.
// Blocks arrive in any order; the tip follows them in chain order, unless ancestors keep it
// waiting. Every block that is owed is delivered once, or reported as part of a gap.
//
// A new client owes all above its first tip. So a block from before its start becomes that only if
// some relay has announced it as a tip, and the start then moves back.
//
// This is the one record of what is owed: freshness, gaps and the next start all follow from it.
#pragma once

#include <map>
#include <set>

#include "client/chain/gaps.h"

namespace tessera::client {

class Progress {
 public:
  Progress(const ledger::HeaderTree& tree, const Options& options, Listener& listener);

  // Whether it is neither held nor older than what is wanted.
  bool lacks(const ledger::Entry& entry) const;
  // It is part of a gap, and a relay may have it now.
  bool seeks(const ledger::Entry& entry) const;
  // It lies below the first tip of this run, so nobody waits for it as for a new block.
  bool is_backlog(const ledger::Entry& entry) const;
  // The first tip that a new client hears of decides how far back it fetches. Returns lacking
  // blocks that no tip leads to, since a held block stands in between.
  std::vector<const ledger::Entry*> on_tip_heard(const ledger::Entry& entry);
  void on_held(const ledger::Entry& entry, Instant now);
  // Its descendants need not wait for it.
  void on_unavailable(const ledger::Entry& entry, Instant now);
  Instant advance(Instant now);

  bool has_gaps() const { return !gaps_.empty(); }
  // A relay has the blocks from this height up. Returns the last block of each run that is sought.
  std::vector<const ledger::Entry*> seek_gaps(ledger::Height lowest_block);
  // A tip must then be heard again.
  void owe_from(ledger::Height height);
  // Its first tip has turned out lower than the first that it heard of, so it must owe from here.
  std::optional<ledger::Height> take_earlier_start() { return std::exchange(earlier_start_, {}); }

  // The height at which the tree should begin, if blocks are owed that are not above its root.
  std::optional<ledger::Height> wanted_root() const;
  void on_no_older_headers();
  // Every block up to the tip has been delivered, or reported as part of a gap.
  bool owes_nothing() const {
    return complete_ == tip_ && !owed_from_ && gap_ == nullptr && gaps_.sought().empty();
  }

  // It has heard of no tip, in this run or an earlier one.
  bool is_new() const { return complete_ == nullptr && !owed_from_; }

  // The tree has been replaced, and the old one's entries are still valid. `false_start`: what the
  // old one made a new client owe is void.
  void restart(bool false_start);
  // Of the best tip that it has had. A new tree may lack that block.
  const ledger::Work& most_work() const { return most_work_; }

  // It lacks no block of a chain with this much work, but for a new client's history.
  ledger::Work complete_work() const;
  // The root, if it has none.
  const ledger::Entry& tip() const { return *tip_; }
  bool has_tip() const { return tip_->parent != nullptr; }
  void save(Memory& memory) const;

 private:
  struct Mark {
    const ledger::Entry* entry = nullptr;
    bool held = false;
    bool rooted = false;   // No ancestor is lacking.
    bool current = false;  // None but a new client's history.
  };
  using Place = std::pair<ledger::Height, ledger::Hash>;
  using Marks = std::map<Place, Mark>;

  void load(const Memory& memory);
  void reload(Memory memory);
  const ledger::Entry* start_for(const ledger::Entry& heard) const;
  void begin(const ledger::Entry& tip);
  bool is_history(const ledger::Entry& entry) const { return has_history_ && is_backlog(entry); }
  bool current(const ledger::Entry& entry) const;
  void report_gap(ledger::Height first, ledger::Height last);
  void remember_chain(const ledger::Entry* complete);
  void find_fork(const ledger::Entry& tip);
  void find_held();
  void write(Memory& memory, size_t most_held) const;
  bool below_complete(const ledger::Entry& entry) const;
  bool rooted(const ledger::Entry& entry) const;
  std::vector<const ledger::Entry*> owe_again(const ledger::Entry& tip);
  void mark(const ledger::Entry& entry, bool held, Instant now);
  void settle(Marks::iterator from);
  void complete_to(const ledger::Entry& entry);
  bool precedes_start(const ledger::Entry& entry) const;
  bool may_be_tip(const ledger::Entry& entry) const {
    return !precedes_start(entry) || lesser_tips_.contains(&entry);
  }
  void move_tip(const ledger::Entry& entry);

  const ledger::HeaderTree& tree_;
  Listener& listener_;
  uint32_t history_;
  // The first tip heard of in this run, and its entry if the tree has one.
  std::optional<ledger::Hash> first_hash_;
  const ledger::Entry* first_tip_ = nullptr;
  bool has_history_ = false;   // It was new then, so its freshness waits for nothing below that.
  ledger::Work current_work_;  // the most of any mark that is current
  ledger::Work most_work_;
  const ledger::Entry* tip_ = nullptr;
  const ledger::Entry* best_ = nullptr;  // the held block with most work
  // Nothing is owed at or below this, but from `owed_from_` up. Null until a tip is heard.
  const ledger::Entry* complete_ = nullptr;
  std::optional<ledger::Height> owed_from_;
  // The chain that ended in `complete_` in an earlier tree, lowest first, until it is known where
  // the present chain leaves it. All above that is owed.
  Memory::Lineage former_;
  ledger::Height replaced_ = 0;  // So many blocks above it have proved to be of another branch.
  const ledger::Entry* gap_ = nullptr;  // the first block of one that has not ended yet
  Gaps gaps_;
  Marks marks_;
  std::vector<ledger::Hash> held_below_root_;
  // Other relays' tips below the first that was heard of, whose block may never come.
  std::set<const ledger::Entry*> lesser_tips_;
  std::optional<ledger::Height> earlier_start_;
  ledger::Height forgotten_ = 0;  // Marks of the chain below this height have been dropped.
  bool tip_heard_ = false;        // since the tree was new
  // With an old tree. Otherwise a host that withheld its tip may hear of it again.
  bool tip_dropped_ = false;
  Instant jump_at_ = kNever;
};

}  // namespace tessera::client
