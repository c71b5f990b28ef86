#include "neighbours/chain.h"

#include <ranges>

namespace tessera::neighbours {
namespace {

// Each hop delays a request by this at most: under a second for the longest chain.
constexpr Duration kLeastGap = 100ms;
constexpr Duration kRoundPeriod = 1s;
// The least wait for an answer, and so the least gap between two searches.
constexpr Duration kSearchGap = 450ms;
// After this, a search that has found nothing goes on only once a round.
constexpr Duration kEagerSearch = 3s;
// A neighbour whose path has come back is found within a deadline of 5 s.
constexpr Duration kRegreeting = 2s;

}  // namespace

void Chain::on_ask(const wire::Channel& asker, const wire::AskAttestation& ask) {
  if (!waiting_.full()) waiting_.add(asker, ask.nonce);
}

std::optional<wire::Attestation> Chain::on_attested(Neighbour* from, const wire::Attested& attested,
                                                    Instant arrived) {
  const auto request = std::ranges::find(requests_, attested.nonce,
                                         [](const Request& each) { return each.batch.root(); });
  const auto claimed = wire::peek<wire::Attestation>(attested.attestation);
  if (request == requests_.end() || !claimed) return std::nullopt;
  const Answer answer = claimed->hears_half ? Answer::good : Answer::isolated;
  // A later answer is not checked. It only says whom else to try with a block.
  if (answer <= request->answer) {
    if (from != nullptr) from->attested = std::max(from->attested, request->sent - kRoundPeriod);
    return std::nullopt;
  }
  if (wire::root_of(attested.nonce, attested.branch) != claimed->root) return std::nullopt;
  if (from != nullptr && !from->may_have_checked(arrived)) return std::nullopt;
  const auto attestation =
      setup_.assembler.verify_attestation(attested.attestation, *setup_.roster);
  if (!attestation) return std::nullopt;

  request->answer = answer;
  const auto hops = static_cast<uint8_t>(from != nullptr ? std::min(attested.hops + 1, 255) : 0);
  request->batch.answer(attested.attestation, attested.branch, hops);
  setup_.host.on_attested(*attestation, request->sent, arrived);
  if (from != nullptr) from->attested = request->sent;
  if (guide_ == nullptr) guide_ = from;
  if (answer != Answer::good || request->sent < attested_) return attestation;

  if (from == guide_ || hops <= hops_ || arrived >= overdue_at()) {
    guide_ = from;
    hops_ = hops;
  }
  latency_ = std::max(arrived - request->sent, latency_ * 3 / 4);
  attested_ = request->sent;
  unanswered_ = std::next(request) != requests_.end() ? std::next(request)->sent : kNever;
  return attestation;
}

void Chain::forget(const Neighbour& neighbour) {
  if (guide_ == &neighbour) guide_ = nullptr;
}

std::optional<uint32_t> Chain::hops(Instant now) const {
  return now < attested_ + kAttestationLife ? std::optional<uint32_t>(hops_) : std::nullopt;
}

Instant Chain::overdue_at() const {
  if (unanswered_ == kNever) return kNever;
  return unanswered_ + std::min(kSearchGap + latency_ * 3 / 2, kRoundPeriod);
}

Instant Chain::send_at(bool direct, Instant now) const {
  if (now >= overdue_at()) {
    if (direct && waiting_.empty()) return kNever;
    // A search begins at once. What was asked in a session that had ended was lost.
    const auto renewed = [&](const auto& member) { return member->renewed() > sent_; };
    if (sent_ < overdue_at() || std::ranges::any_of(neighbourhood_.members(), renewed))
      return sent_ + kLeastGap;
    return sent_ + (now < unanswered_ + kEagerSearch ? kSearchGap : kRoundPeriod);
  }
  const Instant for_others =
      waiting_.empty() ? kNever : sent_ + (direct || guide_ != nullptr ? kLeastGap : kSearchGap);
  return direct ? for_others : std::min({for_others, explored_ + kRoundPeriod, overdue_at()});
}

void Chain::send(bool direct, Instant now) {
  const bool overdue = now >= overdue_at();
  const bool desperate =
      overdue && now >= std::max(overdue_at() + kSearchGap, asked_all_ + kRegreeting);
  if (desperate) asked_all_ = now;
  // Those whose request met a dead end need not ask again.
  if (overdue || (!direct && guide_ == nullptr)) {
    for (const Request& earlier : requests_ | std::views::reverse) {
      if (earlier.answer == Answer::none && earlier.sent >= unanswered_)
        waiting_.adopt(earlier.batch);
    }
  }
  requests_.remove_if([&](const Request& each) { return now >= each.sent + kAttestationLife; });
  Request& request = requests_.emplace_back(Request{std::exchange(waiting_, {}), now});
  const std::array<uint64_t, 2> own{setup_.entropy.word(), setup_.entropy.word()};
  const wire::AskAttestation ask{request.batch.close(std::bit_cast<wire::Nonce>(own))};
  sent_ = now;
  unanswered_ = std::min(unanswered_, now);

  // Even a relay that is cut off from the mesh is better than none.
  const std::vector<RelayPath> relays = setup_.host.relay_paths(now);
  if (!relays.empty()) relays[overdue ? turn_++ % relays.size() : 0].source->channel.send(ask);
  if (direct && !overdue) return;

  const Neighbourhood::Members& members = neighbourhood_.members();
  const bool explores = now >= explored_ + kRoundPeriod;
  if (explores) explored_ = now;
  const Neighbour* explored = explores && !members.empty()
                                  ? members[setup_.entropy.word() % members.size()].get()
                                  : nullptr;
  for (const auto& member : members) {
    const bool searched = (overdue || guide_ == nullptr) && member->interest() != Interest::none;
    if (member.get() != guide_ && member.get() != explored && !searched && !desperate) continue;
    if (member->has_session(now)) member->source->channel.send(ask);
    if (desperate) neighbourhood_.poll_within(*member, kRegreeting);
    // A new port may have ended every session.
    if (overdue && (searched || member.get() == guide_)) {
      member->doubt_session();
      neighbourhood_.poll_within(*member, kRoundPeriod);
    }
  }
}

Instant Chain::advance(bool direct, Instant now) {
  if (direct) guide_ = nullptr;
  // It has given up that request, and a later search must not start out as a long one.
  if (direct && waiting_.empty() && now - kEagerSearch >= unanswered_) unanswered_ = kNever;
  if (neighbourhood_.members().empty() && waiting_.empty()) return kNever;
  if (now >= send_at(direct, now)) send(direct, now);
  return send_at(direct, now);
}

}  // namespace tessera::neighbours
