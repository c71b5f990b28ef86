// Decides where a client's header tree begins, so that a client far behind need not read the whole
// chain before it has the tip.
//
// Invariant: every root is true. It is the genesis block, the roster's snapshot, a checkpoint that
// over half of the relays have signed, or joined by headers to an earlier root. What a holder
// claims for its tip only decides whom to read, so no height or work rests on one relay's word.
//
// - A holder whose tip is far ahead, or connects nowhere, is asked for its certificate and the
//   headers above it. HeaderSync decides when, and has several asked if the first does not help.
// - If it has no useful one, a far tip is reached by reading on. For a tip that connects nowhere,
//   its chain is read from the root, else the snapshot, else the genesis block, in fixed memory.
//   Such long reads take turns, and pause while a new block arrives.
// - What has been read joins or replaces the tree once it shows more work than the tree's best.
//
// If the new chain has replaced the old root too, one holder after another is read for the old
// branch's headers, which show where the two part.
//
// With Options::kept_heights it also moves the root up as the chain grows. A serving client keeps
// a recent certificate, to hand on, and reads older headers if its neighbours need them.
#pragma once

#include "client/chain/kept_runs.h"
#include "client/chain/older_headers.h"
#include "client/chain/progress.h"
#include "transfer/tracking/lowest_block.h"
#include "transfer/tracking/tracker.h"
#include "wire/checkpoint.h"

namespace tessera::client {

class Anchoring {
 public:
  using OnReplaced = std::function<void(ledger::HeaderTree old, Instant now)>;

  // `on_replaced` must forget all entries of the old tree, and announce all holdings again.
  Anchoring(ledger::HeaderTree& tree, const Options& options, transfer::Tracker& tracker,
            Progress& progress, OnReplaced on_replaced);

  // These three are HeaderSync::Owner's.
  bool is_far(ledger::Height height) const;
  void on_unexplained(transfer::HolderId id, const wire::Holdings& holdings, bool stranded,
                      Instant now);
  bool awaits_checkpoint(transfer::HolderId id) const;

  void on_votes(transfer::HolderId id, const wire::Votes& message, Instant now);
  void on_anchor(transfer::HolderId id, const wire::ChainAnchor& message, Instant now);
  void on_page(transfer::HolderId id, const wire::Headers& page);
  Instant advance(Instant now, WallTime wall);
  // Repeats questions, and passes the long reads' turn on.
  void review(uint64_t turn, Instant now);

  bool needs_extents() const {
    return older_.has_tried_neighbours() && (wants_all_ || progress_.wanted_root());
  }
  bool has_oldest_headers() const {
    return tree_.root()->height == 0 || older_.all_deny() || older_.all_have_signed_denials();
  }

  void reach_back() { wants_all_ = true; }
  // A neighbour needs headers below the root. Those above this height are read at one go, and those
  // of the last week in any case. Each such read at least doubles the tree, which it has to copy.
  void reach_back_for_others(ledger::Height height) {
    others_want_ = std::min(others_want_.value_or(height), height);
  }
  std::optional<ledger::Height> lowest_block() {
    surveys_ = true;
    return older_.lowest_block();
  }
  std::optional<transfer::LowestBlock> dated_lowest_block() {
    const std::optional<ledger::Height> lowest = lowest_block();
    return lowest ? std::optional(transfer::LowestBlock{*lowest, older_.said_at()}) : std::nullopt;
  }
  const KeptRuns& kept() const { return kept_; }
  // One with no signatures, unless it has a complete one on the chain of its tip.
  const wire::Certificate& certificate() const { return certificate_; }

 private:
  // A holder that claims more work than the tree has.
  struct Claimant {
    ledger::Height height = 0;
    ledger::Work work;
    bool stranded = false;                    // Reading has not connected its tip.
    uint32_t asked = 0;                       // for its certificate
    bool failed = false;                      // It has answered, to no avail.
    std::optional<transfer::Stretch> window;  // from its certificate
    std::optional<transfer::Stretch> long_read;
    ledger::Height read_below = UINT32_MAX;  // The next long read starts lower than this.
  };

  void ask(transfer::HolderId id, bool with_headers, Instant now);
  void on_certificate(transfer::HolderId id, const wire::Certificate& certificate, Instant now);
  Instant advance_stretch(transfer::HolderId id, std::optional<transfer::Stretch>& stretch,
                          Instant now, WallTime wall);
  bool start_long_read(Claimant& claimant);
  Claimant* long_reader(Instant now);
  Instant advance_older(Instant now, WallTime wall);
  Instant seek_fork(Instant now);
  void renew_certificate(Instant now);
  void forget_old_headers(Instant now);
  void adopt(ledger::HeaderTree window, Instant now);
  void replace(ledger::HeaderTree tree, Instant now);

  ledger::HeaderTree& tree_;
  const Options& options_;
  transfer::Tracker& tracker_;
  Progress& progress_;
  OnReplaced on_replaced_;
  KeptRuns kept_{tree_, tracker_.questions()};
  OlderHeaders older_{tree_, tracker_.questions(), tracker_.extents()};
  std::map<transfer::HolderId, Claimant> claimants_;
  std::map<transfer::HolderId, wire::CheckpointAnswer> answers_;
  std::map<transfer::HolderId, uint64_t> claims_;  // to blocks of a gap, since there was none
  wire::RosterPtr roster_ = options_.roster;       // by which the signatures were checked
  wire::Certificate certificate_;
  uint64_t renewals_ = 0;
  transfer::HolderId reader_ = 0;  // It has the long reads' turn, or else the next that wants it.
  ledger::Height began_at_ = tree_.best()->height;  // the best height when the tree was new
  ledger::Height tip_height_ = 0;
  struct ForkSearch {
    std::vector<transfer::HolderId> read;
    Instant last_began = kLongAgo;
  };
  std::optional<ForkSearch> fork_search_;
  bool wants_all_ = false;
  std::optional<ledger::Height> others_want_;
  bool surveys_ = false;
  bool replaced_ = false;  // in this advance()
};

}  // namespace tessera::client
