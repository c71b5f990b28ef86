#include "client/chain/unsurpassed.h"

namespace tessera::client {
namespace {

Instant had_no_more_by_polls(const ledger::Work& work, const Contact& relay,
                             const ledger::HeaderTree& tree, const transfer::Tracker& tracker) {
  const bool has_lost = relay.is_silent_with_floor_above(work);
  if (!has_lost && (!relay.announcement() || relay.announcement()->holdings.work <= work))
    return relay.proof().answered();
  const ledger::Entry* held = tree.find(relay.held_tip());
  if (!has_lost && held != nullptr && held->work <= work) return kLongAgo;
  while (held != nullptr && held->work > work && tracker.is_disowned(*held, relay.id()))
    held = held->parent;
  return held != nullptr && held->work <= work ? relay.last_answered() : kLongAgo;
}

}  // namespace

Instant unsurpassed_as_of(const ledger::Work& work, const std::deque<Contact>& contacts,
                          const ledger::HeaderTree& tree, const transfer::Tracker& tracker) {
  const auto had_no_more = [&](const Contact& relay) {
    const transfer::Extents::Word* word = tracker.extents().last_of(relay.id());
    if (word == nullptr || word->asked <= relay.last_answered())
      return had_no_more_by_polls(work, relay, tree, tracker);
    return word->extent.work <= work ? word->asked : kLongAgo;
  };
  Instant earliest = kNever;
  for (const Contact& relay : contacts) {
    if (relay.listed()) earliest = std::min(earliest, had_no_more(relay));
  }
  return earliest != kNever ? earliest : kLongAgo;
}

bool only_the_absent_may_surpass(const ledger::Work& work, const std::deque<Contact>& contacts,
                                 const ledger::HeaderTree& tree, const transfer::Tracker& tracker,
                                 Instant now) {
  bool some_are_absent = false;
  for (const Contact& relay : contacts) {
    if (!relay.listed()) continue;
    const bool absent = now >= relay.last_answered() + kProofLife;
    if (!absent && had_no_more_by_polls(work, relay, tree, tracker) == kLongAgo) return false;
    some_are_absent |= absent;
  }
  return some_are_absent;
}

}  // namespace tessera::client
