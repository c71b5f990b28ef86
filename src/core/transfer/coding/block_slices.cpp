#include "transfer/coding/block_slices.h"

namespace tessera::transfer {
namespace {

constexpr size_t kStartBytes = sizeof(ledger::Hash) + sizeof(uint16_t);
constexpr size_t kRoom = wire::kMaxPayload - sizeof(uint32_t) - sizeof(uint16_t) - sizeof(uint8_t);

}  // namespace

void send_slices(wire::Channel& channel, std::span<const ledger::BlockPtr> blocks) {
  wire::BlockSlice slice{.number = channel.counter};
  Bytes bytes;
  const auto room = [&] { return kRoom - slice.starts.size() * kStartBytes - bytes.size(); };
  const auto flush = [&] {
    slice.bytes = bytes;
    channel.send(slice);
    slice = {.number = slice.number + 1};
    bytes.clear();
  };
  const auto put = [&](ByteView& rest) {
    const size_t size = std::min(rest.size(), room());
    append(bytes, rest.first(size));
    rest = rest.subspan(size);
  };
  for (const ledger::BlockPtr& block : blocks) {
    ByteView rest = block->bytes().subspan(sizeof(ledger::Header));
    if (room() <= kStartBytes || slice.starts.size() == slice.starts.capacity()) flush();
    slice.starts.push_back({block->hash(), static_cast<uint16_t>(rest.size())});
    for (put(rest); !rest.empty(); slice.carried = static_cast<uint16_t>(bytes.size())) {
      flush();
      put(rest);
    }
  }
  if (!bytes.empty()) flush();
}

std::vector<SliceReader::Body> SliceReader::read(const wire::BlockSlice& slice) {
  std::vector<Body> bodies;
  const auto add = [&](ByteView bytes) {
    append(partial_.bytes, bytes);
    lacking_ -= bytes.size();
    if (lacking_ == 0) bodies.push_back(std::move(partial_));
  };
  Reader in(slice.bytes);
  const ByteView carried = in.take(slice.carried);
  const bool in_turn = std::exchange(next_, slice.number + 1) == slice.number;
  if (in_turn && !carried.empty() && carried.size() <= lacking_) {
    add(carried);
  } else {
    lacking_ = 0;
  }
  for (const auto& [block, bytes] : slice.starts) {
    partial_ = {block};
    lacking_ = bytes;
    add(in.take(std::min(lacking_, in.rest().size())));
  }
  return bodies;
}

}  // namespace tessera::transfer
