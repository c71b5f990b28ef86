#include "swarm/last_mile.h"

namespace tessera::swarm {

Lane::Lane(const LinkSpec& spec, Direction direction, SmallDice dice, Counters& counters)
    : mtu_(spec.mtu == 0 ? SIZE_MAX : spec.mtu),
      loss_(spec.loss),
      line_(direction == Direction::to_client ? spec.downlink_mbit : spec.uplink_mbit),
      dice_(dice),
      counters_(counters) {}

void LinkQueue::push(Packet* packet) {
  packet->next = nullptr;
  if (front_ != nullptr) {
    back_ = back_->next = packet;
    return;
  }
  front_ = back_ = packet;
  find_next();
}

Instant LinkQueue::train_exit() const {
  if (front_ == nullptr) return kNever;
  const uint32_t behind = front_->datagrams() - offset_ / front_->stride - 1;
  return exit_ + behind * lane_.time_for(headers_ + front_->stride);
}

// Passes the front train's datagrams that are out by now, up to a loss. Unless the train is a run
// of pieces, that is just one.
LinkQueue::Run LinkQueue::next_run(Instant now) {
  Run run{offset_, 0, exit_, lane_.time_for(headers_ + front_->stride)};
  do {
    ++run.count;
    offset_ += front_->stride;
    exit_ = offset_ < front_->size ? lane_.carry(headers_ + front_->size_at(offset_), front_->at)
                                   : kNever;
  } while (front_->is_run && exit_ <= now);
  if (exit_ == kNever) offset_ += front_->stride;
  return run;
}

void LinkQueue::find_next() {
  while (front_ != nullptr && exit_ == kNever) {
    if (offset_ == 0) headers_ = header_bytes(front_->path.remote);
    for (; offset_ < front_->size; offset_ += front_->stride) {
      exit_ = lane_.carry(headers_ + front_->size_at(offset_), front_->at);
      if (exit_ != kNever) return;
    }
    pool_.give_back(std::exchange(front_, front_->next));
    offset_ = 0;
  }
}

}  // namespace tessera::swarm
