// Whether every relay, by its own word, holds no more than some work. A block with more that was
// announced before then is lost or made up, and nobody lacks it.
//
// A relay says so by the tip in its answer to a poll, by denying each higher block that it has
// announced, or by falling silent with less than its floor. One that is out of reach says so by its
// signed extent. One that says nothing, or that only fails to send a block, may hold it.
#pragma once

#include <deque>

#include "client/relays/contact.h"
#include "transfer/tracking/tracker.h"

namespace tessera::client {

// When the earliest of those answers was asked for. kLongAgo if some relay has given none.
Instant unsurpassed_as_of(const ledger::Work& work, const std::deque<Contact>& contacts,
                          const ledger::HeaderTree& tree, const transfer::Tracker& tracker);
// Each relay in reach says so, and some other is listed.
bool only_the_absent_may_surpass(const ledger::Work& work, const std::deque<Contact>& contacts,
                                 const ledger::HeaderTree& tree, const transfer::Tracker& tracker,
                                 Instant now);

}  // namespace tessera::client
