#include "model/on_path.h"

#include "wire/channel.h"

namespace tessera::model {
namespace {

bool holds_announcement(ByteView datagram) {
  const auto type = wire::type_of(datagram);
  if (type != wire::Type::poll_reply) return type == wire::Type::notice;
  const auto sealed = wire::Sealed::split(datagram);
  const auto reply = sealed ? wire::parse<wire::PollReply>(sealed->payload) : std::nullopt;
  return reply && reply->state == wire::PollReply::State::changed;
}

}  // namespace

DatagramKind::DatagramKind(ByteView datagram)
    : type(datagram.size() > 1 ? datagram[1] : 0), announces(holds_announcement(datagram)) {}

}  // namespace tessera::model
