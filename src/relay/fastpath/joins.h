// The three steps of a join. A front takes the first and the last. The one between needs the
// relay's secret key, in a form from which its signatures could be forged, so the slow path takes
// that.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "fastpath/keyring.h"
#include "fastpath/state.h"

namespace tessera::fastpath {

// For a datagram whose type_of() is that of a join. Sets `join` if it is accepted. The caller
// must ration those without a cookie.
Verdict check_join(const Keyring& keyring, const wire::Delivery& delivery, Instant now,
                   wire::Join& join);

// About 50 us of work. Nothing for an unknown epoch or an unsound key.
std::optional<wire::Session> agree_join(std::span<const wire::SecretKey> keys,
                                        const wire::Join& join);

// A ticket's secret follows from its id, and the thief of a former key can show any former ticket.
// So a new ticket inherits only the age. This keeps one ticket from passing its age on to a crowd.
class Heirs {
 public:
  // 13 MB at most. Later ones count as new.
  static constexpr size_t kMost = 1 << 18;
  // A client begins its join anew if a roster or a restart comes between.
  static constexpr uint32_t kMostOfATicket = 4;

  // True for the first heirs of that ticket, however often the latest asks.
  bool inherits(const wire::Credential& former, const wire::Credential& heir);

 private:
  struct Line {
    uint64_t latest = 0;
    uint32_t count = 0;
  };
  uint16_t epoch_ = 0;                               // the heirs'
  boost::unordered_flat_map<uint64_t, Line> lines_;  // by the former ticket's id
};

// To be sealed in the agreed session.
wire::Welcome admit(const Keyring& keyring, State& state, Heirs& heirs, const wire::Join& join,
                    const wire::Session& agreed, uint32_t admitted, const wire::Endpoint& from,
                    Instant now);

// Tells the holder of a former key's ticket that the key has changed. That key's thief can read
// it, so its ticket has an id that no join gives.
wire::Welcome outdate(const Keyring& keyring, const wire::Session& former,
                      const wire::Endpoint& from, Instant now);

}  // namespace tessera::fastpath
