#include "adversary/rogue.h"

#include "wire/channel.h"

namespace tessera::adversary {
namespace {

constexpr Duration kTrickleGap = 250ms;

class Rogue final : public swarm::Middleman {
 public:
  Rogue(RogueOrder order, wire::Outbox& link) : order_(std::move(order)), link_(link) {}

  bool receive(const wire::Path& /*path*/, ByteView /*datagram*/, Instant now) override {
    note_time(now);
    return kind_ != RogueKind::leave;
  }

  Instant advance(Instant now) override {
    note_time(now);
    return kNever;
  }

  void send_train(const wire::Path& path, ByteView train, size_t stride) override {
    if (kind_ == RogueKind::leave) return;
    if (!kind_ || path.local != order_.serving_local) return link_.send_train(path, train, stride);
    if (kind_ == RogueKind::silent) return;
    if (wire::type_of(train) != wire::Type::data) return link_.send_train(path, train, stride);
    if (kind_ == RogueKind::corrupt) return send_corrupted(path, train, stride);
    if (now_ < next_trickle_) return;
    next_trickle_ = now_ + kTrickleGap;
    link_.send(path, train.first(std::min(stride, train.size())));
  }

 private:
  void note_time(Instant now) {
    now_ = now;
    kind_ = order_.kind_at(now);
  }

  void send_corrupted(const wire::Path& path, ByteView train, size_t stride) {
    Bytes wrong(train.begin(), train.end());
    for (size_t end = 0; end < wrong.size();) {
      end = std::min(end + stride, wrong.size());
      wrong[end - 1] ^= 1;
    }
    link_.send_train(path, wrong, stride);
  }

  RogueOrder order_;
  wire::Outbox& link_;
  Instant now_;
  std::optional<RogueKind> kind_;
  Instant next_trickle_ = kLongAgo;
};

}  // namespace

std::unique_ptr<swarm::Middleman> rogue(RogueOrder order, wire::Outbox& link) {
  return std::make_unique<Rogue>(std::move(order), link);
}

}  // namespace tessera::adversary
