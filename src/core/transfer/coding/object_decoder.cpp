#include "transfer/coding/object_decoder.h"

#include "transfer/coding/repair.h"

namespace tessera::transfer {

ObjectDecoder::ObjectDecoder(Assembler& assembler, const wire::Manifest& manifest,
                             wire::Object object)
    : assembler_(assembler),
      block_(manifest.info.header.hash()),
      info_(manifest.of(object)),
      layout_(info_.bytes) {
  assert(info_.bytes > 0);
}

ObjectDecoder::Outcome ObjectDecoder::add(size_t stripe, uint32_t offset, ByteView piece) {
  const uint32_t number = offset / wire::kPieceBytes;
  if (object_ || stripe >= wire::kCodedStripes || checked_[stripe] || number >= layout_.pieces() ||
      offset % wire::kPieceBytes != 0 || piece.size() != wire::kPieceBytes) {
    return Outcome::ignored;
  }
  Open& open = open_[stripe];
  if (!open.buffer)
    open = {assembler_.make_stripe(block_, info_, stripe), std::vector<bool>(layout_.pieces())};
  if (open.present[number]) return Outcome::ignored;
  open.present[number] = true;
  open.buffer->write(number, piece);
  if (++open.count < layout_.data_pieces || !RepairCode(layout_.data_bytes()).suffice(open.present))
    return Outcome::taken;

  checked_[stripe] = open.buffer->finish(open.present);
  forget(stripe);
  if (!checked_[stripe]) return Outcome::wrong;
  if (std::cmp_less(std::popcount(checked()), layout_.needed)) return Outcome::checked;
  object_ = assembler_.restore(info_, checked_);
  open_ = {};
  return Outcome::whole;
}

void ObjectDecoder::forget(size_t stripe) { open_.at(stripe) = {}; }

RangeSet ObjectDecoder::missing(size_t stripe) const {
  RangeSet missing({0, layout_.sent_bytes()});
  for (uint32_t offset = 0; const bool present : open_.at(stripe).present) {
    if (present) missing.remove({offset, offset + wire::kPieceBytes});
    offset += wire::kPieceBytes;
  }
  return missing;
}

StripePtr ObjectDecoder::stripe(size_t index) const {
  return object_ ? object_->stripe(index) : checked_.at(index);
}

uint16_t ObjectDecoder::checked() const {
  unsigned bits = 0;
  for (size_t i = 0; i < checked_.size(); ++i) bits |= checked_[i] ? 1U << i : 0;
  return static_cast<uint16_t>(bits);
}

}  // namespace tessera::transfer
