// One block on its way to being saved.
//
// The first offer to each relay, nearest first, is followed unasked by the sketch and by the
// transactions that were not sent ahead, so a typical block needs no round trip. Offers are
// repeated until two relays give recent receipts. A pool that hears nothing sends the whole block
// with repair data down every path, again and again, more slowly each time. A push that met a cut
// or a bad pass is sent once more.
//
// On a thin uplink the pushes are paced, and a relay for which there is no room gets only the
// offer.
#pragma once

#include <deque>

#include "client/contact.h"
#include "client/uploads.h"
#include "transfer/dispatcher.h"

namespace tessera::client {

class Submission {
 public:
  Submission(transfer::PreparedBlockPtr prepared, const transfer::RangeSet& unconfirmed,
             SubmitOptions options, Context& context, std::deque<Contact>& contacts,
             Uploads& uploads, Instant now);
  Submission(const Submission&) = delete;
  ~Submission();

  const transfer::PreparedBlock& prepared() const { return *prepared_; }
  void on_status(wire::RelayId relay, const wire::OfferStatus& status, Instant now);
  // `receipt` has been verified.
  void on_receipt(const wire::Receipt& receipt, Instant now);
  // `under_way` counts all of the client's submissions.
  Instant advance(Instant now, size_t under_way);

  // Set once it has ended.
  const std::optional<SubmitResult>& result() const { return result_; }

 private:
  struct Target {
    Contact* contact = nullptr;
    Instant starts;
    Instant offer_at;
    Instant pushed = kLongAgo;
    uint32_t offers = 0;  // since the last push, its own included
    uint32_t pushes = 0;
    wire::Pass pass = 0;  // of the last offer
    std::optional<wire::OfferStatus::State> state;
  };

  transfer::SendPlanPtr first_plan(uint32_t most_bytes) const;
  std::function<void(wire::Channel&)> opening(const transfer::Source& source,
                                              const transfer::SendPlan& plan, Instant now) const;
  void first_push(const Contact& contact, transfer::Source& source, Instant now);
  void offer(Target& target, Instant now);
  void make_good(Target& target, Instant now) const;
  Instant advance_blind(Instant now, size_t under_way);
  void note_answer(Instant now);
  void note_delivered();
  void end(SubmitResult::State state, std::string reason);
  std::string progress_so_far() const;

  transfer::PreparedBlockPtr prepared_;
  transfer::RangeSet unconfirmed_;
  Context& context_;
  Uploads& uploads_;
  Instant deadline_;
  bool just_begun_ = true;
  std::vector<Target> targets_;  // the nearest first
  transfer::Dispatcher blind_pushes_;
  int patience_ = 1;  // multiplies the time between repeats
  uint32_t blind_rounds_ = 0;
  Instant blind_at_;
  Instant answer_due_ = kNever;  // from any relay
  bool answered_ = false;
  const Contact* receiver_ = nullptr;  // of the first push
  bool delivered_ = false;
  std::string deferred_because_;
  std::map<wire::RelayId, Instant> receipts_;  // when each was asked for
  std::optional<SubmitResult> result_;
};

}  // namespace tessera::client
