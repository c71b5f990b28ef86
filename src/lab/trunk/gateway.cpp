#include "trunk/gateway.h"

namespace tessera::trunk {

Gateway::Gateway(Trunk& trunk, const Corpus& corpus, const Switchboard& board, uint32_t number)
    : terminal_(trunk, corpus) {
  for (const auto& [port, line] : board.lines()) {
    if (line.gateway != number) continue;
    index_[port] = stands_.size();
    stands_.push_back({sockets_.open_fixed(port, stands_.size()), board.way_to(line.client)});
  }
  terminal_.open_door(gateway_door(number));
  worker_->start([this] { return step(); });
}

Gateway::Usage Gateway::take_usage() {
  log_.check();
  Usage usage;
  worker_->call([&] {
    usage = {std::exchange(worst_lag_, {}), sockets_.drops() - counted_drops_};
    counted_drops_ += usage.drops;
  });
  return usage;
}

void Gateway::hold(const Train& train) {
  const auto stand = index_.find(train.from);
  if (stand == index_.end()) return;
  swarm::Packet* packet = pool_.copy_of(train.bytes);
  packet->at = train.at;
  packet->path.remote = train.to;
  packet->owner = stand->second;
  packet->stride = train.stride;
  waiting_.push(train.at, packet);
}

Instant Gateway::step() {
  const bool drained = sockets_.drain([this](swarm::Packet* packet) {
    const auto& [port, way] = stands_[packet->owner];
    terminal_.send(
        way.part, way.door,
        {packet->at, packet->path.remote, port.endpoint, packet->bytes(), packet->stride});
    pool_.give_back(packet);
  });
  terminal_.flush();
  terminal_.receive(SIZE_MAX, [this](const Train& train) { hold(train); });
  for (const Instant now = monotonic_now(); waiting_.next() <= now;) {
    swarm::Packet* packet = waiting_.pop();
    worst_lag_ = std::max(worst_lag_, now - packet->at);
    sockets_.send_train(stands_[packet->owner].port, packet->path.remote, packet->bytes(),
                        packet->stride);
    pool_.give_back(packet);
  }
  sockets_.flush();
  return drained ? waiting_.next() : swarm::Worker::kAtOnce;
}

}  // namespace tessera::trunk
