#include "transfer/coding/stripe_buffer.h"

#include "transfer/coding/repair.h"

namespace tessera::transfer {
namespace {

using wire::kPieceBytes;

class InPlace final : public PartBuffer {
 public:
  explicit InPlace(ByteSpan bytes) : bytes_(bytes) {}
  void write(uint32_t offset, ByteView bytes) override {
    copy_bytes(bytes, bytes_.subspan(offset));
  }
  ByteView bytes() override { return bytes_; }

 private:
  ByteSpan bytes_;
};

}  // namespace

void StripeBuffer::write(uint32_t piece, ByteView bytes) {
  assert(piece < layout_.pieces() && bytes.size() == kPieceBytes);
  bytes_.resize(layout_.sent_bytes());
  copy_bytes(bytes, ByteSpan(bytes_).subspan(size_t{piece} * kPieceBytes));
}

StripePtr StripeBuffer::finish(const std::vector<bool>& present) {
  RangeSet missing;
  std::map<uint32_t, RepairCode::Symbol> symbols;
  for (uint32_t piece = 0; piece < layout_.pieces(); ++piece) {
    const uint32_t offset = piece * kPieceBytes;
    if (piece < layout_.data_pieces) {
      if (!present[piece]) missing.add({offset, offset + kPieceBytes});
    } else if (present[piece] && !missing.empty()) {
      copy_bytes(ByteView(bytes_).subspan(offset, kPieceBytes),
                 symbols[piece - layout_.data_pieces]);
    }
  }
  bytes_.resize(layout_.data_bytes());
  InPlace data(bytes_);
  RepairCode(bytes_.size()).restore(symbols, data, missing);
  assert(missing.empty());
  return check_stripe(layout_, std::move(bytes_), digest_);
}

}  // namespace tessera::transfer
