#include "feed/cipher.h"

#include <sodium.h>

namespace tessera::feed {
namespace {

using wire::Seed;

constexpr std::array kMagic{'t', 'e', 's', 's', 'e', 'r', 'a', ' ', 'f', 'e', 'e', 'd'};
constexpr size_t kTagBytes = crypto_aead_chacha20poly1305_ietf_ABYTES;

Seed keyed_hash(const Seed& key, ByteView bytes) {
  Seed hash;
  crypto_generichash(hash.data(), hash.size(), bytes.data(), bytes.size(), key.data(), key.size());
  return hash;
}

auto nonce_of(uint64_t record) {
  std::array<uint8_t, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> nonce{};
  copy_bytes(bytes_of(record), nonce);
  return nonce;
}

}  // namespace

Cipher::Cipher(End end, std::vector<Seed> secrets) : end_(end), secrets_(std::move(secrets)) {
  crypto_kx_keypair(one_time_public_.data(), one_time_secret_.data());
}

Cipher::Greeting Cipher::greeting(End from, const Seed& secret, const Seed& one_time_public) {
  Greeting made{kMagic, kVersion, one_time_public, {static_cast<uint8_t>(from)}};
  made.mac = keyed_hash(secret, bytes_of(made));
  return made;
}

Cipher::Fault Cipher::on_greeting(const Greeting& theirs) {
  if (theirs.magic != kMagic) return Fault::no_feed;
  if (theirs.version != kVersion) return Fault::other_version;
  const End other = end_ == End::front ? End::slow_path : End::front;
  std::erase_if(secrets_, [&](const Seed& secret) {
    return crypto_verify_32(greeting(other, secret, theirs.one_time_public).mac.data(),
                            theirs.mac.data()) != 0;
  });
  if (secrets_.empty()) return Fault::unknown_key;
  const auto agree =
      end_ == End::front ? crypto_kx_client_session_keys : crypto_kx_server_session_keys;
  if (agree(in_.key.data(), out_.key.data(), one_time_public_.data(), one_time_secret_.data(),
            theirs.one_time_public.data()) != 0)
    return Fault::forged;
  sodium_memzero(one_time_secret_.data(), one_time_secret_.size());
  for (Direction* each : {&in_, &out_}) each->key = keyed_hash(secrets_.front(), each->key);
  was_greeted_ = true;
  return Fault::none;
}

Cipher::Fault Cipher::open(Stream& raw, Stream& plain) {
  if (!was_greeted_) {
    if (raw.size() < sizeof(Greeting)) return Fault::none;
    const Fault fault = on_greeting(Reader(raw.take(sizeof(Greeting))).get<Greeting>());
    if (fault != Fault::none) return fault;
  }
  for (;;) {
    Reader in(raw.bytes());
    const ByteView record = in.take(in.get<uint16_t>());
    if (!in.ok()) return Fault::none;
    if (crypto_aead_chacha20poly1305_ietf_decrypt(
            plain.room(record.size()).data(), nullptr, nullptr, record.data(), record.size(),
            nullptr, 0, nonce_of(in_.records).data(), in_.key.data()) != 0)
      return Fault::forged;
    ++in_.records;
    plain.add(record.size() - kTagBytes);
    raw.take(sizeof(uint16_t) + record.size());
  }
}

void Cipher::seal(Stream& plain, Stream& raw) {
  if (!has_greeted_ && (end_ == End::front || was_greeted_)) {
    has_greeted_ = true;
    return raw.append(bytes_of(greeting(end_, secrets_.front(), one_time_public_)));
  }
  if (!was_greeted_ || plain.empty()) return;
  const ByteView content = plain.take(std::min(plain.size(), kRecordBytes));
  const auto size = static_cast<uint16_t>(content.size() + kTagBytes);
  raw.append(bytes_of(size));
  crypto_aead_chacha20poly1305_ietf_encrypt(raw.room(size).data(), nullptr, content.data(),
                                            content.size(), nullptr, 0, nullptr,
                                            nonce_of(out_.records++).data(), out_.key.data());
  raw.add(size);
}

std::optional<Seed> Cipher::proven() const {
  return in_.records > 0 ? std::optional(secrets_.front()) : std::nullopt;
}

std::string_view to_string(Cipher::Fault fault) {
  constexpr auto kWords = std::to_array<std::string_view>(
      {"", "the other end is no feed", "the other end is of a release with another feed",
       "its key is not listed, or its feed_key is wrong", "a record was not genuine"});
  return kWords.at(static_cast<size_t>(fault));
}

}  // namespace tessera::feed
