#include "wire/keys.h"

#include <sodium.h>

#include <algorithm>

namespace tessera::wire {
namespace {

// Picks the fastest implementations, and is needed before randomness is drawn.
[[maybe_unused]] const int kSodiumStarted = sodium_init();

// BLAKE2b under `key` of a label that keeps the uses apart, then the context.
template <Plain Result>
Result derive(ByteView key, std::string_view label, std::initializer_list<ByteView> context = {}) {
  crypto_generichash_state state;
  crypto_generichash_init(&state, key.data(), key.size(), sizeof(Result));
  crypto_generichash_update(&state, bytes_of_text(label).data(), label.size());
  for (const ByteView part : context) crypto_generichash_update(&state, part.data(), part.size());
  Result result{};
  crypto_generichash_final(&state, reinterpret_cast<uint8_t*>(&result), sizeof result);
  return result;
}

Session derive_session(const Seed& shared, std::string_view label,
                       std::initializer_list<ByteView> context) {
  const auto words = derive<std::array<uint64_t, 3>>(shared, label, context);
  return {.credential = {.id = words[0] | 1}, .secret = {words[1], words[2]}};
}

std::optional<Seed> multiply(const Seed& secret, const Seed& point) {
  Seed shared;
  if (crypto_scalarmult(shared.data(), secret.data(), point.data()) != 0) return std::nullopt;
  return shared;
}

std::optional<Seed> multiply(const Seed& secret, const PublicKey& key) {
  Seed point;
  if (crypto_sign_ed25519_pk_to_curve25519(point.data(), key.bytes.data()) != 0) {
    return std::nullopt;
  }
  return multiply(secret, point);
}

}  // namespace

uint16_t PublicKey::epoch() const { return std::max<uint16_t>(Reader(bytes).get<uint16_t>(), 1); }

bool PublicKey::verify(ByteView message, const Signature& signature) const {
  return crypto_sign_verify_detached(signature.data(), message.data(), message.size(),
                                     bytes.data()) == 0;
}

SecretKey::SecretKey(const Seed& seed) {
  crypto_sign_seed_keypair(public_.bytes.data(), signing_.data(), seed.data());
  crypto_sign_ed25519_sk_to_curve25519(agreeing_.data(), signing_.data());
}

Seed SecretKey::random_seed() {
  Seed seed;
  randombytes_buf(seed.data(), seed.size());
  return seed;
}

Signature SecretKey::sign(ByteView message) const {
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), signing_.data());
  return signature;
}

Secret SecretKey::master_secret() const { return derive<Secret>(signing_, "tessera tickets"); }

std::optional<Seed> SecretKey::agree(const PublicKey& other) const {
  return multiply(agreeing_, other);
}

std::optional<Seed> SecretKey::agree_once(const Seed& one_time_public) const {
  return multiply(agreeing_, one_time_public);
}

Session member_session(const Seed& shared, const PublicKey& sender, const PublicKey& receiver) {
  return derive_session(shared, "tessera member", {sender.bytes, receiver.bytes});
}

Session join_session(const Seed& shared, const Seed& one_time_public) {
  return derive_session(shared, "tessera join", {one_time_public});
}

std::optional<JoinSecret> start_join(const Seed& randomness, const PublicKey& relay) {
  const std::optional<Seed> shared = multiply(randomness, relay);
  if (!shared) return std::nullopt;
  JoinSecret join;
  crypto_scalarmult_base(join.one_time_public.data(), randomness.data());
  join.session = join_session(*shared, join.one_time_public);
  return join;
}

}  // namespace tessera::wire
