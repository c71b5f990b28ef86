#include "wire/encrypted.h"

#include <sodium.h>

namespace tessera::wire {
namespace {

constexpr size_t kNonceBytes = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
constexpr size_t kTagBytes = crypto_aead_xchacha20poly1305_ietf_ABYTES;
static_assert(kMaxPlaintext + kNonceBytes + kTagBytes == kMaxPayload);

struct Keys {
  Seed cipher;
  Seed nonce;
};

// Apart from the secret that seals, and from those of every other type.
Keys keys_for(const Secret& secret, Type type) {
  std::array<uint8_t, 19> label{"tessera encryption"};
  label.back() = static_cast<uint8_t>(type);
  Keys keys{};
  crypto_generichash(reinterpret_cast<uint8_t*>(&keys), sizeof keys, label.data(), label.size(),
                     bytes_of(secret).data(), sizeof secret);
  return keys;
}

}  // namespace

ByteView encrypt(const Secret& secret, Type type, ByteView plaintext, DatagramBuffer& buffer) {
  assert(plaintext.size() <= kMaxPlaintext);
  const Keys keys = keys_for(secret, type);
  uint8_t* const nonce = buffer.data();
  crypto_generichash(nonce, kNonceBytes, plaintext.data(), plaintext.size(), keys.nonce.data(),
                     keys.nonce.size());
  crypto_aead_xchacha20poly1305_ietf_encrypt(nonce + kNonceBytes, nullptr, plaintext.data(),
                                             plaintext.size(), nullptr, 0, nullptr, nonce,
                                             keys.cipher.data());
  return ByteView(buffer).first(kNonceBytes + plaintext.size() + kTagBytes);
}

std::optional<ByteView> decrypt(const Secret& secret, Type type, ByteView payload,
                                DatagramBuffer& buffer) {
  if (payload.size() < kNonceBytes + kTagBytes || payload.size() > kMaxPayload) return std::nullopt;
  const ByteView ciphertext = payload.subspan(kNonceBytes);
  if (crypto_aead_xchacha20poly1305_ietf_decrypt(buffer.data(), nullptr, nullptr, ciphertext.data(),
                                                 ciphertext.size(), nullptr, 0, payload.data(),
                                                 keys_for(secret, type).cipher.data()) != 0) {
    return std::nullopt;
  }
  return ByteView(buffer).first(ciphertext.size() - kTagBytes);
}

}  // namespace tessera::wire
