#include "slowpath/clients/small_blocks.h"

#include "transfer/coding/block_slices.h"
#include "transfer/coding/packer.h"

namespace tessera::slowpath {
namespace {

// Other old blocks wait behind these, for 0.1 s at worst. Peers may have twice as many.
constexpr size_t kMostLoading = 1024;

}  // namespace

void SmallBlocks::answer(wire::Channel& channel, const wire::AskBlocks& ask, Instant now) {
  if (loading_ >= (channel.to_client ? 1 : 2) * kMostLoading || !headers_.admits(channel, 0, now))
    return;
  wire::Describe others;
  std::vector<ledger::Hash> small;
  size_t bytes = 0;
  for (const ledger::Hash& hash : ask.blocks) {
    const std::optional<wire::BlockInfo> info = inventory_.describe(hash);
    if (info && info->body_bytes <= wire::kSmallBlockBytes) {
      small.push_back(hash);
      bytes += info->body_bytes;
    } else {
      others.blocks.push_back(hash);
    }
  }
  headers_.answer(channel, others, now);
  if (small.empty()) return;

  const auto datagrams = static_cast<uint32_t>(1 + bytes / wire::kPieceBytes);
  headers_.account(channel, datagrams, now);
  context_.port.charge(size_t{datagrams} * transfer::kWireBytesPerDatagram, now);
  loading_ += small.size();
  wire::Channel later = channel;
  later.counter = static_cast<uint32_t>(context_.random());
  const auto blocks = std::make_shared<std::vector<ledger::BlockPtr>>();
  context_.host.run(
      Host::Worker::archive,
      [&chain = context_.chain, small, blocks] {
        for (const ledger::Hash& hash : small) {
          if (const auto loaded = chain.load(hash)) blocks->push_back(loaded->block());
        }
      },
      [this, later, blocks, count = small.size()](Instant /*now*/) mutable {
        loading_ -= count;
        transfer::send_slices(later, *blocks);
      });
}

}  // namespace tessera::slowpath
