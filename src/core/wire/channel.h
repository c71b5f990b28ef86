// Sealing, opening and sending datagrams. Nothing here allocates.
#pragma once

#include "wire/messages.h"

namespace tessera::wire {

using DatagramBuffer = std::array<uint8_t, kMaxDatagram>;

uint64_t siphash(const Secret& key, ByteView bytes);

// The type of a datagram of this version, without the kToClient bit.
inline std::optional<Type> type_of(ByteView datagram) {
  if (datagram.size() < 2 || datagram[0] != kVersion) return std::nullopt;
  return static_cast<Type>(datagram[1] & ~kToClient);
}

// Writes one of the messages that travel unsealed.
template <class Message>
ByteView frame(DatagramBuffer& buffer, const Message& message) {
  Writer out(buffer);
  out.put(kVersion);
  out.put(Message::kType);
  encode(out, message);
  return out.written();
}
// What follows the version and the type of an unsealed datagram.
inline ByteView unsealed_payload(ByteView datagram) { return datagram.subspan(2); }

// A sealed datagram taken apart, and not yet checked.
struct Sealed {
  Envelope envelope{};
  ByteView payload;
  ByteView whole;

  static std::optional<Sealed> split(ByteView datagram);
  Type type() const { return static_cast<Type>(envelope.type & ~kToClient); }
  bool to_client() const { return (envelope.type & kToClient) != 0; }
  Credential credential() const { return {envelope.id, envelope.admitted, envelope.epoch}; }
  bool authentic(const Secret& secret) const;
};

// Hides a ticket's secret under the session that carries it, or reveals it again.
Secret toggle_hidden(const Secret& secret, const Secret& carrier, const Credential& ticket);

bool fits(const auto& message) { return encoded_size(message) <= kMaxPayload; }

// The way to one other party: where to send, and how to seal.
struct Channel {
  Outbox* outbox = nullptr;
  Path path;
  Session session;
  bool to_client = false;
  Pass pass = 0;
  uint32_t counter = 0;  // start it at random, or a restart's datagrams look like repeats

  // begin and end bracket a payload that the caller writes to `out`.
  void begin(Writer& out, Type type);
  void end(Writer& out) const;

  // A message that passes on another party's bytes may not fit a datagram. It is then dropped, as a
  // path would drop it.
  template <class Message>
  void send(const Message& message, Type type = Message::kType) {
    if (!fits(message)) return;
    DatagramBuffer buffer;
    outbox->send(path, seal(buffer, message, type));
  }
  // One datagram, two times. Only for a receiver that drops repeats.
  template <class Message>
  void send_with_spare(const Message& message) {
    std::array<uint8_t, 2 * kMaxDatagram> buffer;
    const ByteView datagram = seal(ByteSpan(buffer).first(kMaxDatagram), message);
    copy_bytes(datagram, ByteSpan(buffer).subspan(datagram.size()));
    outbox->send_train(path, ByteView(buffer).first(2 * datagram.size()), datagram.size());
  }
  // Messages that are all of one size, as one train.
  template <class Message, size_t Most>
  void send_all(const List<Message, Most>& messages) {
    std::array<uint8_t, Most * kMaxDatagram> buffer;
    size_t size = 0;
    for (const Message& message : messages)
      size += seal(ByteSpan(buffer).subspan(size), message).size();
    if (size > 0) outbox->send_train(path, ByteView(buffer).first(size), size / messages.size());
  }
  // For a message whose loss would waste the data behind it.
  template <class Message>
  void send_twice(const Message& message) {
    send_all(List<Message, 2>{message, message});
  }
  template <class Message>
  ByteView seal(ByteSpan buffer, const Message& message, Type type = Message::kType) {
    Writer out(buffer);
    begin(out, type);
    encode(out, message);
    end(out);
    return out.written();
  }
};

}  // namespace tessera::wire
