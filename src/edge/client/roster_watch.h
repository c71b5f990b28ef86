// Asks relays and neighbours for a newer signed roster.
//
// Whoever has stolen a relay's key withholds the roster that revokes it, so the relays are asked in
// turn, and neighbours too. A client whose roster names no signers asks nobody.
#pragma once

#include <deque>

#include "client/relays/contact.h"
#include "neighbours/neighbours.h"
#include "transfer/roster_exchange.h"

namespace tessera::client {

class RosterWatch {
 public:
  explicit RosterWatch(Context& context)
      : context_(context), fetch_(context.options.roster, false) {}

  // Call it when the client's roster has been replaced by a file's.
  void restart() { fetch_ = {context_.options.roster, false}; }
  // False for any other message.
  bool receive(transfer::HolderId from, wire::Channel& channel, const wire::Sealed& sealed);
  void review(uint64_t turn, std::deque<Contact>& contacts,
              const neighbours::Neighbours& neighbours, Instant now);
  // Gives a newer roster, or null.
  wire::RosterPtr take() { return std::exchange(ripe_, false) ? fetch_.take() : nullptr; }

 private:
  Context& context_;
  transfer::RosterFetch fetch_;
  bool ripe_ = false;  // What has been fetched is to be taken.
  uint64_t round_ = 0;
};

}  // namespace tessera::client
