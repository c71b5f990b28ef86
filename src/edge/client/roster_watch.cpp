#include "client/roster_watch.h"

#include "client/timers.h"
#include "wire/dispatch.h"

namespace tessera::client {
namespace {

// With fewer, a neighbour is asked in every turn, and otherwise in every fourth.
constexpr size_t kEnoughRelays = 3;
constexpr uint64_t kNeighbourTurns = 4;

}  // namespace

bool RosterWatch::receive(transfer::HolderId from, wire::Channel& channel,
                          const wire::Sealed& sealed) {
  return wire::dispatch(sealed, [&](const wire::RosterPiece& piece) {
    whole_ |= fetch_.on_piece(from, channel, piece);
  });
}

wire::RosterPtr RosterWatch::advance(const std::deque<Contact>& contacts,
                                     const neighbours::Neighbours& neighbours, Instant now) {
  // An edition on the way to the newest may name no relay that still answers, so it waits a turn.
  if (std::exchange(whole_, false)) return fetch_.take();
  if (now < ask_at_ || context_.options.roster->signers.keys.empty()) return nullptr;
  if (std::exchange(ask_at_, now + wire::kRosterAskPeriod) == kLongAgo)
    turn_ = context_.entropy.word() >> 1;
  ++turn_;

  wire::List<const Contact*, wire::kMaxRelays> relays;
  for (const Contact& contact : contacts) {
    if (contact.best_source(now) != nullptr) relays.push_back(&contact);
  }
  if (relays.empty()) {
    ask_at_ = now + kChainedPeriod;
  } else {
    const Contact& relay = *relays[turn_ % relays.size()];
    fetch_.ask(relay.id(), relay.best_source(now)->channel);
  }

  const uint64_t every = relays.size() < kEnoughRelays ? 1 : kNeighbourTurns;
  std::vector<const neighbours::Neighbour*> others;
  for (const auto& member : neighbours.neighbourhood().members()) {
    if (turn_ % every != 0 || !member->answers()) continue;
    if (member.get() != neighbours.chain().guide()) {
      others.push_back(member.get());
    } else {
      fetch_.ask(member->holder(), member->source->channel);
    }
  }
  if (!others.empty()) {
    const neighbours::Neighbour& other = *others[turn_ / every % others.size()];
    fetch_.ask(other.holder(), other.source->channel);
  }
  return fetch_.take();
}

}  // namespace tessera::client
