#include "client/submit/submission.h"

#include <fmt/format.h>

#include "client/timers.h"
#include "wire/branch.h"

namespace tessera::client {
namespace {

using State = wire::OfferStatus::State;
using Priority = Uploads::Priority;
using wire::Part;

// Up to this much of a body goes to every taker at once.
constexpr uint32_t kSharedBytes = 100 * wire::kPieceBytes;
// A relay waits a little longer than this for a push to end, and then asks for the rest.
constexpr Duration kLongestPush = 200ms;
// Well within what a relay collects from one offerer at once.
constexpr double kMostAhead = 5e6;
// Two receipts count together only if both are this recent, or the first disk may be gone.
constexpr Duration kReceiptLife = 1500ms;
// Those behind this many repeat themselves less often. Otherwise the repeats fill a slow uplink,
// no answer comes, and that calls for more repeats.
constexpr size_t kSubmissionsAtFullPace = 32;
constexpr size_t kSubmissionsOnAllPaths = 4;
// A block is offered to two neighbours at once. While it is not saved, two more join in turn.
constexpr uint32_t kNeighboursAtOnce = 2;
// A carrier has places for so many.
constexpr size_t kDepositsAtOnce = 3;
constexpr double kExpectedLoss = 0.005;
constexpr double kBlindLoss = 0.05;
// 200, 100, 50 Mbit/s and so on down to 1.6, then from the top again: some round fits the path.
constexpr double kBlindRate = transfer::mbit_to_bytes_per_s(200);
constexpr uint32_t kBlindRates = 8;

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
      unconfirmed_(prepared_->info().sketch_bytes > 0
                       ? unconfirmed
                       : transfer::RangeSet({0, prepared_->info().body_bytes})),
      options_(std::move(options)),
      follows_(follows),
      context_(context),
      uploads_(uploads),
      began_(now),
      deadline_(now + options_.timeout),
      blind_at_(follows ? now + kHeadStart : now) {
  const Uploads::Item* earlier = uploads.find(prepared_->hash());
  second_body_ =
      earlier != nullptr && earlier->block->bytes().size() != prepared_->info().body_bytes;
  uploads.hold(prepared_, carried);
  // With nothing sent ahead, the relay may have no use for a sketch, and needs every byte.
  if (unconfirmed_.ranges().size() == 1 &&
      unconfirmed_.bytes() > prepared_->info().body_bytes / 2 &&
      unconfirmed_.ranges().front().begin < wire::kPieceBytes) {
    unconfirmed_.add({0, unconfirmed_.ranges().front().begin});
  }
}

void Submission::remove(const Taker& taker) {
  std::erase_if(targets_, [&](const Target& target) { return target.taker == &taker; });
}

bool Submission::stalled(Instant now) const {
  if (options_.only_first) return false;
  return delivered() ? now >= delivered_at_ + kReceiptLife
                     : now >= began_ + head_start() && !uploads_.holder(now);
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
  return relays;
}

bool Submission::is_answered_by(wire::RelayId relay, Instant now) const {
  return std::ranges::any_of(targets_, [&](const Target& target) {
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
  if (!holder) {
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
  return offer_of(prepared_->info(), *route.path, wants_receipt ? context_.stamps.make(now) : 0);
}

// With no plan, only the offer goes, and at once.
void Submission::push(const Route& route, transfer::SendPlanPtr plan, Priority priority,
                      Instant now, double most_bytes_per_s) {
  wire::Offer offer = offer_to(route, now);
  if (!plan) return uploads_.offer(route, offer);
  offer.data_follows = plan->datagrams() > 0;
  uploads_.push(priority, route, std::move(plan), offer, now, most_bytes_per_s);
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
    push(route, plan, burst ? Priority::burst : Priority::push, now);
  }
}

// Until some path is seen to carry the block, the one that is best for polls may be one that
// does not. Of a long run, the first blocks find that out for all.
void Submission::repeat_offer(const Target& target, transfer::Source& best, const Company& company,
                              Instant now) const {
  const std::optional<Route> holder = uploads_.holder(now);
  const bool led =
      company.older >= kSubmissionsOnAllPaths && company.count > kSubmissionsAtFullPace;
  const bool settled = led || (target.state && (holder || target.state != State::fetching));
  const transfer::Source* chosen = holder && holder->taker == target.taker ? holder->path : &best;
  for (const transfer::SourcePtr& path : target.taker->paths()) {
    if (settled && path.get() != chosen) continue;
    const Route route{target.taker, path.get()};
    uploads_.offer(route, offer_to(route, now));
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
  const Duration most = patience_ * (kept || follows_ ? 2 * kHeadStart : kHeadStart);
  return target.retry.due(kept || follows_ ? most : patience_ * target.timeout, most);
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
      if (target.taker->relay() && !answered_ && blind_rounds_ == 0 && !started())
        blind_at_ = now + kHeadStart;
    }
    next = std::min(next, next_offer(target, company, now));
  }
  if (!fresh.empty()) first_pushes(std::move(fresh), now);
  return next;
}

void Submission::note_answer(Instant now) {
  answered_ = true;
  uploads_.stop_blind_pushes();
  blind_at_ = now + 3 * kHeadStart * patience_;
}

void Submission::note_delivered(Instant now) {
  if (std::exchange(delivered_at_, std::min(delivered_at_, now)) == kNever) {
    if (!carried) context_.listener.on_delivered(prepared_->hash());
  }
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
  if (status.state == State::received || status.state == State::deferred) note_delivered(now);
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
  const auto asked = context_.stamps.made_within(receipt.nonce, kReceiptLife, now);
  if (!asked || result_) return;
  note_answer(now);
  note_delivered(now);
  accepted_ = true;
  std::erase_if(receipts_, [&](const auto& other) { return other.second < now - kReceiptLife; });
  receipts_[receipt.relay] = *asked;
  if (receipts_.size() >= 2) end(SubmitResult::State::saved, "");
}

void Submission::on_withholding(const wire::Withholding& withholding, Instant now) {
  if (result_ || withholding.body_bytes != prepared_->info().body_bytes ||
      !context_.stamps.made_within(withholding.nonce, options_.timeout, now)) {
    return;
  }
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
Instant Submission::review_rejections(Instant now) {
  if (rejected_because_.empty() || !receipts_.empty()) return kNever;
  const auto askable = static_cast<size_t>(
      std::ranges::count_if(context_.options.roster->relays, [&](const wire::RosterRelay& relay) {
        return !options_.only_first || options_.first.empty() ||
               std::ranges::count(options_.first, relay.id) > 0;
      }));
  const std::set<wire::RelayId> relays = rejecters();
  if (relays.empty() || relays.size() < std::min<size_t>(askable, 2)) return rejected_at_ = kNever;
  if (rejected_at_ == kNever && !carried) context_.listener.on_contested(prepared_->hash());
  rejected_at_ = std::min(rejected_at_, now);
  if ((relays.size() >= askable && !second_body_) ||
      now >= std::min(rejected_at_ + kWaitForOthers, deadline_))
    end(SubmitResult::State::rejected, rejected_because_.at(*relays.begin()));
  return rejected_at_ + kWaitForOthers;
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
    return fmt::format("relay {} rejected it, and no other answered: {}", *relays.begin(),
                       rejected_because_.at(*relays.begin()));
  }
  if (!deferred_because_.empty()) return deferred_because_;
  if (!answered_) return "no relay answered";
  return delivered() ? "a relay has it but gave no receipt" : "the upload did not finish";
}

// Those of this round. A relay passes the block on, so at first a carrier gets it for one relay
// only. It may reach just one of the others, and the rounds grow too slow to try those one by one.
std::vector<Submission::BlindWay> Submission::blind_ways(Instant now) const {
  std::vector<Route> routes;
  for (const Target& target : targets_) {
    const bool open =
        is_first(*target.taker) || (!options_.only_first && now >= began_ + kHeadStart);
    if (!open || !target.taker->relay()) continue;
    for (const transfer::SourcePtr& path : target.taker->paths())
      routes.push_back({target.taker, path.get()});
  }
  const auto carriers_of = [](const Route& route) {
    const OneWay* one_way = route.taker->one_way(*route.path);
    return one_way != nullptr ? one_way->candidates() : 0;
  };
  const auto carriable = static_cast<size_t>(std::ranges::count_if(routes, carriers_of));
  std::vector<BlindWay> ways;
  for (size_t place = 0; const Route& route : routes) {
    const wire::Session& session = route.path->channel.session;
    const size_t carriers = carriers_of(route);
    if (carriers > 0 &&
        (blind_rounds_ > 1 || (place++ + blind_rounds_ * carriers) % carriable < carriers))
      ways.push_back({route, route.taker->one_way(*route.path), session});
    ways.push_back({route, nullptr, session});
  }
  // A pool that hears nothing cannot know whether a relay has moved on to its other key.
  for (size_t i = 0, usual = ways.size(); i < usual; ++i) {
    if (const auto other = ways[i].route.taker->other_session())
      ways.push_back({ways[i].route, ways[i].one_way, *other});
  }
  return ways;
}

// One path at a time, so that several blocks take turns.
Instant Submission::advance_blind(Instant now) {
  if (!context_.options.pool_key || uploads_.pushes_blindly(prepared_->hash())) return kNever;
  if (const Instant at = std::max(blind_at_, uploads_.lease_ends()); now < at) return at;
  const std::vector<BlindWay> routes = blind_ways(now);
  if (blind_paths_ >= routes.size()) {
    blind_paths_ = 0;
    ++blind_rounds_;
    return blind_at_ = now + kHeadStart * patience_ * patience_;
  }
  // The first round is short, since an answer may only be slow. It and the next go at the top rate.
  transfer::SendPlanPtr plan = first_plan(0);
  if (blind_rounds_ > 0) {
    auto whole = std::make_shared<transfer::SendPlan>(prepared_);
    whole->add_protected(Part::body, {{0, prepared_->info().body_bytes}}, kBlindLoss);
    plan = whole;
  }
  auto [route, one_way, session] = routes[blind_paths_++];
  // The push keeps a copy of the channel.
  wire::Outbox*& outbox = route.path->channel.outbox;
  wire::Outbox* const usual =
      std::exchange(outbox, one_way != nullptr ? &one_way->next_blind_way() : outbox);
  std::swap(route.path->channel.session, session);
  push(route, std::move(plan), Priority::blind, now,
       kBlindRate / (1 << ((std::max(blind_rounds_, 1U) - 1) % kBlindRates)));
  route.path->channel.session = session;
  outbox = usual;
  return now;
}

// A neighbour that answers offers needs none.
void Submission::advance_deposits(const Company& company, Instant now) {
  if (options_.only_first || !lacks_a_way()) return depositor_.stop();
  if (company.parent != nullptr) {
    if (company.older < kDepositsAtOnce) depositor_.follow(company.parent->depositor_, now);
    return;
  }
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
  depositor_.advance(carriers, now);
}

Instant Submission::advance(const Company& company, Instant now) {
  patience_ = company.older < kSubmissionsAtFullPace
                  ? 1
                  : static_cast<int>(1 + company.count / kSubmissionsAtFullPace);
  // Its time starts once those before it have left.
  if (company.parent != nullptr && uploads_.holder(now)) deadline_ = now + options_.timeout;
  if (company.parent != nullptr &&
      (company.parent->answered_ || company.parent->blind_rounds_ == 0)) {
    blind_at_ = now + kHeadStart;
  }
  const Instant verdict_at = result_ ? kNever : review_rejections(now);
  if (!result_ && now >= deadline_) end(SubmitResult::State::timed_out, progress_so_far());
  if (result_) return kNever;
  const Instant next = advance_offers(company, now);
  advance_deposits(company, now);
  return std::min({next, deadline_, verdict_at, advance_blind(now)});
}

}  // namespace tessera::client
