#include "neighbours/chain.h"

#include <ranges>

#include "transfer/tracking/proven_work.h"

namespace tessera::neighbours {
namespace {

// Each hop delays a request by this at most: under a second for the longest chain.
constexpr Duration kLeastGap = 100ms;
constexpr Duration kRoundPeriod = 1s;
// A better guide is found within minutes, at a tenth more questions.
constexpr uint32_t kRoundsPerTurn = 8;
// The least wait for an answer, and the gap between the rounds of a search.
constexpr Duration kSearchGap = 450ms;
// A search may run this far ahead of its rate of questions.
constexpr Duration kSweep = 4s;
// A client that has its relays gives up a request after this.
constexpr Duration kGivingUp = 3s;
constexpr Duration kLagMemory = 30s;
// A neighbour whose session has ended is found within a deadline of 5 s.
constexpr Duration kRegreeting = 2s;
// A hop adds a hash for each doubling of its askers. This many leave 34 for the hops below, which
// is eight with 15 askers each in the same round.
constexpr int kSoundBranch = 24;
// A branch must be shorter by such a step to be passed on as a better answer.
constexpr int kBranchStep = 12;
// With a branch of a dozen hashes, and framing.
constexpr double kAnswerBytes = 500;
constexpr double kLeastPlaces = 8;
constexpr double kMostPlaces = 1024;

}  // namespace

transfer::AttestationBatch& Chain::waiting() {
  if (!waiting_) {
    const std::array<uint64_t, 2> own{setup_.entropy.word(), setup_.entropy.word()};
    waiting_.emplace(places_, std::bit_cast<wire::Nonce>(own));
  }
  return *waiting_;
}

void Chain::on_ask(wire::Channel asker, const wire::AskAttestation& ask, double port_bytes_per_s,
                   Instant now) {
  const double answers = port_bytes_per_s / 2 * to_seconds(kLeastGap) / kAnswerBytes;
  places_ = static_cast<size_t>(std::clamp(answers, kLeastPlaces, kMostPlaces));
  asker.pass = setup_.host.ways().bits;
  waiting().add(asker, ask.nonce, now);
}

Chain::Merit Chain::merit_of(const wire::Attestation& attestation,
                             const wire::Branch& branch) const {
  const int excess = std::max(static_cast<int>(branch.size()) - kSoundBranch, 0);
  return {attestation.peers_work <= setup_.host.tip().work,
          transfer::proven_work(setup_.tree, attestation.tip) == attestation.work,
          attestation.hears_half(), -((excess + kBranchStep - 1) / kBranchStep)};
}

std::optional<wire::Attestation> Chain::on_attested(Neighbour* from, const wire::Attested& attested,
                                                    Instant arrived) {
  const auto request = std::ranges::find(requests_, attested.nonce,
                                         [](const Request& each) { return each.batch.root(); });
  const auto claimed = wire::peek<wire::Attestation>(attested.attestation);
  if (request == requests_.end() || !claimed) return std::nullopt;
  if (from != nullptr && !from->may_have_checked(arrived)) return std::nullopt;
  if (wire::root_of(attested.nonce, attested.branch) != claimed->root) return std::nullopt;
  const Merit merit = merit_of(*claimed, attested.branch);
  const bool best = merit > request->best;
  // Any other answer only says whom else to try with a block.
  const Instant credit = best ? request->sent : request->sent - kRoundPeriod;
  if (!best && (from == nullptr || from->attested >= credit)) return std::nullopt;
  const auto attestation =
      setup_.assembler.verify_attestation(attested.attestation, *setup_.roster);
  if (!attestation) return std::nullopt;
  // Each hop adds a hash, which bounds what a neighbour can claim.
  const auto hops = static_cast<uint8_t>(
      from != nullptr ? std::min<size_t>(attested.hops, attested.branch.size()) + 1 : 0);
  if (best) {
    request->best = merit;
    request->batch.answer(attested.attestation, attested.branch, hops);
  }
  behind_[attestation->relay] = merit.vouches ? kLongAgo : request->sent;
  if (!merit.vouches) return std::nullopt;
  setup_.host.on_attested(*attestation, request->sent, arrived);
  if (attestation->work < request->work) lagged_[attestation->relay] = arrived;
  if (!attestation->hears_all()) split_ = std::max(split_, request->sent);
  if (from != nullptr) {
    from->attested = std::max(from->attested, credit);
    from->attester = attestation->relay;
  }
  if (!best) return attestation;

  if (merit.hears_half) attested_ = std::max(attested_, request->sent);
  if (request->sent < settled_) return attestation;
  choose_guide(from, merit, hops, request->sent, arrived);
  if (from == guide_) guides_relay_ = attestation->relay;
  if (!merit.sound()) return attestation;

  latency_ = std::max(arrived - request->sent, latency_ * 3 / 4);
  settled_ = request->sent;
  const size_t before = waiting().size();
  for (auto earlier = std::make_reverse_iterator(request); earlier != requests_.rend(); ++earlier) {
    if (earlier->sent < unanswered_) break;
    earlier->batch.leave_to(request->batch);
    waiting().adopt(earlier->batch, arrived);
  }
  if (waiting().size() > before) carried_ = arrived;
  unanswered_ = std::next(request) != requests_.end() ? std::next(request)->sent : kNever;
  return attestation;
}

void Chain::choose_guide(Neighbour* from, const Merit& merit, uint8_t hops, Instant sent,
                         Instant now) {
  const bool takes_over =
      guide_ == nullptr || merit > guides_merit_ ||
      (merit.sound() ? hops <= hops_ || now >= overdue_at() : guide_->attested + kGivingUp < sent);
  if (from != guide_ && !takes_over) return;
  guide_ = from;
  guides_merit_ = merit;
  hops_ = hops;
}

void Chain::forget(const Neighbour& neighbour) {
  if (guide_ == &neighbour) guide_ = nullptr;
  asked_.erase(&neighbour);
}

std::optional<uint32_t> Chain::hops(Instant now) const {
  return now < attested_ + wire::kWordLife ? std::optional<uint32_t>(hops_) : std::nullopt;
}

Instant Chain::overdue_at() const {
  if (unanswered_ == kNever) return kNever;
  return unanswered_ + std::min(kSearchGap + latency_ * 3 / 2, kRoundPeriod);
}

Instant Chain::round_at(bool direct, Instant now) const {
  if (direct && !has_askers()) return kNever;
  if (now >= overdue_at()) {
    // A search begins at once. What was asked in a session that had ended was lost.
    const auto renewed = [&](const auto& member) { return member->renewed() > round_; };
    const bool at_once =
        round_ < overdue_at() || std::ranges::any_of(neighbourhood_.members(), renewed);
    return round_ + (at_once ? kLeastGap : kSearchGap);
  }
  const Instant for_others =
      has_askers() ? round_ + (direct || guide_ != nullptr ? kLeastGap : kSearchGap) : kNever;
  return direct ? for_others : std::min({for_others, explored_ + kRoundPeriod, overdue_at()});
}

// Those behind a server are cut off together with it, and cannot wait for a round at each hop. Most
// servers have a guide within half a round, and so send no more.
Instant Chain::send_at(bool direct, Instant now) const {
  const bool hurries = has_askers() && !direct && guide_ == nullptr && unanswered_ != kNever &&
                       now < unanswered_ + kGivingUp;
  return std::min(round_at(direct, now),
                  hurries ? std::max(sent_ + kLeastGap, unanswered_ + kSearchGap / 2) : kNever);
}

// All but the guide: those with a new session first, and then those that have waited longest.
std::vector<Neighbour*> Chain::by_turns(bool only_close) {
  std::vector<Neighbour*> order;
  for (const auto& member : neighbourhood_.members()) {
    if (member->ended()) continue;
    asked_.try_emplace(member.get(), kLongAgo);
    if (member.get() != guide_ && (!only_close || member->close)) order.push_back(member.get());
  }
  std::ranges::stable_sort(order, {}, [&](const Neighbour* each) {
    return std::pair(each->renewed() <= asked_.at(each), asked_.at(each));
  });
  return order;
}

Neighbour* Chain::last_to_answer(Instant now) const {
  const auto& members = neighbourhood_.members();
  const auto last = std::ranges::max_element(members, {}, &Neighbour::attested);
  return last != members.end() && now < (*last)->attested + kGivingUp ? last->get() : nullptr;
}

void Chain::ask(Neighbour& neighbour, const wire::Nonce& root, bool overdue, Instant now) {
  asked_[&neighbour] = now;
  if (neighbour.has_session(now)) neighbour.source->channel.send(wire::AskAttestation{root});
  if (!overdue && (guide_ != nullptr || neighbour.has_session(now))) return;
  // A restart there, or a new port here, may have ended the session.
  neighbour.doubt_session();
  // The poll of one that was given up has no repeat of its own, and one loss must not decide.
  const bool again = neighbour.given_up() && overdue && now < overdue_at() + kRoundPeriod;
  const Duration gap = again ? kSearchGap : &neighbour == guide_ ? kRoundPeriod : kRegreeting;
  neighbourhood_.poll_within(neighbour, gap);
}

// The nearest, unless it has lately failed to answer, or attested an old tip. That would keep
// askers fresh without the new one.
const RelayPath& Chain::choose_relay(const std::vector<RelayPath>& relays, Instant now) const {
  return *std::ranges::min_element(relays, {}, [&](const RelayPath& path) {
    const auto lagged = lagged_.find(path.relay);
    return std::max(lagged != lagged_.end() ? lagged->second : kLongAgo, now - kLagMemory);
  });
}

void Chain::send(bool direct, bool sends_up, Instant now) {
  const bool overdue = now >= overdue_at();
  const bool between_rounds = now < round_at(direct, now);
  if (!between_rounds) round_ = now;
  const bool by_relay = !sends_up && !setup_.pool && hops_ == 0 &&
                        now < std::min(settled_, explored_) + 2 * kRoundPeriod;
  const bool has_enough =
      guide_ != nullptr ? !sends_up || now < explored_ + kRoundPeriod : by_relay;
  const bool searches = overdue || (!direct && !has_enough);
  // If all who lose their relays at once asked all that they know, they would swamp each other.
  const bool only_close = searches && (!overdue || now < overdue_at() + kSearchGap);
  requests_.remove_if([&](const Request& each) { return now >= each.sent + wire::kWordLife; });
  // Those whose request met a dead end need not ask again.
  for (const Request& earlier : requests_ | std::views::reverse) {
    if ((searches || settled_ < carried_) && earlier.sent >= unanswered_)
      waiting().adopt(earlier.batch, now);
  }
  const wire::Nonce root =
      requests_.emplace_back(Request{std::move(waiting()), now, setup_.host.tip().work})
          .batch.close();
  waiting_.reset();
  sent_ = now;
  unanswered_ = std::min(unanswered_, now);

  // Even a relay that is cut off from the mesh is better than none.
  if (const std::vector<RelayPath> relays = setup_.host.relay_paths(now); !relays.empty()) {
    if (overdue && relay_asked_) lagged_[*relay_asked_] = now;
    const RelayPath& relay = choose_relay(relays, now);
    relay_asked_ = relay.relay;
    relay.source->channel.send(wire::AskAttestation{root});
  }
  if (direct && !overdue) return;

  if (guide_ != nullptr) ask(*guide_, root, overdue, now);
  if (between_rounds) {
    const auto answers = [](const Neighbour* each) { return each->source->path.misses() == 0; };
    for (Neighbour* each : by_turns(true) | std::views::filter(answers) | std::views::take(2))
      ask(*each, root, false, now);
    return;
  }
  if (!searches && now < explored_ + kRoundPeriod) return;
  explored_ = now;
  if (!searches && guide_ != nullptr && ++rounds_ % kRoundsPerTurn != 0) return;
  if (Neighbour* spare = !searches && guide_ == nullptr ? last_to_answer(now) : nullptr)
    return ask(*spare, root, false, now);
  for (Neighbour* neighbour : by_turns(only_close)) {
    if (questions_.free_at() >= now + kSweep) return;
    questions_.charge(1, now);
    ask(*neighbour, root, overdue, now);
    if (!searches) return;
  }
}

Instant Chain::advance(bool direct, bool sends_up, Instant now) {
  if (direct) guide_ = nullptr;
  // It has given up that request, and a later search must not start out as a long one.
  if (direct && !has_askers() && now - kGivingUp >= unanswered_) unanswered_ = kNever;
  // Nor wait as long as an earlier one's answers took.
  if (direct && now - kGivingUp >= sent_) latency_ = {};
  // Polls over a slow path confirm each other too late, and an attestation needs no confirmation.
  const auto is_slow = [](const RelayPath& path) { return path.source->path.rtt() > kRoundPeriod; };
  if (neighbourhood_.members().empty() && !has_askers() &&
      (direct || std::ranges::none_of(setup_.host.relay_paths(now), is_slow)))
    return kNever;
  if (now >= send_at(direct, now)) send(direct, sends_up, now);
  return send_at(direct, now);
}

}  // namespace tessera::neighbours
