// One block on its way to being saved.
//
// The first offer to each taker, nearest first, is followed unasked by the sketch and by the
// transactions that were not sent ahead, so a typical block needs no round trip. A taker for which
// the queue has no room gets only the offer. Offers are repeated until two relays give recent
// receipts. A push that met a cut or a bad pass is sent once more.
//
// A block whose parent is still on its way follows it to the holder of the lease alone, without
// waiting for an answer. The others hear of it only if that fails. A neighbour is offered it
// once that has answered the parent's offer, unless the relays in reach defer the parent.
//
// A block is rejected on two relays' word, or on that of the only one that may be asked. Unless all
// agree, the others first have 2 s to save it, which begin once none is still at work on it. So
// liars gain nothing by being near or quick. The end of a branch that external validators withhold
// is "not judged" on two relays' word and after 2 s as well.
//
// A pool's block also goes blindly (see BlindPusher): at once if no relay is in reach, and
// otherwise when their answers are overdue. That ends when one answers, or when the block is seen
// to be out.
//
// A block that stands still on one-way paths is deposited with their carriers.
#pragma once

#include <set>

#include "client/submit/blind_pusher.h"
#include "transfer/tracking/retry.h"

namespace tessera::client {

class Submission {
  using Route = TakerPath;

 public:
  // The reason of a time-out where a relay has taken the block, and may have pruned it long ago.
  static constexpr std::string_view kGaveNoReceipt = "a relay has it but gave no receipt";

  // What the other submissions mean for this one.
  struct Company {
    size_t count = 1;
    size_t older = 0;
    // Of those before it that are on their way, the oldest aside.
    std::optional<size_t> bytes_ahead;
    const Submission* parent = nullptr;  // if that is being submitted, and no relay has it yet
    bool parent_deferred = false;
    std::vector<const Taker*> relays{};  // those in reach, the quickest first
  };

  // `follows`: its parent is being submitted, and no relay has that yet.
  Submission(transfer::PreparedBlockPtr prepared, const transfer::RangeSet& unconfirmed,
             SubmitOptions options, bool follows, bool for_another, Context& context,
             Uploads& uploads, Instant now);
  Submission(const Submission&) = delete;
  ~Submission() { uploads_.release(prepared_->hash()); }

  void add(Taker& taker) { targets_.push_back({&taker}); }
  void remove(const Taker& taker);

  void on_status(const Taker& taker, const wire::OfferStatus& status, Instant now);
  // `receipt` has been verified.
  void on_receipt(const wire::Receipt& receipt, Instant now);
  // So have these.
  void on_withholding(const wire::Withholding& withholding, Instant now);
  void on_rejection(const wire::Rejection& rejection, Instant now);
  // Whether it has come back from the relays to another address.
  void set_seen(bool seen, Instant now);
  Instant advance(const Company& company, Instant now);
  // Nothing unless it is to be pushed blindly now.
  std::optional<BlindPusher::Need> blind_need(Instant now);
  const BlindPusher::Record& blind_record() const { return blind_; }

  const transfer::PreparedBlock& prepared() const { return *prepared_; }
  const BranchPtr& branch() const { return options_.branch; }
  Instant began() const { return began_; }
  bool started() const { return receiver_ != nullptr; }
  bool delivered() const { return delivered_at_ != kNever; }
  // A relay has taken it to be judged, or a neighbour has all of it.
  bool handed_on() const;
  // One that has not rejected it is still getting it, or has yet to judge it.
  bool may_yet_be_taken(Instant now) const;
  // Relays have answered, none has taken it to be judged, and word that one has would come by any
  // way.
  bool deferred() const { return delivered() && !accepted_ && !options_.only_first; }
  // Deferred, by each relay that has answered, until its descendants overtake.
  bool withheld() const;
  // By the last word of each relay in reach, whatever one that is gone has said.
  bool put_off(Instant now) const;
  // Those in reach, directly or through neighbours, that by their last word need no more of it.
  std::set<wire::RelayId> sated_relays(Instant now) const;
  // It is in reach, and has answered an offer, but never with a receipt.
  bool is_answered_by(wire::RelayId relay, Instant now) const;
  bool is_withheld_by(wire::RelayId relay) const { return withholders_.contains(relay); }
  // The relays have had their head start, and the block is not getting through to any, or their
  // receipts are not getting back.
  bool stalled(Instant now) const;
  bool stuck(Instant now) const { return lacks_a_way() && stalled(now); }
  // It will take the uplink for long enough that its rate is worth knowing.
  bool needs_rate() const { return !delivered() && (follows_ || large()); }
  // Set once it has ended.
  const std::optional<SubmitResult>& result() const { return result_; }
  void give_up() { deadline_ = kLongAgo; }
  void restart_timeout(Instant now) {
    if (deadline_ != kLongAgo) deadline_ = now + options_.timeout;
  }

  const bool carried;  // for a neighbour, so the listener is not told of it

 private:
  struct Target {
    Taker* taker = nullptr;
    transfer::Retry retry;
    Duration timeout{};  // of the last offer
    Instant unanswered_since = kNever;
    Instant pushed = kLongAgo;
    uint32_t pushes = 0;
    std::optional<wire::OfferStatus::State> state;
    bool withholds = false;
    bool needs_pages = false;
  };

  // No relay has it. Nor has a neighbour answered, if it is carried.
  bool lacks_a_way() const;
  bool large() const;
  Duration head_start() const;  // of the relays over the neighbours
  bool is_first(const Taker& taker) const;
  bool was_answered_by(const Taker& taker) const;
  Instant starts(const Target& target, const Company& company, Instant now) const;
  transfer::SendPlanPtr first_plan(uint32_t most_body_bytes) const;
  uint32_t longest_push() const;
  wire::Offer offer_to(const Route& route, Instant now) const;
  void push(const Route& route, transfer::SendPlanPtr plan, Uploads::Priority priority,
            Instant now);
  bool has_no_time_to_ask(const Route& route) const;
  void push_whole(const Route& route, Instant now);
  void first_pushes(std::vector<Route> routes, Instant now);
  void repeat_offer(const Target& target, transfer::Source& best, const Company& company,
                    Instant now) const;
  bool push_was_lost(const Target& target) const;
  Instant next_offer(const Target& target, const Company& company, Instant now) const;
  Instant advance_offers(const Company& company, Instant now);
  Duration wait_for_answers(std::span<const Route> routes, Instant now) const;
  Instant blind_at(Instant now) const;
  std::vector<wire::Path> silent_carriers() const;
  void note_answer(Instant now);
  void note_delivered(wire::RelayId to, Instant now);
  void note_withheld(wire::RelayId relay);
  std::set<wire::RelayId> rejecters() const;
  size_t askable_relays() const;
  Instant review_rejections(Instant now);
  Instant review_withholdings(Instant now);
  void end(SubmitResult::State state, std::string reason);
  std::string progress_so_far() const;

  transfer::PreparedBlockPtr prepared_;
  transfer::RangeSet unconfirmed_;
  SubmitOptions options_;
  bool follows_;
  Context& context_;
  Uploads& uploads_;
  Instant began_;
  Instant deadline_;
  std::vector<Target> targets_;
  int patience_ = 1;                 // multiplies the time between repeats
  const Taker* receiver_ = nullptr;  // of the first push; only ever compared
  bool answered_ = false;
  bool accepted_ = false;
  bool second_body_ = false;  // Answers about another body of this hash may still be on their way.
  bool stands_still_ = false;
  Instant blind_at_;
  BlindPusher::Record blind_;
  Instant seen_at_ = kNever;
  Instant delivered_at_ = kNever;
  std::string deferred_because_;
  std::map<wire::RelayId, Instant> receipts_;  // when each was asked for
  Instant alone_at_ = kNever;                  // when the second is overdue
  std::set<wire::RelayId> receipt_givers_;     // however late
  std::set<wire::RelayId> withholders_;
  std::map<wire::RelayId, Instant> waits_at_;  // by their signed word on an offer of that time
  std::set<wire::RelayId> signed_rejecters_;
  std::map<wire::RelayId, std::string> rejected_because_;
  Instant rejected_at_ = kNever;  // by enough relays
  Instant withheld_at_ = kNever;  // likewise
  std::optional<SubmitResult> result_;
};

}  // namespace tessera::client
