// The three steps of a join. A front takes the first and the last. The one between needs the
// relay's secret key, in a form from which its signatures could be forged, so the slow path takes
// that.
#pragma once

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

// To be sealed in the agreed session.
wire::Welcome admit(const Keyring& keyring, State& state, const wire::Join& join,
                    const wire::Session& agreed, uint32_t admitted, const wire::Endpoint& from,
                    Instant now);

}  // namespace tessera::fastpath
