// Decides where a client's header tree begins, so that a client far behind need not read the whole
// chain before it has the tip.
//
// Of a holder whose tip is far ahead, or connects nowhere, it reads a *window*: the newest headers,
// from an anchor that the holder claims. A window may become the client's tree. That tree is
// *provisional* until a ChainCheck has joined it to the genesis block, the roster's snapshot or the
// client's earlier tree. Claims never decide which window is taken:
//
// - More work must have been checked on it than any confirmed tip of this client had. That is P6.
// - It replaces a provisional tree if its headers hold more recent work, or if it is checked to the
//   end and has more work than has been checked of that tree.
//
// So to keep a new client from an honest relay's chain, a liar must really mine dozens of blocks.
// Each holder's check is its own, so none can spoil another's. One runs at a time.
//
// With Options::kept_heights it also moves the root up as the chain grows.
#pragma once

#include "client/chain/chain_check.h"
#include "client/chain/older_headers.h"
#include "client/chain/progress.h"
#include "transfer/tracking/tracker.h"

namespace tessera::client {

class Anchoring {
 public:
  // Every side block that is still owed to a client forks within it. It is nine datagrams.
  static constexpr ledger::Height kWindow = wire::kForkWindow + 25;

  using OnReplaced = std::function<void(ledger::HeaderTree old, Instant now)>;

  // `on_replaced` must forget all entries of the old tree, and announce all holdings again.
  Anchoring(ledger::HeaderTree& tree, const Options& options, transfer::Tracker& tracker,
            Progress& progress, OnReplaced on_replaced);

  // Whether a tip at this height is better reached by a window than by reading up to it.
  bool is_far(ledger::Height height) const;
  // The holdings are far, connect nowhere, or contradict the tree.
  void on_unexplained(transfer::HolderId id, const wire::Holdings& holdings, Instant now);
  void on_anchor(transfer::HolderId id, const wire::ChainAnchor& message, Instant now);
  void on_page(transfer::HolderId id, const wire::Headers& page);
  Instant advance(Instant now, WallTime wall);

  void reach_back() { wants_all_ = true; }
  std::optional<ledger::Height> lowest_block() {
    surveys_ = true;
    return older_.lowest_block();
  }
  bool provisional() const { return progress_.provisional(); }

 private:
  struct Claimant {
    std::optional<transfer::Stretch> probe;
    ledger::Work claimed;  // for the end of the probe
    std::optional<ledger::HeaderTree>
        rival;  // the window that `check` is of; else it is of the root
    std::optional<ChainCheck> check;
    std::optional<ledger::Height> fork;  // of the rival from the tree
    uint32_t failures = 0;
  };

  ledger::Height snapshot_height() const;
  bool is_trusted(const ledger::HeaderTree& stretch) const;
  ledger::Work checked_work() const;
  std::optional<ledger::Height> fork_height(const ledger::HeaderTree& stretch) const;
  Instant advance_probe(transfer::HolderId id, Claimant& claimant, Instant now, WallTime wall);
  void on_window(transfer::HolderId id, Claimant& claimant, ledger::HeaderTree window, Instant now,
                 WallTime wall);
  std::optional<transfer::HolderId> choose_checker(Instant now);
  Instant advance_check(Instant now, WallTime wall);
  void on_checked(Claimant& claimant, const ledger::HeaderTree& stretch, Instant now);
  Instant advance_older(Instant now, WallTime wall);
  void forget_old_headers(Instant now);
  void adopt(ledger::HeaderTree window, bool unchecked, std::optional<ledger::Height> fork,
             Instant now);
  void rebuild_on(ledger::HeaderTree base, bool unchecked, Instant now);
  void replace(ledger::HeaderTree tree, Progress::Restart restart, Instant now);
  void confirm();

  ledger::HeaderTree& tree_;
  const Options& options_;
  transfer::Tracker& tracker_;
  Progress& progress_;
  OnReplaced on_replaced_;
  OlderHeaders older_{tree_, tracker_.holders()};
  std::map<transfer::HolderId, Claimant> claimants_;
  std::optional<transfer::HolderId> checker_;
  Instant check_at_ = kLongAgo;
  // How often each relay, and all neighbours together, have replaced a provisional tree.
  std::map<transfer::HolderId, uint32_t> replacements_;
  // Until then, the blocks that a provisional tree made the client owe go with that tree.
  Instant disputed_until_ = kLongAgo;
  ledger::Height began_at_ = tree_.best()->height;  // the best height when the tree was new
  bool wants_all_ = false;
  bool surveys_ = false;
  bool replaced_ = false;  // in this advance()
};

}  // namespace tessera::client
