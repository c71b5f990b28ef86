#include "swarm/interceptor.h"

#include "wire/channel.h"

namespace tessera::swarm {
namespace {

bool holds_announcement(ByteView datagram) {
  const auto type = wire::type_of(datagram);
  if (type != wire::Type::poll_reply) return type == wire::Type::notice;
  const auto sealed = wire::Sealed::split(datagram);
  const auto reply = sealed ? wire::parse<wire::PollReply>(sealed->payload) : std::nullopt;
  return reply && reply->state == wire::PollReply::State::changed;
}

}  // namespace

void Interceptor::tamper(Packet& packet) {
  for (size_t offset = 0; offset < packet.size; offset += packet.stride) {
    const ByteSpan datagram = packet.datagram_at(offset);
    datagram[dice_.below(datagram.size())] ^= 1 + dice_.below(UINT8_MAX);
  }
}

void Interceptor::remember(Packet& packet, Direction direction) {
  const ByteView datagram = packet.datagram_at(0);
  if (datagram.size() < 2) return;
  const bool announces = holds_announcement(datagram);
  auto& kinds = kept_[{packet.peer, packet.path.local, direction}];
  auto kind = std::ranges::find_if(kinds, [&](const Kept& kept) {
    return kept.type == datagram[1] && kept.announces == announces;
  });
  if (kind == kinds.end()) kind = kinds.insert(kind, {datagram[1], announces});
  kind->datagram.assign(datagram.begin(), datagram.end());
}

ByteView Interceptor::earlier(const Packet& like, Direction direction) {
  return pick({like.peer, like.path.local, direction}, false);
}

ByteView Interceptor::earlier_announcement(const Packet& like) {
  return pick({like.peer, like.path.local, Direction::to_client}, true);
}

ByteView Interceptor::pick(const PathKey& path, bool only_announcements) {
  ByteView picked;
  uint64_t candidates = 0;
  for (const Kept& kept : kept_[path]) {
    if (only_announcements && !kept.announces) continue;
    if (dice_.below(++candidates) == 0) picked = kept.datagram;
  }
  return picked;
}

}  // namespace tessera::swarm
