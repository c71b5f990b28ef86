#include "neighbours/depository.h"

#include "wire/deposit.h"
#include "wire/dispatch.h"

namespace tessera::neighbours {
namespace {

// A multicast address, which no sender has.
constexpr wire::Path kAnyDepositor{.remote = {.address = {0xff}}};

}  // namespace

bool Depository::receive(const wire::Sealed& sealed, Instant now) {
  if (sealed.envelope.id != wire::kDepositSession.credential.id ||
      !sealed.authentic(wire::kDepositSession.secret)) {
    return false;
  }
  if (sealed.type() == wire::Type::upload) return offers_.on_upload(sealed.payload, now);
  return wire::dispatch(sealed, [&](const wire::Offer& offer) {
    wire::Channel nowhere{this, kAnyDepositor, wire::kDepositSession, true};
    port_.ration(Ration::brief, kAnyDepositor, now, [&] {
      offers_.on_offer(nowhere, {.info = offer.info, .data_follows = true}, now);
    });
  });
}

}  // namespace tessera::neighbours
