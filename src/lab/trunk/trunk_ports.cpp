#include "trunk/trunk_ports.h"

namespace tessera::trunk {
namespace {

// As much as a turn at a socket gives.
constexpr size_t kBytesPerTurn = 4 << 20;

}  // namespace

swarm::Port TrunkPorts::open(const wire::Endpoint& address, uint32_t owner, uint16_t local) {
  terminal_.open_door(client_door(board_.lines().at(address).client));
  holders_[address] = {owner, local};
  return {address};
}

bool TrunkPorts::drain(const std::function<void(swarm::Packet*)>& take) {
  return terminal_.receive(kBytesPerTurn, [&](const Train& train) {
    const auto holder = holders_.find(train.to);
    if (holder == holders_.end()) return;
    swarm::Packet* packet = pool_.copy_of(train.bytes);
    packet->at = train.at;
    packet->path = {train.from, holder->second.local};
    packet->owner = holder->second.owner;
    packet->peer = train.sender;
    packet->stride = train.stride;
    packet->port = train.to.port;
    train.sender.kind == swarm::Peer::Kind::client ? handed_.push(packet) : take(packet);
  });
}

void TrunkPorts::send(const Train& train) {
  if (const auto way = board_.way(train.from, train.to))
    terminal_.send(way->part, way->door, train);
}

void TrunkPorts::send_train(const swarm::Port& from, const wire::Endpoint& to, ByteView train,
                            size_t stride) {
  send({monotonic_now(), from.endpoint, to, train, stride});
}

bool TrunkPorts::send_later(const swarm::Port& from, swarm::Packet* packet) {
  send({packet->at, from.endpoint, packet->path.remote, packet->bytes(), packet->stride,
        packet->peer});
  pool_.give_back(packet);
  return true;
}

}  // namespace tessera::trunk
