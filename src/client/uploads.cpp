#include "client/uploads.h"

#include "transfer/packer.h"

namespace tessera::client {
namespace {

// Enough to bring a relay over a split of a few minutes.
constexpr size_t kKeptBlocks = 16;
// Longer than a relay waits for a push, or for a reply that a full uplink queue has dropped.
constexpr Duration kReceiverPause = 400ms;

}  // namespace

Uploads::Item* Uploads::find(const ledger::Hash& hash) {
  const auto found =
      std::ranges::find_if(items_, [&](const Item& item) { return item.block->hash() == hash; });
  return found != items_.end() ? &*found : nullptr;
}

Uploads::Item& Uploads::keep(const ledger::BlockPtr& block, const wire::BlockInfo& info) {
  if (Item* kept = find(block->hash())) return *kept;
  while (std::cmp_greater_equal(std::ranges::count(items_, 0U, &Item::submissions), kKeptBlocks)) {
    items_.erase(std::ranges::find(items_, 0U, &Item::submissions));
  }
  return items_.emplace_back(Item{block, info});
}

void Uploads::on_request(const wire::Request& request, wire::RelayId relay, wire::Channel& channel,
                         Duration rtt, Instant now) {
  using State = wire::RequestStatus::State;
  Item* item = find(request.block);
  if (item != nullptr && !item->parcel)
    item->parcel = std::make_shared<transfer::Parcel>(item->block);
  const ByteView part = item != nullptr ? item->parcel->bytes(request.part) : ByteView();
  const std::span<const wire::Range> ranges(request.ranges.data(), request.ranges.size());
  if (item == nullptr || !transfer::ranges_fit(ranges, part.size())) {
    return channel.send(wire::RequestStatus{request.token, State::absent});
  }
  if (request.part == wire::Part::body) {
    const bool taken = now < item->receiver_until && item->receiver_bytes > kSharedUploadBytes;
    if (item->receiver != relay && taken) {
      return channel.send(wire::RequestStatus{request.token, State::busy, 200});
    }
    if (item->receiver != relay) item->receiver_bytes = 0;
    item->receiver = relay;
    for (const wire::Range& range : ranges) item->receiver_bytes += range.size();
    // A relay that keeps asking beyond the block's size does not keep the others waiting.
    if (item->receiver_bytes < 3 * part.size()) item->receiver_until = now + rtt + kReceiverPause;
  }
  thread_local transfer::TrainBuffer buffer;
  transfer::Packer packer({.part = request.part, .token = request.token}, part, ranges);
  while (!packer.done()) packer.send_train(channel, buffer);
}

void Uploads::on_first_answer(const ledger::Hash& hash, wire::RelayId relay, Instant now) {
  Item* item = find(hash);
  if (item != nullptr && item->receiver == relay && item->receiver_until != kLongAgo) {
    item->receiver_until = std::max(item->receiver_until, now + kReceiverPause);
  }
}

void Uploads::on_received(const ledger::Hash& hash, wire::RelayId relay) {
  Item* item = find(hash);
  if (item != nullptr && item->receiver == relay) item->receiver_until = kLongAgo;
}

}  // namespace tessera::client
