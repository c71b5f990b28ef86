// A ticket from a relay's former key, shown in a join so that the new ticket keeps its age.
//
// The former key's thief can read and forge all that is said in the old session, so the client
// takes no ticket there. The join's welcome comes under the new key. The ticket lies in the
// join's padding, which a relay that knows nothing of this ignores.
#pragma once

#include <bit>

#include "wire/keys.h"
#include "wire/messages.h"

namespace tessera::wire {

struct FormerTicket {
  Credential credential{};
  uint64_t proof = 0;  // that its holder made this join
  uint64_t unused = 0;

  static FormerTicket of(const Session& ticket, const Seed& one_time_public) {
    SipHash hash(ticket.secret);
    for (const uint64_t word : std::bit_cast<std::array<uint64_t, 4>>(one_time_public))
      hash.add(word);
    // A length that no datagram has keeps it apart from every MAC.
    return {ticket.credential, hash.finish(18)};
  }
  static FormerTicket in(const Join& join) { return std::bit_cast<FormerTicket>(join.padding); }
  void put_into(Join& join) const { join.padding = std::bit_cast<decltype(join.padding)>(*this); }
};

}  // namespace tessera::wire
