// Codes an object into 16 stripes, of which any k restore it.
//
// 1. Stripes 0 to k - 1 are the object itself, cut in order and filled up with zeros. The others
//    are Reed-Solomon parity. With k = 1 all sixteen are the same.
// 2. A stripe is sent as whole pieces of wire::kPieceBytes: its data, then a few repair symbols.
//    Any of those make good as many lost pieces (see RepairCode).
// 3. Its digest covers its data. The repair symbols follow from that, so whoever passes a stripe on
//    computes them anew.
#pragma once

#include "transfer/coding/range_set.h"
#include "wire/manifest.h"

namespace tessera::transfer {

// It follows from the object's size alone.
struct StripeLayout {
  static constexpr uint32_t kMostNeeded = 8;
  // Two spare stripes of this size take a home line of 50 Mbit/s 21 ms. Smaller ones would make a
  // client wait for more parents.
  static constexpr uint32_t kBytesPerStripe = 64 << 10;
  // A server passes a single stripe on at once, and the usual head has 30 to 70 KB.
  static constexpr uint32_t kMostSingleBytes = 96 << 10;

  explicit StripeLayout(uint32_t bytes);

  uint32_t pieces() const { return data_pieces + repair_pieces; }
  uint32_t data_bytes() const { return data_pieces * wire::kPieceBytes; }
  uint32_t sent_bytes() const { return pieces() * wire::kPieceBytes; }
  // The bytes of the object with which this stripe starts. It is empty for parity.
  Range range_of(size_t stripe) const;

  uint32_t object_bytes;
  uint32_t needed;  // k
  uint32_t data_pieces;
  uint32_t repair_pieces;
};

// All that is sent of one stripe: sent_bytes() of them. It always matches its digest.
using StripePtr = std::shared_ptr<const Bytes>;
using StripeSet = std::array<StripePtr, wire::kCodedStripes>;

// A whole object. For one thread at a time: a stripe is coded when it is first asked for.
class CodedObject {
 public:
  // `owner` keeps `bytes`, which are not empty, alive. This is for whoever signs: it codes every
  // stripe at once, for their digests.
  CodedObject(std::shared_ptr<const void> owner, ByteView bytes);
  // For bytes of `info`'s size, of which these stripes are already at hand.
  CodedObject(std::shared_ptr<const void> owner, ByteView bytes, const wire::ObjectInfo& info,
              StripeSet checked = {});

  ByteView bytes() const { return bytes_; }
  const wire::ObjectInfo& info() const { return info_; }
  const StripeLayout& layout() const { return layout_; }
  // Null if it does not match its digest, which only a lying relay's manifest brings about.
  StripePtr stripe(size_t index) const;

 private:
  std::vector<Bytes> code(size_t first, size_t end) const;

  std::shared_ptr<const void> owner_;
  ByteView bytes_;
  StripeLayout layout_;
  wire::ObjectInfo info_;
  mutable StripeSet stripes_;
  mutable std::array<bool, wire::kCodedStripes> mismatched_{};
};
using CodedObjectPtr = std::shared_ptr<const CodedObject>;

// The stripe with this data, which has data_bytes(). Null unless it has this digest.
StripePtr check_stripe(const StripeLayout& layout, Bytes data, uint64_t digest);
// From at least k stripes.
CodedObjectPtr restore_object(const wire::ObjectInfo& info, const StripeSet& stripes);

}  // namespace tessera::transfer
