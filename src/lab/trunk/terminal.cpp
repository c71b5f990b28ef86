#include "trunk/terminal.h"

#include "base/error.h"

namespace tessera::trunk {
namespace {

// The short form of the train's bytes follows.
struct TrainHead {
  int64_t at = 0;  // by part 0's clock
  wire::Endpoint from{};
  wire::Endpoint to{};
  uint32_t sender = 0;
  uint16_t size = 0;
  uint16_t stride = 0;
  swarm::Peer::Kind sender_kind{};
  uint8_t sender_address = 0;
  uint16_t unused = 0;
};

}  // namespace

Terminal::Terminal(Trunk& trunk, const Corpus& corpus)
    : trunk_(trunk), corpus_(corpus), inbox_(trunk.make_inbox()), outgoing_(trunk.hosts().size()) {}

void Terminal::send(uint32_t part, uint32_t door, const Train& train) {
  frame_.clear();
  append_plain(
      frame_,
      TrainHead{(train.at + trunk_.clock_ahead()).time_since_epoch().count(), train.from, train.to,
                train.sender.index, static_cast<uint16_t>(train.bytes.size()),
                static_cast<uint16_t>(train.stride), train.sender.kind, train.sender.address});
  corpus_.shorten(train.bytes, frame_);
  append_frame(outgoing_[part].frames, door, frame_);
  outgoing_[part].train_bytes += train.bytes.size();
}

void Terminal::flush() {
  for (uint32_t part = 0; part < outgoing_.size(); ++part) {
    auto& [frames, train_bytes] = outgoing_[part];
    if (frames.empty()) continue;
    trunk_.carry(part, frames, std::exchange(train_bytes, 0));
    frames.clear();
  }
}

bool Terminal::receive(size_t most_bytes, const std::function<void(const Train&)>& take) {
  if (unread_.empty()) {
    inbox_.take(incoming_);
    unread_ = incoming_;
  }
  for (size_t taken = 0; !unread_.empty() && taken < most_bytes;) {
    Reader frames(unread_);
    Reader in(frames.take(frames.get<FrameHead>().size));
    unread_ = frames.rest();
    const auto head = in.get<TrainHead>();
    const ByteSpan bytes = ByteSpan(expanded_).first(head.size);
    if (bytes.empty() || head.stride == 0 || !corpus_.expand(in.rest(), bytes))
      throw InputError("a malformed train came over the trunk");
    take({Instant(Duration(head.at)) - trunk_.clock_ahead(),
          head.from,
          head.to,
          bytes,
          head.stride,
          {head.sender, head.sender_kind, head.sender_address}});
    taken += bytes.size();
  }
  return unread_.empty();
}

}  // namespace tessera::trunk
