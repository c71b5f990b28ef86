#include "sim/forger.h"

#include "sim/world.h"

namespace tessera::sim {

std::optional<wire::Announcement> announcement_in(const Packet& packet) {
  if (const auto notice = sealed_message<wire::Notice>(packet)) {
    return wire::peek<wire::Announcement>(notice->announcement);
  }
  const auto reply = sealed_message<wire::PollReply>(packet);
  return reply ? wire::peek<wire::Announcement>(reply->rest) : std::nullopt;
}

wire::Session session_of_member(const wire::SecretKey& member, const wire::SecretKey& relay) {
  return wire::member_session(*member.agree(relay.public_key()), member.public_key(),
                              relay.public_key());
}

std::optional<wire::Secret> Forger::secret_of(const Packet& packet, const wire::Sealed& sealed) {
  const HostId relay = sealed.to_client() ? packet.from : packet.to;
  if (relay >= world_.relays.size()) return std::nullopt;
  const wire::SecretKey& key = world_.relay_keys[relay];
  if (sealed.envelope.epoch != 0) {
    const wire::Secret secret = wire::derive_secret(key.master_secret(), sealed.credential());
    return sealed.authentic(secret) ? std::optional(secret) : std::nullopt;
  }
  std::vector<wire::Secret>& secrets = member_secrets_[relay];
  if (secrets.empty()) {
    for (const auto* keys : {&world_.relay_keys, &world_.pool_keys}) {
      for (const auto& member : *keys) secrets.push_back(session_of_member(member, key).secret);
    }
  }
  const auto found = std::ranges::find_if(
      secrets, [&](const wire::Secret& secret) { return sealed.authentic(secret); });
  return found == secrets.end() ? std::nullopt : std::optional(*found);
}

std::optional<wire::Channel> Forger::channel_back(const Packet& packet, wire::Outbox& outbox) {
  const auto sealed = wire::Sealed::split(packet.bytes);
  const auto secret = sealed ? secret_of(packet, *sealed) : std::nullopt;
  if (!secret) return std::nullopt;
  return wire::Channel{.outbox = &outbox,
                       .session = {sealed->credential(), *secret},
                       .to_client = true,
                       .counter = sealed->envelope.counter};
}

bool Forger::reseal(Packet& packet, wire::Type type, ByteView payload,
                    std::optional<uint32_t> counter) {
  const auto sealed = wire::Sealed::split(packet.bytes);
  const auto secret = sealed ? secret_of(packet, *sealed) : std::nullopt;
  if (!secret) return false;
  wire::Channel channel{.session = {sealed->credential(), *secret},
                        .to_client = sealed->to_client(),
                        .pass = sealed->envelope.pass,
                        .counter = counter.value_or(sealed->envelope.counter)};
  wire::DatagramBuffer buffer;
  Writer out(buffer);
  channel.begin(out, type);
  out.write(payload.first(std::min(payload.size(), wire::kMaxPayload)));
  channel.end(out);
  packet.bytes.assign(out.written().begin(), out.written().end());
  return true;
}

}  // namespace tessera::sim
