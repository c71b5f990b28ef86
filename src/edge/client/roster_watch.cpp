#include "client/roster_watch.h"

#include "client/timers.h"
#include "wire/dispatch.h"

namespace tessera::client {
namespace {

constexpr uint64_t kReviewsPerRound = wire::kRosterAskPeriod / kReviewPeriod;
// Any but one may be removed, or withhold. A question can then wait 4 s for a poll, and all have
// the edition within 15 s.
constexpr size_t kRoundsForAllRelays = 3;
// With fewer, a neighbour is asked in every round, and otherwise in every fourth.
constexpr size_t kEnoughRelays = 3;
constexpr uint64_t kNeighbourRounds = 4;

}  // namespace

bool RosterWatch::receive(transfer::HolderId from, wire::Channel& channel,
                          const wire::Sealed& sealed) {
  return wire::dispatch(sealed, [&](const wire::RosterPiece& piece) {
    ripe_ |= fetch_.on_piece(from, channel, piece);
  });
}

void RosterWatch::review(uint64_t turn, std::deque<Contact>& contacts,
                         const neighbours::Neighbours& neighbours, Instant now) {
  if (context_.options.roster->signers.keys.empty()) return;
  wire::List<Contact*, wire::kMaxRelays> relays;
  for (Contact& contact : contacts) {
    if (contact.best_source(now) != nullptr) relays.push_back(&contact);
  }
  // With no relay in reach, each link of a chain of neighbours adds its own wait.
  if (!relays.empty() && turn % kReviewsPerRound != 0) return;
  // An edition on the way to the newest may name no relay that still answers, so it waits a round.
  ripe_ = true;
  round_ = round_ == 0 ? context_.entropy.word() >> 1 : round_ + 1;
  const size_t step = std::clamp<size_t>(relays.size(), 1, kRoundsForAllRelays);
  for (size_t i = round_ % step; i < relays.size(); i += step) {
    Contact& relay = *relays[i];
    const auto first = fetch_.first_question(relay.id());
    first ? relay.send_upkeep(*first, now)
          : fetch_.ask(relay.id(), relay.best_source(now)->channel);
  }

  const uint64_t every = relays.size() < kEnoughRelays ? 1 : kNeighbourRounds;
  std::vector<const neighbours::Neighbour*> others;
  for (const auto& member : neighbours.neighbourhood().members()) {
    if (round_ % every != 0 || !member->answers()) continue;
    if (member.get() != neighbours.chain().guide()) {
      others.push_back(member.get());
    } else {
      fetch_.ask(member->holder(), member->source->channel);
    }
  }
  if (!others.empty()) {
    const neighbours::Neighbour& other = *others[round_ / every % others.size()];
    fetch_.ask(other.holder(), other.source->channel);
  }
}

}  // namespace tessera::client
