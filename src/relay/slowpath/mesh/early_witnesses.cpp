#include "slowpath/mesh/early_witnesses.h"

#include "wire/dispatch.h"
#include "wire/messages.h"

namespace tessera::slowpath {

std::optional<wire::PublicKey> signer_among(const Identity& identity, ByteView announcement) {
  for (const wire::SecretKey& key : identity.keys) {
    if (wire::signed_by<wire::Announcement>(announcement, identity.roster->chain, key.public_key()))
      return key.public_key();
  }
  return std::nullopt;
}

EarlyWitnesses::EarlyWitnesses(Identity identity, Fronts& fronts, Instant now)
    : identity_(std::move(identity)),
      fronts_(fronts),
      witnessed_{.since = now},
      last_advance_(now) {}

void EarlyWitnesses::advance(Instant now) {
  if (now - std::exchange(last_advance_, now) > kLongPause) witnessed_.since = now;
}

void EarlyWitnesses::receive(Instant now) {
  fronts_.receive(std::bind_front(&EarlyWitnesses::take, this), [](const wire::Usage&) {}, now);
}

void EarlyWitnesses::take(const feed::Datagram& passed) {
  const wire::Delivery delivery = wire::Delivery::unwrap(passed.path, passed.bytes);
  if (wire::type_of(delivery.datagram) != wire::Witness::kType) return;
  const std::optional<wire::Sealed> sealed = wire::Sealed::split(delivery.datagram);
  const auto sender = sealed ? fronts_.open(*sealed, delivery, passed) : std::nullopt;
  if (!sender || !sender->proven) return;
  wire::dispatch(*sealed, [&](const wire::Witness& witness) {
    const auto shown = wire::peek<wire::Announcement>(witness.announcement);
    if (!shown || shown->relay != identity_.id) return;
    const std::pair rank(shown->holdings.work, shown->seq);
    if (rank <= highest_ || !signer_among(identity_, witness.announcement)) return;
    highest_ = rank;
    witnessed_.highest.assign(witness.announcement.begin(), witness.announcement.end());
  });
}

}  // namespace tessera::slowpath
