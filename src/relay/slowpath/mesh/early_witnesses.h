// Listens for a relay's earlier announcements while its store opens, so that the restart rule's
// listening (see resync.h) and the opening take their time side by side.
//
// The floor is not known yet, so the relay tells every client that it is 0, and each shows the
// highest announcement that it has. Only one that is higher than all before costs a signature
// check.
#pragma once

#include "slowpath/clients/fronts.h"

namespace tessera::slowpath {

// Longer than any stall under load. Whatever stopped the relay for this long may also have taken
// it back in time, as a restored machine image does.
inline constexpr Duration kLongPause = 3s;

// Nothing unless one of its keys has signed it.
std::optional<wire::PublicKey> signer_among(const Identity& identity, ByteView announcement);

class EarlyWitnesses {
 public:
  // `fronts` must outlive it.
  EarlyWitnesses(Identity identity, Fronts& fronts, Instant now);

  // Takes what the fronts have brought, until the slow path does.
  void receive(Instant now);
  // Several times a second. After a long pause the listening starts again.
  void advance(Instant now);
  const Witnessed& witnessed() const { return witnessed_; }

 private:
  void take(const feed::Datagram& passed);

  Identity identity_;
  Fronts& fronts_;
  Witnessed witnessed_;
  Instant last_advance_;
  std::pair<ledger::Work, uint64_t> highest_;  // work and seq
};

}  // namespace tessera::slowpath
