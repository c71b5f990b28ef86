#include "fastpath/joins.h"

namespace tessera::fastpath {

Verdict check_join(const Keyring& keyring, const wire::Delivery& delivery, Instant now,
                   wire::Join& join) {
  if (delivery.voucher || (delivery.datagram[1] & wire::kToClient) != 0)
    return Verdict::misdirected;
  const auto parsed = wire::parse<wire::Join>(wire::unsealed_payload(delivery.datagram));
  if (!parsed) return Verdict::malformed;
  if (parsed->cookie != 0 && !keyring.accepts(parsed->cookie, delivery.path.remote, 0, now))
    return Verdict::unproven;
  join = *parsed;
  return Verdict::accepted;
}

std::optional<wire::Session> agree_join(std::span<const wire::SecretKey> keys,
                                        const wire::Join& join) {
  for (const wire::SecretKey& key : keys) {
    if (key.public_key().epoch() != join.epoch) continue;
    if (const std::optional<wire::Seed> shared = key.agree_once(join.one_time_public))
      return wire::join_session(*shared, join.one_time_public);
  }
  return std::nullopt;
}

wire::Welcome admit(const Keyring& keyring, State& state, const wire::Join& join,
                    const wire::Session& agreed, uint32_t admitted, const wire::Endpoint& from,
                    Instant now) {
  const std::optional<wire::Credential> former = keyring.former_ticket(join);
  state.events.add(former ? Event::renewals : Event::joins);
  return keyring.welcome(agreed, former.value_or(wire::Credential{agreed.credential.id, admitted}),
                         from, now);
}

}  // namespace tessera::fastpath
