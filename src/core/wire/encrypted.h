// Messages that only the two ends of a session can read, by XChaCha20-Poly1305.
//
// The nonce is a keyed hash of the message, so two messages never share one, whatever happens to
// counters, clocks or random numbers in a restart or a restored machine image. The path still sees
// each message's type and size, and when one is sent again.
#pragma once

#include "wire/channel.h"

namespace tessera::wire {

// What is left beside the nonce and the tag.
inline constexpr size_t kMaxPlaintext = kMaxPayload - 24 - 16;

// Both return the part of `buffer` that they wrote; decrypt() nothing if the payload is not
// genuine.
ByteView encrypt(const Secret& secret, Type type, ByteView plaintext, DatagramBuffer& buffer);
std::optional<ByteView> decrypt(const Secret& secret, Type type, ByteView payload,
                                DatagramBuffer& buffer);

// A Message as it travels.
template <class Message>
struct Encrypted {
  static constexpr Type kType = Message::kType;
  ByteView payload;
  TESSERA_FIELDS(payload)

  // A ByteView in the result points into `buffer`.
  std::optional<Message> open(const Secret& secret, DatagramBuffer& buffer) const {
    const std::optional<ByteView> plaintext = decrypt(secret, kType, payload, buffer);
    return plaintext ? parse<Message>(*plaintext) : std::nullopt;
  }
};

template <class Message>
void send_encrypted(Channel& channel, const Message& message) {
  std::array<uint8_t, kMaxPlaintext> plaintext;
  Writer out(plaintext);
  encode(out, message);
  DatagramBuffer buffer;
  channel.send(
      Encrypted<Message>{encrypt(channel.session.secret, Message::kType, out.written(), buffer)});
}

}  // namespace tessera::wire
