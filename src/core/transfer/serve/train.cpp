#include "transfer/serve/train.h"

namespace tessera::transfer {
namespace {

thread_local TrainBuffer buffer;

}  // namespace

// An upload is sealed, which needs the channel.
Train::Train(wire::Channel& channel, std::shared_ptr<const void> owner)
    : channel_(channel),
      outbox_(channel.outbox),
      crew_(owner && channel.to_client ? dynamic_cast<wire::Crew*>(outbox_) : nullptr),
      order_{channel.path, std::move(owner)},
      joiner_(*outbox_, channel.path) {
  channel_.outbox = this;
}

Train::~Train() {
  channel_.outbox = outbox_;
  if (ordered_bytes_ > 0) crew_->send_made(channel_.path, std::move(order_));
}

void Train::send_train(const wire::Path& path, ByteView train, size_t stride) {
  if (crew_ == nullptr) return joiner_.send_train(path, train, stride);
  assert(order_.data.empty());
  order_.messages.emplace_back(Bytes(train.begin(), train.end()), stride);
  ordered_bytes_ += transfer::wire_bytes(path, train, stride);
}

uint32_t Train::add(Packer& packer, uint32_t most) {
  if (crew_ == nullptr) return packer.send_train(channel_, buffer, most);
  const uint32_t datagrams = std::min({most, packer.datagrams_left(), wire::kTrainPieces});
  order_.data.emplace_back(packer, datagrams);
  ordered_bytes_ += packer.skip(datagrams) + size_t{datagrams} * framing_bytes(channel_.path);
  return datagrams;
}

void Train::Order::operator()(wire::Outbox& outbox) {
  TrainJoiner joiner(outbox, path);
  for (const auto& [bytes, stride] : messages) joiner.send_train(path, bytes, stride);
  wire::Channel channel{.outbox = &joiner, .path = path, .to_client = true};
  for (auto& [packer, datagrams] : data) packer.send_train(channel, buffer, datagrams);
}

}  // namespace tessera::transfer
