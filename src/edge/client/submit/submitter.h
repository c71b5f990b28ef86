// All of a client's submissions, and the takers to whom they go. Takers may come and go at any
// time.
#pragma once

#include "client/submit/submission.h"

namespace tessera::client {

class Submitter {
  using Route = TakerPath;

 public:
  Submitter(Context& context, Uploads& uploads) : context_(context), uploads_(uploads) {}

  // The taker and its paths must last until it is removed.
  void add(Taker& taker);
  void remove(const Taker& taker);

  // `unconfirmed`: the parts of the block that the relays are not known to have.
  void submit(ledger::BlockPtr block, const transfer::RangeSet& unconfirmed, SubmitOptions options,
              Instant now);
  // For a neighbour, and unknown to the listener.
  void carry(transfer::PreparedBlockPtr block, Instant now);
  void stop_carrying(const ledger::Hash& block) { give_up(block, true); }
  void give_up(const ledger::Hash& block, bool carried);
  void on_status(const Route& route, const wire::OfferStatus& status, Instant now);
  // From anyone: it is verified here.
  void on_receipt(ByteView signed_receipt, Instant now);
  // Call it before the uploads'.
  Instant advance(Instant now);

  bool idle() const { return submissions_.empty(); }
  bool stalled(Instant now) const {
    return std::ranges::any_of(submissions_, [&](const auto& each) { return each.stalled(now); });
  }
  // Whether to measure the uplink although it is in use.
  bool needs_rate() const;

 private:
  Submission& start(transfer::PreparedBlockPtr block, const transfer::RangeSet& unconfirmed,
                    SubmitOptions options, Instant now);
  const Submission* parent_of(const transfer::PreparedBlock& block) const;

  Context& context_;
  Uploads& uploads_;
  std::vector<Taker*> takers_;
  std::list<Submission> submissions_;  // the oldest first
  std::multimap<ledger::Hash, Submission*> by_hash_;
};

}  // namespace tessera::client
