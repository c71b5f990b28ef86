#include "slowpath/mesh/peer_session.h"

namespace tessera::slowpath {

wire::Session session_to(const wire::RosterRelay& peer, const wire::SecretKey& own) {
  return wire::member_session(own.agree(peer.keys.current).value(), own.public_key(),
                              peer.keys.current);
}

std::optional<wire::Session> answering_session(const wire::RosterRelay& peer,
                                               std::span<const wire::SecretKey> own,
                                               uint64_t heard) {
  for (const wire::SecretKey& key : own) {
    for (const wire::PublicKey& theirs : peer.keys.all()) {
      const wire::Seed shared = key.agree(theirs).value();
      if (wire::member_session(shared, theirs, key.public_key()).credential.id != heard) continue;
      return wire::member_session(shared, key.public_key(), theirs);
    }
  }
  return std::nullopt;
}

}  // namespace tessera::slowpath
