// Bytes that no signer signed never change a roster. Whatever a signer does sign is refused, or is
// a roster that survives being kept. For that, the input is a list of patches to a real edition.
#include "config/kept_roster.h"

namespace {

using namespace tessera;

// With a fixed link in place of the random one, so that an input always does the same.
wire::Roster first_roster(const wire::SecretKey& signer) {
  constexpr size_t kLinkedHashAt = 40;
  constexpr size_t kLinkedHashBytes = 28;
  wire::Roster roster{.chain = ledger::ChainParams::regtest(),
                      .relays = {{0,
                                  {wire::SecretKey(wire::Seed{2}).public_key()},
                                  {wire::parse_endpoint("192.0.2.1:8400").value()},
                                  {wire::parse_endpoint("192.0.2.1:8401").value()}}},
                      .signers = {{signer.public_key()}}};
  wire::Edition edition = wire::Edition::next_of(roster);
  std::fill_n(edition.content.begin() + kLinkedHashAt, kLinkedHashBytes, 0);
  edition.sign(roster.chain, signer);
  roster.editions = {edition.bytes()};
  return roster;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const wire::SecretKey kSigner{wire::Seed{1}};
  static const wire::Roster kOwn = first_roster(kSigner);
  wire::Roster roster = kOwn;
  assert(!take_edition(roster, {data, size}));
  assert(config::with_kept(kOwn, {data, size}, {}, true).roster->serial() == 1);

  wire::Edition edition = wire::Edition::next_of(kOwn);
  for (Reader in({data, size}); !in.rest().empty();) {
    const size_t offset = in.get<uint8_t>() % (edition.content.size() + 1);
    const ByteView bytes = in.take(in.get<uint8_t>());
    edition.content.resize(std::max(edition.content.size(), offset + bytes.size()));
    std::ranges::copy(bytes, edition.content.data() + offset);
  }
  edition.sign(kOwn.chain, kSigner);
  const bool taken = take_edition(roster, edition.bytes());
  assert(taken || size > 0);
  if (!taken) return 0;
  const Bytes kept = config::keep_roster(roster);
  assert(config::with_kept(kOwn, kept, {}, true).roster->editions == roster.editions);
  return 0;
}
