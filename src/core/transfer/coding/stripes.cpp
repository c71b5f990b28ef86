#include "transfer/coding/stripes.h"

#include "ledger/hash_batch.h"
#include "transfer/coding/galois.h"
#include "transfer/coding/repair.h"

namespace tessera::transfer {
namespace {

using wire::kCodedStripes;

// A stripe of 64 KB then has three repair symbols, and one of a 1.5 MB body six.
constexpr double kExpectedLoss = 0.01;

constexpr uint32_t divide_up(uint32_t number, uint32_t by) { return (number + by - 1) / by; }

uint64_t digest_of(const ledger::Hash& hash) { return Reader(hash.bytes).get<uint64_t>(); }
uint64_t digest_of(ByteView data) { return digest_of(ledger::sha256(data)); }

// What a stripe takes of each of the first k.
void append_row(Bytes& matrix, const StripeLayout& layout, size_t stripe) {
  for (uint32_t column = 0; column < layout.needed; ++column) {
    matrix.push_back(stripe < layout.needed
                         ? static_cast<uint8_t>(stripe == column)
                         : galois::coefficient(static_cast<uint32_t>(stripe), column));
  }
}

StripePtr with_repair(const StripeLayout& layout, Bytes data) {
  Bytes repair;
  RepairCode(data.size()).extend(data, layout.repair_pieces, repair);
  append(data, repair);
  assert(data.size() == layout.sent_bytes());
  return std::make_shared<const Bytes>(std::move(data));
}

}  // namespace

StripeLayout::StripeLayout(uint32_t bytes)
    : object_bytes(bytes),
      needed(bytes <= kMostSingleBytes ? 1
                                       : std::min((bytes - 1) / kBytesPerStripe + 1, kMostNeeded)),
      data_pieces(divide_up(bytes, needed * wire::kPieceBytes)),
      repair_pieces(RepairCode(data_bytes()).symbols_for(data_pieces * kExpectedLoss)) {}

Range StripeLayout::range_of(size_t stripe) const {
  if (needed == 1) return {0, object_bytes};
  const auto edge = [&](size_t i) {
    return static_cast<uint32_t>(std::min<size_t>(i * data_bytes(), object_bytes));
  };
  return {edge(stripe), edge(stripe + 1)};
}

CodedObject::CodedObject(std::shared_ptr<const void> owner, ByteView bytes)
    : CodedObject(std::move(owner), bytes, {static_cast<uint32_t>(bytes.size())}) {
  std::vector<Bytes> coded = code(0, layout_.needed == 1 ? 1 : kCodedStripes);
  if (layout_.needed == 1) {
    info_.digests.fill(digest_of(coded[0]));
    stripes_.fill(with_repair(layout_, std::move(coded[0])));
    return;
  }
  std::array<ByteView, kCodedStripes> data;
  for (size_t i = 0; i < kCodedStripes; ++i) {
    stripes_[i] = with_repair(layout_, std::move(coded[i]));
    data[i] = ByteView(*stripes_[i]).first(layout_.data_bytes());
  }
  std::array<ledger::Hash, kCodedStripes> hashes;
  ledger::sha256_each(data, hashes);
  for (size_t i = 0; i < kCodedStripes; ++i) info_.digests[i] = digest_of(hashes[i]);
}

CodedObject::CodedObject(std::shared_ptr<const void> owner, ByteView bytes,
                         const wire::ObjectInfo& info, StripeSet checked)
    : owner_(std::move(owner)),
      bytes_(bytes),
      layout_(info.bytes),
      info_(info),
      stripes_(std::move(checked)) {
  assert(!bytes.empty() && bytes.size() == info.bytes);
}

// The data of these stripes. One pass over the object makes all their parity.
std::vector<Bytes> CodedObject::code(size_t first, size_t end) const {
  const auto cut = [&](size_t stripe) {
    const Range range = layout_.range_of(stripe);
    Bytes data;
    data.reserve(layout_.sent_bytes());
    append(data, bytes_.subspan(range.begin, range.size()));
    data.resize(layout_.data_bytes());
    return data;
  };
  std::vector<Bytes> coded;
  Bytes matrix;
  std::vector<uint8_t*> parity;
  for (size_t stripe = first; stripe < end; ++stripe) {
    coded.push_back(cut(stripe));
    if (stripe < layout_.needed) continue;
    append_row(matrix, layout_, stripe);
    parity.push_back(coded.back().data());
  }
  if (parity.empty()) return coded;
  // Only the last is short, since a stripe has more pieces than there are stripes.
  const Bytes last = cut(layout_.needed - 1);
  std::vector<const uint8_t*> inputs(layout_.needed, last.data());
  for (size_t i = 0; i + 1 < layout_.needed; ++i) inputs[i] = &bytes_[layout_.range_of(i).begin];
  assert(layout_.range_of(layout_.needed - 1).size() > 0);
  galois::multiply(std::move(matrix), inputs, parity, layout_.data_bytes());
  return coded;
}

StripePtr CodedObject::stripe(size_t index) const {
  if (stripes_.at(index) || mismatched_[index]) return stripes_[index];
  if (layout_.needed == 1 && index > 0)
    return info_.digests[index] == info_.digests[0] ? stripe(0) : nullptr;
  stripes_[index] =
      check_stripe(layout_, std::move(code(index, index + 1).front()), info_.digests[index]);
  mismatched_[index] = !stripes_[index];
  return stripes_[index];
}

StripePtr check_stripe(const StripeLayout& layout, Bytes data, uint64_t digest) {
  return digest_of(data) == digest ? with_repair(layout, std::move(data)) : nullptr;
}

CodedObjectPtr restore_object(const wire::ObjectInfo& info, const StripeSet& stripes) {
  const StripeLayout layout(info.bytes);
  Bytes matrix;
  std::vector<const uint8_t*> inputs;
  for (size_t i = 0; inputs.size() < layout.needed; ++i) {
    const StripePtr& stripe = stripes.at(i);
    if (!stripe) continue;
    if (layout.needed == 1) {
      StripeSet same;
      for (size_t j = 0; j < kCodedStripes; ++j)
        same[j] = info.digests[j] == info.digests[i] ? stripe : nullptr;
      return std::make_shared<CodedObject>(stripe, ByteView(*stripe).first(info.bytes), info, same);
    }
    append_row(matrix, layout, i);
    inputs.push_back(stripe->data());
  }
  const Bytes inverse = galois::inverse(std::move(matrix), layout.needed);
  const auto bytes = std::make_shared<Bytes>(size_t{layout.needed} * layout.data_bytes());
  Bytes rows;
  std::vector<uint8_t*> lost;
  for (size_t i = 0; i < layout.needed; ++i) {
    const ByteSpan place = ByteSpan(*bytes).subspan(i * layout.data_bytes());
    if (stripes[i]) {
      copy_bytes(ByteView(*stripes[i]).first(layout.data_bytes()), place);
    } else {
      append(rows, ByteView(inverse).subspan(i * layout.needed, layout.needed));
      lost.push_back(place.data());
    }
  }
  galois::multiply(std::move(rows), inputs, lost, layout.data_bytes());
  return std::make_shared<CodedObject>(bytes, ByteView(*bytes).first(info.bytes), info, stripes);
}

}  // namespace tessera::transfer
