#include "client/submit/submission.h"

#include <fmt/format.h>

#include "client/life_signs.h"
#include "client/submit/transaction_sender.h"
#include "client/timers.h"
#include "wire/branch.h"

namespace tessera::client {
namespace {

using State = wire::OfferStatus::State;

// A hidden address has no key, and must look like any node.
std::optional<wire::Claim> claim_of(const Context& context, const SubmitOptions& options,
                                    bool carried) {
  if (!context.options.pool_key) return std::nullopt;
  return carried ? wire::Claim::passed_on : options.claim;
}
using Priority = Uploads::Priority;
using wire::Part;

// A relay waits a little longer than this for a push to end, and then asks for the rest.
constexpr Duration kLongestPush = 200ms;
// Well within what a relay collects from one offerer at once.
constexpr double kMostAhead = 5e6;
// Two receipts count together only if both are this recent, or the first disk may be gone.
constexpr Duration kReceiptLife = 1500ms;
// In a longer run, a block repeats itself the less often the more wait before it. Otherwise the
// repeats fill a slow line, no answer comes, and that calls for more repeats.
constexpr size_t kShortRun = 32;
constexpr size_t kSubmissionsPerPace = 6;
constexpr size_t kSubmissionsOnAllPaths = 4;
// A block is offered to two neighbours at once. While it is not saved, two more join in turn.
constexpr uint32_t kNeighboursAtOnce = 2;
// A carrier has places for so many.
constexpr size_t kDepositsAtOnce = 3;
constexpr double kExpectedLoss = 0.005;
// Beyond the nearest relay's timeout. If that one is dead, one across an ocean has answered by
// then.
constexpr Duration kFartherAnswers = 150ms;
// Offers are repeated three times in this.
constexpr Duration kAnswerLife = 3 * kHeadStart;
// A neighbour passes each offer to two relays, and so comes round to all of them in this.
constexpr Duration kPassedWordLife = 7s;

// With nothing sent ahead, the relay may have no use for a sketch, and needs every byte.
transfer::RangeSet to_be_sent(transfer::RangeSet unconfirmed, const wire::BlockInfo& info) {
  if (info.sketch_bytes == 0) return transfer::RangeSet({0, info.body_bytes});
  if (unconfirmed.ranges().size() == 1 && unconfirmed.bytes() > info.body_bytes / 2 &&
      unconfirmed.ranges().front().begin < wire::kPieceBytes) {
    unconfirmed.add({0, unconfirmed.ranges().front().begin});
  }
  return unconfirmed;
}

// Most of a large body is left to the copies, since the relays may have it from other pools.
transfer::RangeSet for_head(const transfer::RangeSet& unconfirmed, const wire::BlockInfo& info) {
  return unconfirmed.bytes() <= std::max(kSharedBytes, info.body_bytes / 2) ? unconfirmed
                                                                            : transfer::RangeSet();
}

// Of a long run, the first blocks try every way for all.
bool is_led(const Submission::Company& company) {
  return company.older >= kSubmissionsOnAllPaths && company.count > kShortRun;
}

// One taker can bring all receipts, so of a long run all but two of a kind hear ever more rarely.
int turn_of(const Taker& taker, const Submission::Company& company) {
  const auto place = std::ranges::find(company.relays, &taker) - company.relays.begin();
  return std::max(static_cast<int>(taker.relay() ? place : taker.rank().value_or(0)), 1);
}

// A relay's words end up on terminals and in logs.
std::string printable(ByteView text) {
  std::string result;
  for (const uint8_t byte : text)
    result += byte >= ' ' && byte <= '~' ? static_cast<char>(byte) : '?';
  return result;
}

}  // namespace

Submission::Submission(transfer::PreparedBlockPtr prepared, const transfer::RangeSet& unconfirmed,
                       SubmitOptions options, bool follows, bool for_another, Context& context,
                       Uploads& uploads, Instant now)
    : carried(for_another),
      prepared_(std::move(prepared)),
      unconfirmed_(to_be_sent(unconfirmed, prepared_->info())),
      options_(std::move(options)),
      follows_(follows),
      context_(context),
      uploads_(uploads),
      began_(now),
      deadline_(now + options_.timeout),
      blind_at_(now),
      blind_(prepared_, for_head(unconfirmed_, prepared_->info()),
             claim_of(context_, options_, carried)) {
  const Uploads::Item* earlier = uploads.find(prepared_->hash());
  second_body_ =
      earlier != nullptr && earlier->block->bytes().size() != prepared_->info().body_bytes;
  uploads.hold(prepared_, carried);
}

void Submission::remove(const Taker& taker) {
  std::erase_if(targets_, [&](const Target& target) { return target.taker == &taker; });
}

bool Submission::stalled(Instant now) const {
  if (options_.only_first) return false;
  return delivered() ? now >= delivered_at_ + kReceiptLife
                     : now >= began_ + head_start() &&
                           (!uploads_.holder(now) || uploads_.crawls(prepared_->hash(), now));
}

bool Submission::lacks_a_way() const {
  const auto has_next_hop = [](const Target& each) { return !each.taker->relay() && each.state; };
  const auto a_relay_says = [&](State state) {
    return std::ranges::any_of(
        targets_, [&](const Target& each) { return each.taker->relay() && each.state == state; });
  };
  const bool lost = a_relay_says(State::fetching) && !a_relay_says(State::received) &&
                    !a_relay_says(State::deferred);
  return (!delivered() || lost) && !(carried && std::ranges::any_of(targets_, has_next_hop));
}

Duration Submission::head_start() const { return carried ? kCarriersHeadStart : kHeadStart; }

bool Submission::large() const { return unconfirmed_.bytes() > kSharedBytes; }

bool Submission::is_first(const Taker& taker) const {
  return taker.relay() &&
         (options_.first.empty() ||
          std::ranges::find(options_.first, *taker.relay()) != options_.first.end());
}

bool Submission::handed_on() const {
  return accepted_ || std::ranges::count(targets_, State::received, &Target::state) > 0;
}

bool Submission::withheld() const {
  const auto has_other_word = [](const Target& target) {
    return target.taker->relay() && target.state && !target.withholds;
  };
  return std::ranges::any_of(targets_, &Target::withholds) &&
         std::ranges::none_of(targets_, has_other_word);
}

bool Submission::put_off(Instant now) const {
  bool any = false;
  for (const Target& target : targets_) {
    if (!target.taker->relay() || !target.state || target.taker->best_path(now) == nullptr)
      continue;
    if (target.state != State::deferred) return false;
    any = true;
  }
  return any;
}

std::set<wire::RelayId> Submission::sated_relays(Instant now) const {
  std::set<wire::RelayId> relays;
  for (const Target& target : targets_) {
    if (target.taker->relay() && target.state.value_or(State::fetching) != State::fetching &&
        !target.needs_pages && target.taker->best_path(now) != nullptr)
      relays.insert(*target.taker->relay());
  }
  for (const auto& [relay, asked] : waits_at_) {
    if (now < asked + kPassedWordLife * patience_) relays.insert(relay);
  }
  return relays;
}

bool Submission::is_answered_by(wire::RelayId relay, Instant now) const {
  return !receipt_givers_.contains(relay) &&
         std::ranges::any_of(targets_, [&](const Target& target) {
           return target.taker->relay() == relay && target.state &&
                  target.taker->best_path(now) != nullptr;
         });
}

bool Submission::was_answered_by(const Taker& taker) const {
  const auto target = std::ranges::find(targets_, &taker, &Target::taker);
  return target != targets_.end() && target->state;
}

// When this taker may first be offered the block, as things stand.
Instant Submission::starts(const Target& target, const Company& company, Instant now) const {
  if (!is_first(*target.taker)) {
    if (options_.only_first) return kNever;
    const bool no_relay =
        !target.taker->relay() && std::ranges::none_of(targets_, [&](const Target& other) {
          return other.taker->relay() && other.taker->best_path(now) != nullptr;
        });
    const std::optional<uint32_t> rank = target.taker->rank();
    if (!rank) return kNever;
    const Instant turn =
        began_ + (no_relay ? 0s : head_start()) + *rank / kNeighboursAtOnce * kOfferWidening;
    if (now < turn) return turn;
  }
  if (!follows_) return now;
  if (delivered()) return delivered_at_ + kHeadStart * patience_;
  // Word that a relay has the parent may never come by this way.
  if (!target.taker->relay() && company.parent != nullptr &&
      company.parent->was_answered_by(*target.taker))
    return now;
  const std::optional<Route> holder = uploads_.holder(now);
  if (!holder || (options_.only_first && !is_first(*holder->taker))) {
    const Submission* parent = company.parent;
    const bool parent_may_come =
        parent != nullptr && (!parent->options_.only_first || parent->is_first(*target.taker));
    return parent_may_come ? kNever : now;
  }
  // Whatever makes room also calls advance().
  const double window = std::min(
      uploads_.rate() * to_seconds(2 * holder->path->path.rtt() + kLongestPush), kMostAhead);
  const bool has_room = (company.parent == nullptr || company.parent->started()) &&
                        uploads_.backlog() < kLongestPush &&
                        static_cast<double>(company.bytes_ahead.value_or(0)) < window;
  return holder->taker == target.taker && has_room ? now
                                                   : std::max(uploads_.lease_ends(), now + 1ms);
}

// A body that is not large is always whole.
transfer::SendPlanPtr Submission::first_plan(uint32_t most_body_bytes) const {
  auto plan = std::make_shared<transfer::SendPlan>(prepared_);
  const wire::BlockInfo& info = prepared_->info();
  const bool whole = unconfirmed_.bytes() <= std::max(kSharedBytes, most_body_bytes);
  // Where it is the uplink's rate that counts, a rare loss may as well cost a request.
  if (follows_ && whole && unconfirmed_.bytes() == info.body_bytes) {
    plan->add(Part::body, unconfirmed_.ranges());
    return plan;
  }
  if (info.sketch_bytes > 0)
    plan->add_protected(Part::sketch, {{0, info.sketch_bytes}}, kExpectedLoss);
  if (whole) {
    plan->add_protected(Part::body, unconfirmed_.ranges(), kExpectedLoss);
  } else {
    plan->add(Part::body, transfer::RangeSet(unconfirmed_).take_front(most_body_bytes, SIZE_MAX));
  }
  return plan;
}

uint32_t Submission::longest_push() const {
  const double bytes = uploads_.rate() * to_seconds(kLongestPush);
  return static_cast<uint32_t>(std::min<double>(bytes, UINT32_MAX));
}

// A neighbour passes each nonce on toward the relays. A carrier needs no receipts by that way.
wire::Offer Submission::offer_to(const Route& route, Instant now) const {
  const bool wants_receipt = !carried || route.taker->relay();
  wire::Offer offer =
      offer_of(prepared_->info(), *route.path, wants_receipt ? context_.stamps.make(now) : 0);
  if (route.taker->relay()) offer.claim = claim_of(context_, options_, carried);
  return offer;
}

// With no plan, only the offer goes, and at once.
void Submission::push(const Route& route, transfer::SendPlanPtr plan, Priority priority,
                      Instant now) {
  wire::Offer offer = offer_to(route, now);
  if (!plan) return uploads_.offer(route, offer);
  offer.data_follows = plan->datagrams() > 0;
  uploads_.push(priority, route, std::move(plan), offer, now);
}

// Neither a probe nor a request would be back in time, and the uplink would idle meanwhile.
bool Submission::has_no_time_to_ask(const Route& route) const {
  return route.path->path.is_very_far() && route.taker->relay() && !uploads_.uplink().rate() &&
         large() && !carried && !is_carried(route);
}

// The taker asks for what overflows the uplink.
void Submission::push_whole(const Route& route, Instant now) {
  transfer::SendPlanPtr plan = first_plan(UINT32_MAX);
  const double bytes = static_cast<double>(plan->datagrams()) * transfer::kWireBytesPerDatagram;
  wire::Offer offer = offer_to(route, now);
  offer.data_follows = true;
  uploads_.push(Priority::push, route, std::move(plan), offer, now,
                bytes / to_seconds(kLongestPush));
}

void Submission::first_pushes(std::vector<Route> routes, Instant now) {
  const std::optional<Route> holder = uploads_.holder(now);
  std::ranges::stable_sort(routes, {}, [&](const Route& route) {
    return std::tuple(!route.taker->relay(), !holder || route.taker != holder->taker,
                      route.path->path.expected_time());
  });
  const UplinkProbe& uplink = uploads_.uplink();
  const bool opens = !started();
  if (opens) receiver_ = routes.front().taker;
  for (Route& route : routes) {
    if (holder && route.taker == holder->taker) route = *holder;
    // An unmeasured uplink gets one burst. What overflows it is the end, which matters least.
    const bool burst = !uplink.rate() && !follows_ && (opens || route.taker == receiver_);
    transfer::SendPlanPtr plan;
    if (delivered()) {
      // It should have the block from the mesh.
    } else if (follows_) {
      const bool whole = route.taker == receiver_ && route.taker->relay() &&
                         unconfirmed_.bytes() <= longest_push();
      plan = whole ? first_plan(UINT32_MAX) : std::make_shared<transfer::SendPlan>(prepared_);
    } else if (route.taker == receiver_ && has_no_time_to_ask(route)) {
      push_whole(route, now);
      continue;
    } else if (route.taker == receiver_) {
      // On any but a wide uplink, the taker's own pacing is the faster.
      const uint32_t most = uplink.rate() ? longest_push() : kSharedBytes;
      plan = first_plan(uplink.wide() ? most : std::min(most, kSharedBytes));
    } else if (!large() || uplink.wide()) {
      plan = first_plan(0);
      if (!uploads_.has_spare_for(route, *plan) ||
          (!burst && !uploads_.has_room(plan->datagrams())))
        plan = nullptr;
    }
    if (!route.taker->relay() && !carried && !answered_)
      context_.signs->before_deposit(prepared_->hash(), route.path->channel.path);
    push(route, plan, burst ? Priority::burst : Priority::push, now);
  }
}

// Until some path is seen to carry the block, the one that is best for polls may be one that
// does not.
void Submission::repeat_offer(const Target& target, transfer::Source& best, const Company& company,
                              Instant now) const {
  const std::optional<Route> holder = uploads_.holder(now);
  const bool settled =
      is_led(company) || (target.state && (holder || target.state != State::fetching));
  const transfer::Source* chosen = holder && holder->taker == target.taker ? holder->path : &best;
  for (const transfer::SourcePtr& path : target.taker->paths()) {
    if (settled && path.get() != chosen) continue;
    const Route route{target.taker, path.get()};
    wire::Offer offer = offer_to(route, now);
    // A relay that does not know claims drops an offer with one, and the block must not be lost.
    if (!target.state && offer.claim != wire::Claim::passed_on) offer.claim.reset();
    uploads_.offer(route, offer);
  }
}

// The taker may have got nothing so far, or dropped it for its pass, as after a change of port. A
// bare offer would cost a round trip each for the sketch, a sample and the rest.
bool Submission::push_was_lost(const Target& target) const {
  return target.pushes == 1 && !target.state && !answered_ &&
         target.pushed < target.taker->mended();
}

Instant Submission::next_offer(const Target& target, const Company& company, Instant now) const {
  if (target.pushes == 0) return starts(target, company, now);
  if (push_was_lost(target)) return now;
  // A neighbour that has the block is told again only in case it drops that for another.
  const bool kept = carried && !target.taker->relay() && target.state == State::received;
  const int patience = patience_ * (is_led(company) ? turn_of(*target.taker, company) : 1);
  const Duration most = patience * (kept || follows_ ? 2 * kHeadStart : kHeadStart);
  return target.retry.due(kept || follows_ ? most : patience * target.timeout, most);
}

// A blind push shows the neighbours that this is a pool, so sound straight paths go first.
Duration Submission::wait_for_answers(std::span<const Route> routes, Instant now) const {
  std::optional<Duration> wait;
  for (const Route& route : routes) {
    const transfer::PathEstimator& path = route.path->path;
    if (!route.taker->seems_sound(now) || is_carried(route)) continue;
    wait =
        std::min(wait.value_or(kHeadStart), uploads_.backlog() + path.timeout() + kFartherAnswers);
  }
  return wait.value_or(0s);
}

Instant Submission::advance_offers(const Company& company, Instant now) {
  Instant next = kNever;
  std::vector<Route> fresh;
  for (Target& target : targets_) {
    // A path that comes back does so with a datagram, so advance() is called then.
    transfer::Source* best = target.taker->best_path(now);
    if (best == nullptr || (company.parent_deferred && !target.taker->relay())) continue;
    if (now >= next_offer(target, company, now)) {
      if (target.pushes == 0 || push_was_lost(target)) {
        target.retry = {};
        target.pushed = now;
        ++target.pushes;
        fresh.push_back({target.taker, best});
      } else {
        if (target.unanswered_since != kNever) target.taker->mend(target.unanswered_since, now);
        repeat_offer(target, *best, company, now);
      }
      target.unanswered_since = now;
      target.timeout = uploads_.backlog() + best->path.timeout();
      target.retry.on_asked(now);
    }
    next = std::min(next, next_offer(target, company, now));
  }
  if (fresh.empty()) return next;
  if (!started()) blind_at_ = std::max(blind_at_, now + wait_for_answers(fresh, now));
  first_pushes(std::move(fresh), now);
  return next;
}

void Submission::note_answer(Instant now) {
  answered_ = true;
  blind_at_ = now + kAnswerLife * patience_;
}

void Submission::note_delivered(wire::RelayId to, Instant now) {
  if (std::exchange(delivered_at_, std::min(delivered_at_, now)) != kNever || carried) return;
  context_.signs->on_delivered(prepared_->hash(), to, now);
  context_.listener.on_delivered(prepared_->hash());
}

void Submission::note_withheld(wire::RelayId relay) {
  if (withholders_.insert(relay).second && !carried)
    context_.listener.on_withheld(prepared_->hash(), relay);
}

void Submission::on_status(const Taker& taker, const wire::OfferStatus& status, Instant now) {
  const auto target = std::ranges::find(targets_, &taker, &Target::taker);
  if (target == targets_.end() || result_) return;
  target->state = status.state;
  target->unanswered_since = kNever;
  if (!taker.relay()) return;
  note_answer(now);
  if (status.state == State::deferred) deferred_because_ = printable(status.reason);
  accepted_ |= status.state == State::received;
  if (status.state == State::received || status.state == State::deferred)
    note_delivered(*taker.relay(), now);
  target->needs_pages = std::ranges::equal(status.reason, bytes_of_text(wire::kDeepForkReason));
  if (std::ranges::equal(status.reason, bytes_of_text(wire::kSideBranchReason))) {
    target->withholds = true;
    note_withheld(*taker.relay());
  }
  if (status.state != State::rejected || !receipts_.empty()) return;
  follows_ = false;
  rejected_because_[*taker.relay()] = printable(status.reason);
}

void Submission::on_receipt(const wire::Receipt& receipt, Instant now) {
  if (context_.stamps.made_within(receipt.nonce, now - began_ + 1us, now))
    receipt_givers_.insert(receipt.relay);
  const auto asked = context_.stamps.made_within(receipt.nonce, kReceiptLife, now);
  if (!asked || result_) return;
  note_answer(now);
  note_delivered(receipt.relay, now);
  accepted_ = true;
  if (receipts_.empty()) alone_at_ = now + 2 * kReceiptLife;
  std::erase_if(receipts_, [&](const auto& other) { return other.second < now - kReceiptLife; });
  receipts_[receipt.relay] = *asked;
  if (receipts_.size() >= 2) return end(SubmitResult::State::saved, "");
  if (now < alone_at_ || carried) return;
  alone_at_ = kNever;
  context_.listener.on_held_alone(prepared_->hash());
}

void Submission::on_withholding(const wire::Withholding& withholding, Instant now) {
  const auto asked = context_.stamps.made_within(withholding.nonce, options_.timeout, now);
  if (result_ || !asked) return;
  if (withholding.body_bytes == wire::Withholding::kWaits) {
    Instant& last = waits_at_.try_emplace(withholding.relay, *asked).first->second;
    last = std::max(last, *asked);
  }
  if (withholding.body_bytes != prepared_->info().body_bytes) return;
  deferred_because_ = wire::kSideBranchReason;
  note_withheld(withholding.relay);
}

void Submission::on_rejection(const wire::Rejection& rejection, Instant now) {
  if (result_ || rejection.offered != prepared_->info() ||
      !context_.stamps.made_within(rejection.nonce, options_.timeout, now)) {
    return;
  }
  signed_rejecters_.insert(rejection.relay);
  rejected_because_[rejection.relay] = printable(rejection.reason);
}

// A status names only the hash, and may have been meant for another body. So the latest counts.
std::set<wire::RelayId> Submission::rejecters() const {
  std::set<wire::RelayId> relays = signed_rejecters_;
  for (const Target& target : targets_) {
    if (target.taker->relay() && target.state == State::rejected)
      relays.insert(*target.taker->relay());
  }
  return relays;
}

// A relay that has no path at present may be about to answer, or be reached by a neighbour.
size_t Submission::askable_relays() const {
  return static_cast<size_t>(
      std::ranges::count_if(context_.options.roster->relays, [&](const wire::RosterRelay& relay) {
        return !options_.only_first || options_.first.empty() ||
               std::ranges::count(options_.first, relay.id) > 0;
      }));
}

// Whoever makes headway has not had the block yet. A mere word that it is not judged counts only
// against half of the relays or fewer, or one liar could keep any block from being rejected.
bool Submission::may_yet_be_taken(Instant now) const {
  const std::set<wire::RelayId> against = rejecters();
  const bool few = 2 * against.size() <= context_.options.roster->relays.size();
  const bool moves = now < uploads_.moved(prepared_->hash()) + kWaitForOthers;
  return std::ranges::any_of(targets_, [&](const Target& each) {
    const std::optional<wire::RelayId> relay = each.taker->relay();
    if (relay && against.contains(*relay)) return false;
    if (moves && each.state == State::fetching) return true;
    return few && relay && each.taker->best_path(now) != nullptr &&
           (each.state || now < each.pushed + kAnswerLife);
  });
}

Instant Submission::review_rejections(Instant now) {
  if (rejected_because_.empty() || !receipts_.empty()) return kNever;
  const size_t askable = askable_relays();
  const std::set<wire::RelayId> relays = rejecters();
  if (relays.empty() || relays.size() < std::min<size_t>(askable, 2)) return rejected_at_ = kNever;
  if (rejected_at_ == kNever && !carried) context_.listener.on_contested(prepared_->hash());
  const bool is_open = may_yet_be_taken(now);
  rejected_at_ = is_open ? now : std::min(rejected_at_, now);
  if ((relays.size() >= askable && !second_body_) ||
      (!is_open && now >= std::min(rejected_at_ + kWaitForOthers, deadline_)))
    end(SubmitResult::State::rejected, rejected_because_.at(*relays.begin()));
  return rejected_at_ + kWaitForOthers;
}

// The relay whose node had the block before its rival gives a receipt.
Instant Submission::review_withholdings(Instant now) {
  if (!options_.ends_branch || withholders_.empty()) return kNever;
  std::set<wire::RelayId> relays = receipt_givers_;
  relays.insert(withholders_.begin(), withholders_.end());
  const size_t askable = askable_relays();
  if (receipt_givers_.size() >= 2 || relays.size() < std::min<size_t>(askable, 2) ||
      rejected_at_ != kNever)
    return kNever;
  withheld_at_ = std::min(withheld_at_, now);
  if (relays.size() >= askable || now >= std::min(withheld_at_ + kWaitForOthers, deadline_)) {
    end(SubmitResult::State::not_judged,
        receipt_givers_.empty() ? std::string(wire::kSideBranchReason)
                                : fmt::format("only relay {} holds it; at the others {}",
                                              *receipt_givers_.begin(), wire::kSideBranchReason));
  }
  return withheld_at_ + kWaitForOthers;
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
  if (const std::set<wire::RelayId> relays = rejecters(); !relays.empty()) {
    return fmt::format("relay {} rejected it, and {}: {}", *relays.begin(),
                       relays.size() > 1 ? "some have not judged it" : "no other answered",
                       rejected_because_.at(*relays.begin()));
  }
  if (!deferred_because_.empty()) return deferred_because_;
  if (!answered_) return "no relay answered";
  return std::string(delivered() ? kGaveNoReceipt : "the upload did not finish");
}

// If the pushes ended that instant, whoever brought the news would know whose address it had
// reached.
void Submission::set_seen(bool seen, Instant now) {
  const Instant next_beat = began_ + ((now - began_) / kHeadStart + 1) * kHeadStart;
  seen_at_ = seen ? std::min(seen_at_, next_beat) : kNever;
}

// Only a wide uplink has room beside a neighbour's lease.
Instant Submission::blind_at(Instant now) const {
  const auto announces = [&](const Target& each) { return each.taker->has_tip(prepared_->hash()); };
  if (!context_.options.pool_key || now >= seen_at_ ||
      std::ranges::count_if(targets_, announces) >= 2)
    return kNever;
  const std::optional<Route> holder = uploads_.holder(now);
  const bool has_room = holder && !holder->taker->relay() && uploads_.uplink().wide();
  return has_room ? blind_at_ : std::max(blind_at_, uploads_.lease_ends());
}

// Copies wait for what comes of the offers, and carriers' longer if a neighbour has answered.
std::optional<BlindPusher::Need> Submission::blind_need(Instant now) {
  const bool unanswered = now >= blind_at(now);
  BlindPusher::Need need{&blind_};
  if (stands_still_) need.stalled_by = silent_carriers();
  for (const Target& target : targets_) {
    if (!unanswered) break;
    if (target.pushes > 0 && (!target.taker->relay() || target.taker->seems_sound(now)))
      need.copies_from = began_ + kHeadStart;
    if (!target.taker->relay()) {
      if (target.state) need.carried_copies_from = began_ + kAnswerLife;
    } else if (is_first(*target.taker) || (!options_.only_first && now >= began_ + kHeadStart)) {
      if (!target.taker->paths().empty()) need.relays.push_back(target.taker);
    }
  }
  return need.relays.empty() && !stands_still_ ? std::nullopt : std::optional(std::move(need));
}

// Those in use. One that answers offers needs no deposit.
std::vector<wire::Path> Submission::silent_carriers() const {
  std::vector<wire::Path> carriers;
  for (const Target& target : targets_) {
    for (const transfer::SourcePtr& path : target.taker->paths()) {
      const OneWay* one_way = target.taker->one_way(*path);
      if (one_way != nullptr && one_way->carrier()) carriers.push_back(*one_way->carrier());
    }
  }
  for (const Target& target : targets_) {
    if (!target.taker->relay() && target.state)
      std::erase(carriers, target.taker->paths().front()->channel.path);
  }
  return carriers;
}

Instant Submission::advance(const Company& company, Instant now) {
  patience_ = is_led(company) ? static_cast<int>(1 + company.older / kSubmissionsPerPace) : 1;
  // Its time starts once those before it have left.
  if (company.parent != nullptr && uploads_.holder(now)) deadline_ = now + options_.timeout;
  if (company.parent != nullptr) blind_at_ = std::max(blind_at_, company.parent->blind_at_);
  const Instant verdict_at = result_ ? kNever : review_rejections(now);
  const Instant unjudged_at = result_ ? kNever : review_withholdings(now);
  if (!result_ && now >= deadline_) end(SubmitResult::State::timed_out, progress_so_far());
  if (result_) return kNever;
  const Instant next = advance_offers(company, now);
  stands_still_ = !options_.only_first && lacks_a_way() &&
                  (company.parent != nullptr
                       ? company.parent->stands_still_ && company.older < kDepositsAtOnce
                       : now >= std::max(began_, uploads_.moved(prepared_->hash())) + kStandstill);
  return std::min(
      {next, deadline_, verdict_at, unjudged_at, blind_at(now) > now ? blind_at(now) : kNever});
}

}  // namespace tessera::client
