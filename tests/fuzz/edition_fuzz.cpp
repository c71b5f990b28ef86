// Bytes that no signer signed never change a roster. Whatever a signer does sign is refused, or is
// a roster that survives being kept. For that, the input is a list of patches to a real edition.
#include "config/kept_roster.h"
#include "wire/roster_edition.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  static const wire::SecretKey kSigner{wire::Seed{1}};
  static const wire::SecretKey kRelay{wire::Seed{2}};
  const auto own = std::make_shared<const wire::Roster>(
      wire::Roster{.chain = ledger::ChainParams::regtest(),
                   .relays = {{0,
                               {kRelay.public_key()},
                               {wire::parse_endpoint("192.0.2.1:8400").value()},
                               {wire::parse_endpoint("192.0.2.1:8401").value()}}},
                   .signers = {{kSigner.public_key()}}});
  wire::Roster roster = *own;
  assert(!take_edition(roster, {data, size}));
  assert(config::with_kept(own, {data, size}, false)->serial() == 0);

  wire::Edition edition = wire::Edition::of(*own, 1);
  for (Reader in({data, size}); !in.rest().empty();) {
    const size_t offset = in.get<uint8_t>() % (edition.content.size() + 1);
    const ByteView bytes = in.take(in.get<uint8_t>());
    edition.content.resize(std::max(edition.content.size(), offset + bytes.size()));
    std::ranges::copy(bytes, edition.content.data() + offset);
  }
  edition.sign(own->chain, kSigner);
  const bool taken = take_edition(roster, edition.bytes());
  assert(taken || size > 0);
  if (!taken) return 0;
  assert(config::with_kept(own, config::keep_roster(roster), false)->editions == roster.editions);
  return 0;
}
