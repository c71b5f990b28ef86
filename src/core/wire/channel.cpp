#include "wire/channel.h"

namespace tessera::wire {

uint64_t siphash(const Secret& key, ByteView bytes) {
  SipHash hash(key);
  size_t at = 0;
  for (uint64_t word = 0; at + sizeof word <= bytes.size(); at += sizeof word) {
    std::memcpy(&word, bytes.data() + at, sizeof word);
    hash.add(word);
  }
  uint64_t tail = 0;
  for (size_t i = 0; at + i < bytes.size(); ++i) tail |= uint64_t{bytes[at + i]} << (8 * i);
  return hash.finish(bytes.size(), tail);
}

std::optional<Sealed> Sealed::split(ByteView datagram) {
  constexpr size_t kOverhead = sizeof(Envelope) + kMacBytes;
  if (datagram.size() < kOverhead || datagram.size() > kMaxDatagram || datagram[0] != kVersion) {
    return std::nullopt;
  }
  return Sealed{Reader(datagram).get<Envelope>(),
                datagram.subspan(sizeof(Envelope), datagram.size() - kOverhead), datagram};
}

bool Sealed::authentic(const Secret& secret) const {
  return siphash(secret, whole.first(whole.size() - kMacBytes)) ==
         Reader(whole.last(kMacBytes)).get<uint64_t>();
}

Secret toggle_hidden(const Secret& secret, const Secret& carrier, const Credential& ticket) {
  const Secret pad = derive_secret(carrier, ticket);
  return {secret.k0 ^ pad.k0, secret.k1 ^ pad.k1};
}

void Channel::begin(Writer& out, Type type) {
  out.put(Envelope{
      .version = kVersion,
      .type = static_cast<uint8_t>(static_cast<uint8_t>(type) | (to_client ? kToClient : 0)),
      .epoch = session.credential.epoch,
      .pass = pass,
      .id = session.credential.id,
      .admitted = session.credential.admitted,
      .counter = counter++});
}

void Channel::end(Writer& out) const { out.put(siphash(session.secret, out.written())); }

}  // namespace tessera::wire
