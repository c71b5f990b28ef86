// All of a client's submissions, and the takers to whom they go. Takers may come and go at any
// time.
//
// Takers ask for a block by its hash, so of two bodies of one hash only one is under way at a time.
// One that is carried for a neighbour yields to the other at once, and the client's own does not.
#pragma once

#include "client/submit/branches.h"
#include "client/submit/submission.h"
#include "client/submit/transaction_sender.h"

namespace tessera::client {

class Submitter {
  using Route = TakerPath;

 public:
  Submitter(Context& context, Uploads& uploads) : context_(context), uploads_(uploads) {}

  // The taker and its paths must last until it is removed.
  void add(Taker& taker);
  void remove(const Taker& taker);

  void submit(ledger::BlockPtr block, const Unconfirmed& unconfirmed, SubmitOptions options,
              Instant now);
  // For a neighbour, and unknown to the listener.
  void carry(transfer::PreparedBlockPtr block, BranchPtr branch, Instant now);
  void stop_carrying(const ledger::Hash& block) { give_up(block, true); }
  void give_up(const ledger::Hash& block, bool carried);
  // Whether a relay's status with this pass answers an offer from before the block's submission,
  // which may have been of another body.
  bool is_outdated(const wire::OfferStatus& status, wire::Pass pass, Instant now) const;
  void on_branch_taken(const Route& route, const wire::BranchTaken& taken, Instant now) {
    branches_.on_taken(route, taken, now);
  }
  void on_status(const Route& route, const wire::OfferStatus& status, Instant now);
  // From anyone: it is verified here.
  void on_receipt(ByteView signed_receipt, Instant now);
  // See BlindPusher.
  void set_carriers(std::vector<BlindPusher::Carrier> carriers) {
    blind_.set_carriers(std::move(carriers));
  }
  void set_seen(const ledger::Hash& block, bool seen, Instant now);
  // It advances the uploads too.
  Instant advance(Instant now);

  // Some taker has all of it, or it is not under way.
  bool has_handed_on(const ledger::Hash& block) const;
  bool may_yet_be_taken(const ledger::Hash& block, Instant now) const;
  std::set<wire::RelayId> sated_relays(const ledger::Hash& block, Instant now) const;
  bool is_answered_by(const ledger::Hash& block, wire::RelayId relay, Instant now) const;
  Instant word_due(const ledger::Hash& block) const;
  bool idle() const { return submissions_.empty(); }
  bool has_own() const { return !std::ranges::all_of(submissions_, &Submission::carried); }
  bool stalled(Instant now) const {
    return std::ranges::any_of(submissions_, [&](const auto& each) { return each.stalled(now); });
  }
  bool stuck(Instant now) const {
    return std::ranges::any_of(submissions_, [&](const auto& each) { return each.stuck(now); });
  }
  // Whether to measure the uplink although it is in use.
  bool needs_rate() const;

 private:
  struct Pending {
    transfer::PreparedBlockPtr block;
    transfer::RangeSet unconfirmed;
    SubmitOptions options;
    bool carried = false;
  };

  // False if it must wait.
  bool start(const Pending& pending, Instant now);
  Instant advance_pushes(Instant now);
  const Submission* parent_of(const transfer::PreparedBlock& block) const;

  Context& context_;
  Uploads& uploads_;
  BlindPusher blind_{uploads_, context_.outbox};
  Branches branches_;
  std::vector<Taker*> takers_;
  std::vector<Pending> waiting_;       // for another body of the same hash
  std::list<Submission> submissions_;  // the oldest first
  std::multimap<ledger::Hash, Submission*> by_hash_;
};

}  // namespace tessera::client
