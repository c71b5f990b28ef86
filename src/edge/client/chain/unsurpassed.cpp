#include "client/chain/unsurpassed.h"

namespace tessera::client {

Instant unsurpassed_as_of(const ledger::Work& work, const std::deque<Contact>& contacts,
                          const ledger::HeaderTree& tree, const transfer::Tracker& tracker) {
  const auto had_no_more = [&](const Contact& relay) {
    const bool has_lost = relay.is_silent_with_floor_above(work);
    if (!has_lost && (!relay.announcement() || relay.announcement()->holdings.work <= work))
      return relay.proof().answered();
    const ledger::Entry* held = tree.find(relay.held_tip());
    if (!has_lost && held != nullptr && held->work <= work) return kLongAgo;
    while (held != nullptr && held->work > work && tracker.is_disowned(*held, relay.id()))
      held = held->parent;
    return held != nullptr && held->work <= work ? relay.last_answered() : kLongAgo;
  };
  Instant earliest = kNever;
  for (const Contact& relay : contacts) {
    if (relay.listed()) earliest = std::min(earliest, had_no_more(relay));
  }
  return earliest != kNever ? earliest : kLongAgo;
}

}  // namespace tessera::client
