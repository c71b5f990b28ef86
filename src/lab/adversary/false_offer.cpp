#include "adversary/false_offer.h"

#include "transfer/coding/packer.h"
#include "transfer/coding/prepared_block.h"

namespace tessera::adversary {
namespace {

// One chunk that may claim anything.
struct Upload {
  static constexpr wire::Type kType = wire::Type::upload;
  wire::DataHeader header;
  uint32_t offset = 0;
  uint16_t size = 0;
  ByteView bytes;
  TESSERA_FIELDS(header, offset, size, bytes)
};

void vandalise(wire::Channel& channel, const wire::Request& request, ByteView part,
               model::Dice& dice) {
  const auto end = static_cast<uint32_t>(part.size());
  for (int count = 0; count < 6; ++count) {
    Bytes bytes(dice.one_of<size_t>({1, 100, wire::kPieceBytes}));
    dice.fill(bytes);
    const auto size = static_cast<uint16_t>(bytes.size());
    const Upload upload{
        .header = {.part = dice.chance(0.7) ? request.part : wire::Part(dice.below(5)),
                   .left = static_cast<uint8_t>(dice.roll()),
                   .token = request.token},
        .offset = dice.one_of<uint32_t>({0, 1, end - size, end - 1, end, UINT32_MAX - 10}),
        .size = dice.one_of<uint16_t>({size, size, size, 0, UINT16_MAX}),
        .bytes = bytes};
    channel.send(upload);
    channel.send(upload);
  }
}

}  // namespace

FalseOffer FalseOffer::of(Bytes body, Manner manner, Bytes sketch) {
  const wire::BlockInfo info = transfer::describe_bytes(body, sketch.size());
  return {info, std::move(body), std::move(sketch), manner};
}

void FalseOffer::answer(wire::Channel& channel, const wire::Request& request,
                        model::Dice& dice) const {
  if (request.part > wire::Part::sketch || manner == Manner::silent) return;
  const ByteView part = request.part == wire::Part::body ? body : sketch;
  if (manner == Manner::vandal) return vandalise(channel, request, part, dice);

  const auto limit = static_cast<uint32_t>(part.size() / (manner == Manner::willing ? 1 : 2));
  std::vector<wire::Range> ranges;
  for (const wire::Range& asked : request.ranges) {
    if (asked.begin < limit) ranges.push_back({asked.begin, std::min(asked.end, limit)});
  }
  if (!transfer::ranges_fit(ranges, part.size())) return;
  const uint32_t withheld =
      transfer::count_datagrams({request.ranges.data(), request.ranges.size()}) -
      transfer::count_datagrams(ranges);
  transfer::TrainBuffer buffer;
  transfer::Packer packer({.part = request.part, .token = request.token}, part, ranges,
                          manner == Manner::half ? 0 : withheld);
  while (!packer.done()) packer.send_train(channel, buffer);
}

Bytes flipped(const ledger::Block& block) {
  Bytes bytes(block.bytes().begin(), block.bytes().end());
  bytes[(bytes.size() + sizeof(ledger::Header)) / 2] ^= 1;
  return bytes;
}

Bytes mutant_of(const ledger::Block& block, miner::Mutation mutation) {
  std::optional<Bytes> mutant = miner::mutate(block, mutation);
  return mutant ? *std::move(mutant) : flipped(block);
}

}  // namespace tessera::adversary
