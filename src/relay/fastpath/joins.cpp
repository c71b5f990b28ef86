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

bool Heirs::inherits(const wire::Credential& former, const wire::Credential& heir) {
  if (std::exchange(epoch_, heir.epoch) != heir.epoch) lines_ = {};
  if (lines_.size() == kMost && !lines_.contains(former.id)) return false;
  Line& line = lines_[former.id];
  if (line.latest != heir.id && line.count < kMostOfATicket) line = {heir.id, line.count + 1};
  return line.latest == heir.id;
}

wire::Welcome admit(const Keyring& keyring, State& state, Heirs& heirs, const wire::Join& join,
                    const wire::Session& agreed, uint32_t admitted, const wire::Endpoint& from,
                    Instant now) {
  wire::Credential ticket{agreed.credential.id, admitted, keyring.signing_epoch()};
  const std::optional<wire::Credential> former = keyring.former_ticket(join);
  const bool renews = former && heirs.inherits(*former, ticket);
  if (renews) ticket.admitted = former->admitted;
  state.events.add(renews ? Event::renewals : Event::joins);
  return keyring.welcome(agreed, ticket, from, now);
}

wire::Welcome outdate(const Keyring& keyring, const wire::Session& former,
                      const wire::Endpoint& from, Instant now) {
  wire::Credential ticket = former.credential;
  ticket.id = wire::siphash(keyring.issue(ticket.id, ticket.admitted).secret, {}) | 1;
  return keyring.welcome(former, ticket, from, now);
}

}  // namespace tessera::fastpath
