// One object of one block, with as much of it as is at hand and checked, and what both ends of a
// lane must agree on.
#pragma once

#include "transfer/coding/stripes.h"
#include "transfer/fetch/source.h"
#include "wire/lanes.h"

namespace tessera::transfer {

struct Cargo {
  // The manifest is verified, and has such an object.
  Cargo(const wire::Manifest& its_manifest, ByteView its_signed_manifest, wire::Object its_object)
      : manifest(its_manifest),
        signed_manifest(its_signed_manifest.begin(), its_signed_manifest.end()),
        object(its_object) {}

  // Null if it is not at hand.
  StripePtr stripe(size_t index) const { return whole ? whole->stripe(index) : early.at(index); }

  const wire::Manifest manifest;
  const Bytes signed_manifest;
  const wire::Object object;
  const ledger::Hash block = manifest.info.header.hash();
  const StripeLayout layout{manifest.of(object).bytes};
  StripeSet early;  // until it is whole
  CodedObjectPtr whole;
  bool holds_block = false;
};
using CargoPtr = std::shared_ptr<Cargo>;

// That of a stripe's data datagrams. It is secret from anyone off the path, and never 0. It covers
// all that makes objects differ, so a false manifest cannot claim a true one's data.
inline uint64_t stripe_token(const wire::Session& session, const wire::Manifest& manifest,
                             wire::Object object, uint8_t stripe) {
  const wire::ObjectInfo& its = manifest.of(object);
  const wire::Secret key{wire::siphash(session.secret, bytes_of(manifest.info)),
                         uint64_t{its.bytes} << 8 | static_cast<uint8_t>(object)};
  return wire::siphash(key, bytes_of(its.digests)) << 16 | (stripe + 1U);
}

// An eighth of a block of 1.5 MB, with its repair data and framing. Lanes are priced by it.
inline constexpr size_t kUsualStripeBytes = 200'000;

inline bool takes(const wire::LaneTerms& terms, const StripeLayout& layout) {
  return layout.object_bytes >= terms.least_bytes && layout.object_bytes <= terms.most_bytes;
}

// A narrow line needs a quarter of a second for a usual body, so it must begin early. A wide one is
// a data centre's: few nodes have one, and all large pools.
inline bool is_narrow(const wire::LaneTerms& terms) { return terms.line_kbit < 100'000; }
inline bool is_wide(const wire::LaneTerms& terms) { return terms.line_kbit > 300'000; }

// Those of one parent's lanes on which it pushes such an object unasked. Spares are against a
// parent that fails, so no parent sends more than is needed.
inline std::span<const wire::Lane> lanes_in_use(std::span<const wire::Lane> lanes,
                                                const StripeLayout& layout) {
  const auto end = std::ranges::find_if(lanes, [&](const wire::Lane& lane) {
    return layout.needed < wire::kLanes && lane.rank >= layout.needed + wire::kSpareLanes;
  });
  return lanes.first(std::min<size_t>(end - lanes.begin(), layout.needed));
}

// A server's own stripe comes while its other lanes are still idle.
inline uint32_t lane_kbit(const wire::LaneTerms& terms, const wire::Lane& lane,
                          const StripeLayout& layout) {
  const size_t lanes = lane.rank == 0 && terms.passed_on > 0
                           ? 2
                           : std::min(layout.needed + wire::kSpareLanes, wire::kLanes);
  return static_cast<uint32_t>(terms.line_kbit / lanes);
}

// No lane is slower than a tenth of the slowest line.
inline double kbit_to_bytes_per_s(uint32_t kbit) { return std::max(kbit, 25U) * 125.0; }

// A lane sends what its rate carries in this time as one train. If all of a client's lanes do that
// at once, it still fits a line's queue of 100 ms.
inline constexpr Duration kLaneBurst = 50ms;

inline uint32_t train_pieces(uint32_t kbit) {
  const double pieces = kbit_to_bytes_per_s(kbit) * to_seconds(kLaneBurst) / wire::kDataBytes;
  // A datagram may lead it.
  return static_cast<uint32_t>(std::clamp<double>(pieces, 2, wire::kTrainPieces - 1));
}

}  // namespace tessera::transfer
