// When pool software that asks for work only at a notice needs another one.
//
// Each tip of the relays has a notice of its own. A further one is due when the nodes have better
// work than the pool may hold:
//
// - A loan has ended, whichever way.
// - Since the last notice the pool was given an answer about a lower tip, or an error.
// - Its first template on a tip took so long that it may have hung up.
// - The nodes have reached a tip that no notice of this run has told of, and are not behind the
//   relays.
//
// Nodes that fall back bring none, since the pool is better off with what it has. A pool that gets
// nothing better at a notice has more, with backoff.
//
// It does no I/O, and reads no clock.
#pragma once

#include "bridge/handover.h"

namespace tessera::bridge {

class Reminder {
 public:
  enum class Due : uint8_t { nothing, same_tip, other_tip };

  // What the pool got from the last run is unknown.
  void on_restart() { told_.emplace(); }
  void on_notice(const ledger::Hash& tip);
  // A call for a template has been answered with a node's on this tip, or has failed.
  void on_template(const NodeTip& tip);
  // Another call has been answered by a node at this tip, which is behind the relays.
  void on_outdated(const NodeTip& tip);
  void on_failure() { failed_ = true; }
  // Before on_template(), for an answer that the pool may not have waited for.
  void on_overdue(const ledger::Hash& tip) { failed_ |= tip != last_given_; }
  void on_loan_ended(const ledger::Hash& tip) { loan_ = tip; }
  // `best` is nothing while no node is up. The caller must send what is due.
  Due advance(const std::optional<NodeTip>& best, bool is_behind, Instant now);

 private:
  std::optional<NodeTip> best_;
  std::optional<ledger::Hash> told_;
  ledger::Hash last_given_;
  Instant repeat_at_ = kLongAgo;  // with no change of best_
  Duration backoff_{};
  // These are since the last notice.
  std::optional<NodeTip> lowest_given_;
  bool failed_ = false;
  std::optional<ledger::Hash> loan_;
};

}  // namespace tessera::bridge
