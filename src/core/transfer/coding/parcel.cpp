#include "transfer/coding/parcel.h"

#include "transfer/coding/head.h"

namespace tessera::transfer {

Objects code_objects(const PreparedBlock& block, const RangeSet& split) {
  const auto head = std::make_shared<const Bytes>(make_head(block, split));
  return {head->empty() ? nullptr : std::make_shared<CodedObject>(head, *head),
          std::make_shared<CodedObject>(block.block(), block.block()->bytes())};
}

ParcelPtr make_parcel(wire::Manifest manifest, Objects objects, const ledger::ChainParams& chain,
                      const wire::SecretKey& key) {
  if (objects.head) manifest.head = objects.head->info();
  manifest.body = objects.body->info();
  return std::make_shared<Parcel>(
      Parcel{manifest, wire::sign(manifest, chain, key), std::move(objects)});
}

}  // namespace tessera::transfer
