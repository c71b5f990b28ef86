#include "ledger/hash.h"

// OpenSSL's plain contexts live on the stack. Its EVP interface allocates on every
// initialisation, even of a reused context, and most of a block's hashes are of 32 or 64 bytes.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/ripemd.h>
#include <openssl/sha.h>

#include <algorithm>
#include <random>

namespace tessera::ledger {
namespace {

uint64_t folded_product(uint64_t a, uint64_t b) {
  const __uint128_t product = static_cast<__uint128_t>(a) * b;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

std::array<uint64_t, 6> draw_table_key() {
  std::random_device device;
  std::array<uint64_t, 6> key{};
  for (uint64_t& word : key) word = std::uniform_int_distribution<uint64_t>()(device);
  return key;
}

}  // namespace

std::string Hash::hex() const {
  auto reversed = bytes;
  std::ranges::reverse(reversed);
  return to_hex(reversed);
}

std::optional<Hash> Hash::from_hex(std::string_view text) {
  const std::optional<Bytes> decoded = tessera::from_hex(text);
  if (!decoded || decoded->size() != sizeof(Hash)) return std::nullopt;
  Hash hash;
  std::ranges::reverse_copy(*decoded, hash.bytes.begin());
  return hash;
}

Hash sha256(std::initializer_list<ByteView> parts) {
  SHA256_CTX context;
  SHA256_Init(&context);
  for (const ByteView part : parts) SHA256_Update(&context, part.data(), part.size());
  Hash hash;
  SHA256_Final(hash.bytes.data(), &context);
  return hash;
}

Hash sha256d(std::initializer_list<ByteView> parts) { return sha256(sha256(parts).bytes); }
Hash sha256(ByteView bytes) { return sha256({bytes}); }
Hash sha256d(ByteView bytes) { return sha256d({bytes}); }

KeyHash hash160(ByteView bytes) {
  const Hash inner = sha256(bytes);
  KeyHash hash{};
  RIPEMD160(inner.bytes.data(), inner.bytes.size(), hash.data());
  return hash;
}

size_t table_hash(const Hash& hash, uint64_t extra) noexcept {
  static const std::array<uint64_t, 6> key = draw_table_key();
  const auto words = std::bit_cast<std::array<uint64_t, 4>>(hash.bytes);
  return folded_product(folded_product(words[0] ^ key[0], words[1] ^ key[1]) ^ extra ^ key[4],
                        folded_product(words[2] ^ key[2], words[3] ^ key[3]) ^ key[5]);
}

}  // namespace tessera::ledger
