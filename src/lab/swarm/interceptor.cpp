#include "swarm/interceptor.h"

#include "wire/carried.h"

namespace tessera::swarm {

void Interceptor::tamper(Packet& packet) {
  for (size_t offset = 0; offset < packet.size; offset += packet.stride) {
    ByteSpan datagram = packet.datagram_at(offset);
    if (const auto carried = wire::Carried::split(datagram)) {
      model::tamper(datagram.first(datagram.size() - carried->rest.size()), dice_);
      datagram = datagram.last(carried->rest.size());
    }
    model::tamper(datagram, dice_);
  }
}

void Interceptor::remember(Packet& packet, Direction direction) {
  wire::DatagramBuffer buffer;
  const ByteView datagram = packet.read(0, buffer);
  kept_[{packet.peer, packet.path.local, direction}]
      .place_for(datagram, 1)
      .assign(datagram.begin(), datagram.end());
}

ByteView Interceptor::earlier(const Packet& like, Direction direction) {
  return pick({like.peer, like.path.local, direction}, false);
}

ByteView Interceptor::earlier_announcement(const Packet& like) {
  return pick({like.peer, like.path.local, Direction::to_client}, true);
}

ByteView Interceptor::pick(const PathKey& path, bool only_announcements) {
  const Bytes* picked = kept_[path].pick(dice_, only_announcements);
  return picked != nullptr ? ByteView(*picked) : ByteView{};
}

}  // namespace tessera::swarm
