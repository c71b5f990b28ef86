#include "transfer/tracking/holder.h"

namespace tessera::transfer {

Duration Holder::timeout(Instant now) const {
  const Source* best = path(now);
  return best != nullptr ? best->path.timeout() + best->path.margin() : kRetryLimit;
}

void Holder::describe(std::span<const ledger::Hash> blocks, Instant now, bool whole) const {
  Source* best = blocks.empty() ? nullptr : path(now);
  while (best != nullptr && !blocks.empty()) {
    wire::Describe message;
    const auto some = blocks.first(std::min(blocks.size(), message.blocks.capacity()));
    message.blocks.assign(some.begin(), some.end());
    best->channel.send(message, whole ? wire::AskBlocks::kType : wire::Describe::kType);
    blocks = blocks.subspan(some.size());
  }
}

}  // namespace tessera::transfer
