#include "transfer/coding/prepared_block.h"

#include "transfer/coding/repair.h"
#include "transfer/coding/sketch.h"

namespace tessera::transfer {

wire::BlockInfo describe_bytes(ByteView body, size_t sketch_bytes) {
  return {.header = Reader(body).get<ledger::Header>(),
          .body_bytes = static_cast<uint32_t>(body.size()),
          .sketch_bytes = static_cast<uint32_t>(sketch_bytes),
          .digests = segment_digests(body)};
}

PreparedBlock::PreparedBlock(ledger::BlockPtr block, Split split)
    : block_(std::move(block)),
      split_(std::move(split)),
      sketch_(make_sketch(*block_)),
      info_(describe_bytes(block_->bytes(), sketch_.size())) {}

PreparedBlock::PreparedBlock(const wire::BlockInfo& info, ledger::BlockPtr block)
    : block_(std::move(block)), sketch_(make_sketch(*block_)), info_(info) {
  assert(info.header == block_->header() && info.body_bytes == block_->bytes().size() &&
         info.sketch_bytes == sketch_.size());
}

ByteView PreparedBlock::bytes(wire::Part part) const {
  if (part == wire::Part::body) return block_->bytes();
  if (part == wire::Part::body_repair) {
    return repair(wire::Part::body, RepairCode(info_.body_bytes).requestable_symbols());
  }
  return part == wire::Part::sketch ? ByteView(sketch_) : ByteView();
}

ByteView PreparedBlock::repair(wire::Part part, uint32_t symbols) const {
  Bytes& repair = part == wire::Part::body ? body_repair_ : sketch_repair_;
  const RepairCode code(bytes(part).size());
  repair.reserve(size_t{code.max_symbols()} * wire::kPieceBytes);  // Earlier views stay valid.
  code.extend(bytes(part), symbols, repair);
  return ByteView(repair).first(size_t{std::min(symbols, code.max_symbols())} * wire::kPieceBytes);
}

}  // namespace tessera::transfer
