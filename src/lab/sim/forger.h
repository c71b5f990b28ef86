// Rewrites sealed datagrams with the secret that sealed them, as the sender itself could. With it,
// a tap turns an honest participant into a liar.
#pragma once

#include "sim/network.h"
#include "wire/channel.h"

namespace tessera::sim {

class World;

// The message in a sealed datagram of this type. Its seal is not checked.
template <class Message>
std::optional<Message> sealed_message(const Packet& packet, wire::Type type = Message::kType) {
  if (wire::type_of(packet.bytes) != type) return std::nullopt;
  const auto sealed = wire::Sealed::split(packet.bytes);
  return sealed ? wire::parse<Message>(sealed->payload) : std::nullopt;
}

// The announcement in a notice or in the reply to a poll. Its signature is not checked.
std::optional<wire::Announcement> announcement_in(const Packet& packet);

template <class Message>
Bytes encoded(const Message& message) {
  wire::DatagramBuffer buffer;
  Writer out(buffer);
  wire::encode(out, message);
  return {out.written().begin(), out.written().end()};
}

class Forger {
 public:
  explicit Forger(const World& world) : world_(world) {}

  // Replaces the type and the payload. False if the packet is not sealed under a ticket or a
  // roster key.
  bool reseal(Packet& packet, wire::Type type, ByteView payload,
              std::optional<uint32_t> counter = {});
  // The way back to the client that sent this to a relay.
  std::optional<wire::Channel> channel_back(const Packet& packet, wire::Outbox& outbox);

 private:
  std::optional<wire::Secret> secret_of(const Packet& packet, const wire::Sealed& sealed);

  const World& world_;
  std::map<HostId, std::vector<wire::Secret>> member_secrets_;  // by relay
};

// The session in which the holder of a roster key speaks to a relay.
wire::Session session_of_member(const wire::SecretKey& member, const wire::SecretKey& relay);

}  // namespace tessera::sim
