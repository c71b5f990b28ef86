#include "client/submission.h"

#include <fmt/format.h>

#include "transfer/source.h"

namespace tessera::client {
namespace {

using State = wire::OfferStatus::State;
using wire::Part;

// Two receipts count together only if both are this recent, or the first disk may be gone.
constexpr Duration kReceiptLife = 1500ms;
// Relays named as first have this long to themselves.
constexpr Duration kHeadStart = 500ms;
constexpr Duration kBlindAfter = 500ms;
// An offer may wait 100 ms in the uplink's own queue, and a moment in the relay.
constexpr Duration kAnswerMargin = 120ms;
// With more under way, each repeats itself less often. Otherwise the repeats fill a slow uplink,
// no answer comes, and that calls for more repeats.
constexpr size_t kSubmissionsAtFullPace = 32;
// A relay waits a little longer than this for a push to end, and then asks for the rest.
constexpr Duration kLongestPush = 200ms;
constexpr double kExpectedLoss = 0.005;
constexpr double kBlindLoss = 0.05;
// 200, 100, 50 Mbit/s and so on down to 1.6, then from the top again: some round fits the uplink.
constexpr double kBlindRate = transfer::mbit_to_bytes_per_s(200);
constexpr uint32_t kBlindRates = 8;
// Of the uplink, for all submissions together. Polls must get out, to find the way open again.
constexpr double kBlindShare = 0.8;

// A relay's words end up on terminals and in logs.
std::string printable(ByteView text) {
  std::string result;
  for (const uint8_t byte : text)
    result += byte >= ' ' && byte <= '~' ? static_cast<char>(byte) : '?';
  return result;
}

}  // namespace

Submission::Submission(transfer::PreparedBlockPtr prepared, const transfer::RangeSet& unconfirmed,
                       SubmitOptions options, Context& context, std::deque<Contact>& contacts,
                       Uploads& uploads, Instant now)
    : prepared_(std::move(prepared)),
      unconfirmed_(prepared_->info().sketch_bytes > 0
                       ? unconfirmed
                       : transfer::RangeSet({0, prepared_->info().body_bytes})),
      context_(context),
      uploads_(uploads),
      deadline_(now + options.timeout),
      blind_pushes_(kBlindRate),
      blind_at_(now) {
  Uploads::Item& item = uploads.keep(prepared_->block(), prepared_->info());
  item.prepared = prepared_;
  ++item.submissions;
  // With nothing sent ahead, the relay may have no use for a sketch, and needs every byte.
  if (unconfirmed_.ranges().size() == 1 &&
      unconfirmed_.bytes() > prepared_->info().body_bytes / 2 &&
      unconfirmed_.ranges().front().begin < wire::kPieceBytes) {
    unconfirmed_.add({0, unconfirmed_.ranges().front().begin});
  }
  for (Contact& contact : contacts) {
    const bool first = options.first.empty() ||
                       std::ranges::find(options.first, contact.id()) != options.first.end();
    if (contact.sources().empty() || (!first && options.only_first)) continue;
    const Instant starts = first ? now : now + kHeadStart;
    targets_.push_back({.contact = &contact, .starts = starts, .offer_at = starts});
    if (contact.best_source(now) != nullptr) blind_at_ = now + kBlindAfter;
  }
  std::ranges::stable_sort(targets_, {}, [&](const Target& target) {
    const transfer::Source* source = target.contact->best_source(now);
    return source != nullptr ? source->path.expected_time() : Duration::max();
  });
}

Submission::~Submission() { --uploads_.find(prepared_->hash())->submissions; }

// Of a large body, it holds the first `most_bytes`.
transfer::SendPlanPtr Submission::first_plan(uint32_t most_bytes) const {
  auto plan = std::make_shared<transfer::SendPlan>(prepared_);
  if (const uint32_t sketch_bytes = prepared_->info().sketch_bytes) {
    plan->add_protected(Part::sketch, {{0, sketch_bytes}}, kExpectedLoss);
  }
  if (unconfirmed_.bytes() <= std::max(kSharedUploadBytes, most_bytes)) {
    plan->add_protected(Part::body, unconfirmed_.ranges(), kExpectedLoss);
  } else {
    plan->add(Part::body, transfer::RangeSet(unconfirmed_).take_front(most_bytes, SIZE_MAX));
  }
  return plan;
}

std::function<void(wire::Channel&)> Submission::opening(const transfer::Source& source,
                                                        const transfer::SendPlan& plan,
                                                        Instant now) const {
  wire::Offer message = offer_of(prepared_->info(), source, context_.stamps.make(now));
  message.data_follows = plan.datagrams() > 0;
  return [message](wire::Channel& channel) { channel.send_twice(message); };
}

void Submission::first_push(const Contact& contact, transfer::Source& source, Instant now) {
  if (receiver_ == nullptr) receiver_ = &contact;
  const bool nearest = receiver_ == &contact;
  const bool large = unconfirmed_.bytes() > kSharedUploadBytes;
  const UplinkProbe& uplink = uploads_.uplink();
  // An unmeasured uplink gets one burst. What overflows it is the end, which matters least.
  bool at_once = uplink.rate() ? uplink.wide() : nearest || just_begun_;
  uint32_t body_bytes = nearest ? kSharedUploadBytes : 0;
  // A wide uplink need not wait a round trip to be asked. The others' sketches overtake the body.
  if (nearest && large && uplink.wide()) {
    body_bytes = static_cast<uint32_t>(
        std::min<double>(*uplink.rate() * to_seconds(kLongestPush), UINT32_MAX));
    at_once = false;
  }
  transfer::SendPlanPtr plan = first_plan(body_bytes);
  if (!at_once && !nearest && (large || !uploads_.has_room(plan->datagrams()))) {
    plan = std::make_shared<transfer::SendPlan>(prepared_);
    at_once = true;
  }
  uploads_.push(source, plan, opening(source, *plan, now), at_once, now);
  if (nearest && large) uploads_.give_turn(prepared_->hash(), contact.id(), source, now);
}

void Submission::offer(Target& target, Instant now) {
  Contact& contact = *target.contact;
  transfer::Source* source = contact.best_source(now);
  target.offer_at = now + 20ms;
  if (source == nullptr) return;
  target.pass = source->channel.pass;
  answer_due_ =
      std::min(answer_due_, now + uploads_.backlog() + source->path.rtt() + kAnswerMargin);
  if (target.offers++ == 0) {
    target.pushed = now;
    ++target.pushes;
    first_push(contact, *source, now);
  } else {
    // Until the relay says something, the path that was best may be the one that failed.
    for (const transfer::SourcePtr& other : contact.sources()) {
      if (target.state && other.get() != source) continue;
      other->channel.send(offer_of(prepared_->info(), *other, context_.stamps.make(now)));
    }
  }
  target.offer_at =
      now + std::min<Duration>(source->path.rtt() + target.offers * 40ms, 500ms) * patience_;
}

// The relay may have got nothing so far, or dropped it for its pass, as after a change of port. A
// bare offer would cost a round trip each for the sketch, a sample and the rest.
void Submission::make_good(Target& target, Instant now) const {
  if (target.offers == 0 || target.state) return;
  const transfer::Source* source = target.contact->best_source(now);
  if (source == nullptr) return;
  if (target.pushes == 1 && !answered_ && target.pushed < target.contact->mended()) {
    target.offers = 0;
  }
  if (target.offers == 0 || source->channel.pass != target.pass) target.offer_at = now;
}

void Submission::note_delivered() {
  if (!std::exchange(delivered_, true)) context_.listener.on_delivered(prepared_->hash());
}

void Submission::on_status(wire::RelayId relay, const wire::OfferStatus& status, Instant now) {
  const auto target =
      std::ranges::find(targets_, relay, [](const Target& t) { return t.contact->id(); });
  if (target == targets_.end() || result_) return;
  note_answer(now);
  if (!target->state) uploads_.on_first_answer(prepared_->hash(), relay, now);
  target->state = status.state;
  if (status.state == State::deferred) deferred_because_ = printable(status.reason);
  if (status.state == State::received || status.state == State::deferred) note_delivered();
  if (status.state != State::rejected || !receipts_.empty()) return;
  // One relay's word is not enough while another can be asked.
  const auto askable = std::ranges::count_if(
      targets_, [&](const Target& t) { return t.contact->best_source(now) != nullptr; });
  if (std::ranges::count(targets_, State::rejected, &Target::state) >=
      std::min<ptrdiff_t>(askable, 2)) {
    end(SubmitResult::State::rejected, printable(status.reason));
  }
}

void Submission::on_receipt(const wire::Receipt& receipt, Instant now) {
  const auto asked = context_.stamps.made_within(receipt.nonce, kReceiptLife, now);
  if (!asked || result_) return;
  note_answer(now);
  note_delivered();
  std::erase_if(receipts_, [&](const auto& other) { return other.second < now - kReceiptLife; });
  receipts_[receipt.relay] = *asked;
  if (receipts_.size() >= 2) end(SubmitResult::State::saved, "");
}

void Submission::end(SubmitResult::State state, std::string reason) {
  result_ = SubmitResult{.block = prepared_->hash(), .state = state, .reason = std::move(reason)};
  for (const auto& [relay, asked] : receipts_) result_->receipts.push_back(relay);
}

std::string Submission::progress_so_far() const {
  if (!receipts_.empty()) {
    return fmt::format("only relay {} holds it; a block is saved once two relays do",
                       receipts_.begin()->first);
  }
  if (!deferred_because_.empty()) return deferred_because_;
  if (std::ranges::none_of(targets_,
                           [](const Target& target) { return target.state.has_value(); })) {
    return "no relay answered";
  }
  return delivered_ ? "a relay has it but gave no receipt" : "the upload did not finish";
}

Instant Submission::advance_blind(Instant now, size_t under_way) {
  if (!context_.options.pool_key) return kNever;
  if (blind_pushes_.idle() && now >= blind_at_) {
    // The first round is short, since an answer may only be slow.
    transfer::SendPlanPtr plan = first_plan(0);
    if (blind_rounds_ > 0) {
      auto whole = std::make_shared<transfer::SendPlan>(prepared_);
      whole->add_protected(Part::body, {{0, prepared_->info().body_bytes}}, kBlindLoss);
      plan = whole;
    }
    for (const Target& target : targets_) {
      if (now < target.starts) continue;
      for (const transfer::SourcePtr& source : target.contact->sources()) {
        blind_pushes_.enqueue(source->channel, plan,
                              transfer::push_token(source->channel.session, prepared_->hash()),
                              opening(*source, *plan, now));
      }
    }
    ++blind_rounds_;
    blind_at_ = now + kBlindAfter * patience_ * patience_;
  }
  // The short round and the first whole one both go at the top rate.
  const double rate = kBlindRate / (1 << ((std::max(blind_rounds_, 2U) - 2) % kBlindRates));
  const double uplink = uploads_.uplink().rate().value_or(kBlindRate / kBlindShare);
  blind_pushes_.set_rate(std::min(rate, uplink * kBlindShare / static_cast<double>(under_way)));
  const Instant next = blind_pushes_.advance(now);
  return blind_pushes_.idle() ? blind_at_ : next;
}

void Submission::note_answer(Instant now) {
  answered_ = true;
  answer_due_ = kNever;
  blind_pushes_.clear();
  blind_at_ = now + 3 * kBlindAfter * patience_;
}

Instant Submission::advance(Instant now, size_t under_way) {
  patience_ = static_cast<int>(1 + under_way / kSubmissionsAtFullPace);
  if (!result_ && now >= deadline_) end(SubmitResult::State::timed_out, progress_so_far());
  if (result_) return kNever;
  // Perhaps the port has changed, which only a poll can mend.
  if (now >= answer_due_) {
    answer_due_ = kNever;
    for (const Target& target : targets_) {
      target.contact->poll_unless_polled_since(now - kAnswerMargin, now);
    }
  }
  Instant next = deadline_;
  for (Target& target : targets_) {
    make_good(target, now);
    if (now >= target.offer_at) offer(target, now);
    next = std::min(next, target.offer_at);
  }
  just_begun_ = false;
  return std::min({next, answer_due_, advance_blind(now, under_way)});
}

}  // namespace tessera::client
