// The sessions in which a relay seals what it sends to a peer.
//
// While a relay changes its key, its peers' rosters differ on which one is its own. Each peer shows
// which it accepts and holds by the pair that it seals with, so that is the pair to answer with.
#pragma once

#include "wire/roster.h"

namespace tessera::slowpath {

// The keyring has refused any roster with an unsound key.
wire::Session session_to(const wire::RosterRelay& peer, const wire::SecretKey& own);

// `heard` is the id of a session in which the peer has sealed a datagram. Nothing if that is to
// none of the `own` keys.
std::optional<wire::Session> answering_session(const wire::RosterRelay& peer,
                                               std::span<const wire::SecretKey> own,
                                               uint64_t heard);

}  // namespace tessera::slowpath
