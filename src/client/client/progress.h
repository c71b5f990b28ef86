// Which blocks a client holds, and its tip.
//
// The tip moves only to a held block with strictly more work, so among equals the first stays.
// Blocks arrive in any order; the tip follows them in chain order, unless ancestors keep it
// waiting.
#pragma once

#include <map>
#include <set>

#include "client/client.h"

namespace tessera::client {

class Progress {
 public:
  Progress(const ledger::HeaderTree& tree, const Options& options, Listener& listener);

  // Whether it is neither held nor older than what is wanted.
  bool lacks(const ledger::Entry& entry) const;
  // The first tip that a new client hears of decides how far back it fetches.
  void on_tip_heard(const ledger::Entry& entry);
  void on_held(const ledger::Entry& entry, Instant now);
  // Its descendants need not wait for it.
  void on_unavailable(const ledger::Entry& entry, Instant now);
  Instant advance(Instant now);

  const ledger::Entry& tip() const { return *tip_; }
  void save(Memory& memory) const;

 private:
  struct Mark {
    const ledger::Entry* entry = nullptr;
    bool held = false;
    bool rooted = false;  // No ancestor is lacking.
  };
  using Place = std::pair<ledger::Height, ledger::Hash>;

  bool below_complete(const ledger::Entry& entry) const;
  bool rooted(const ledger::Entry& entry) const;
  void mark(const ledger::Entry& entry, bool held, Instant now);
  void move_tip(const ledger::Entry& entry);

  const ledger::HeaderTree& tree_;
  Listener& listener_;
  uint32_t history_;
  const ledger::Entry* tip_;
  const ledger::Entry* best_;      // the held block with most work
  const ledger::Entry* complete_;  // null until the first tip is heard
  std::map<Place, Mark> marks_;
  // Other relays' tips below the first that was heard of, whose block may never come.
  std::set<const ledger::Entry*> lesser_tips_;
  ledger::Height forgotten_ = 0;  // Marks of the chain below this height have been dropped.
  Instant jump_at_ = kNever;
};

}  // namespace tessera::client
