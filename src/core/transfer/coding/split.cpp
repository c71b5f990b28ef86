#include "transfer/coding/split.h"

namespace tessera::transfer {

Split::Split(const ledger::Block& block, const std::function<bool(const ledger::BlockTx&)>& has)
    : bits_(bytes_for(block)) {
  for (size_t i = 1; i < block.transactions().size(); ++i) {
    if (has(block.transactions()[i])) bits_[i / 8] |= 1U << i % 8;
  }
}

RangeSet Split::ranges(const ledger::Block& block) const {
  RangeSet ranges;
  for (size_t i = 1; i < std::min(block.transactions().size(), 8 * bits_.size()); ++i) {
    const ledger::BlockTx& transaction = block.transactions()[i];
    if ((bits_[i / 8] >> i % 8 & 1) != 0)
      ranges.add({transaction.offset, transaction.offset + transaction.size});
  }
  return ranges;
}

void Split::send(wire::Channel& channel, const ledger::Hash& block) const {
  constexpr size_t kPageBytes = wire::Split::kPageBytes;
  const wire::DataHeader header{.part = wire::Split::kPart, .token = token_of(block)};
  for (uint32_t at = 0; at < bits_.size(); at += kPageBytes) {
    const ByteView page = ByteView(bits_).subspan(at, std::min(kPageBytes, bits_.size() - at));
    channel.send_twice(wire::Split{header, at, static_cast<uint16_t>(page.size()), page});
  }
}

}  // namespace tessera::transfer
