#include "wire/encrypted.h"

#include <gtest/gtest.h>

namespace tessera::wire {
namespace {

constexpr Secret kSecret{1, 2};
constexpr Type kType = Type::marked_tx_data;

Bytes encrypted(const Bytes& plaintext) {
  DatagramBuffer buffer;
  const ByteView payload = encrypt(kSecret, kType, plaintext, buffer);
  return {payload.begin(), payload.end()};
}

TEST(Encryption, OpensOnlyUnchangedAndUnderItsOwnSecretAndType) {
  const Bytes plaintext(kMaxPlaintext, 7);
  const Bytes payload = encrypted(plaintext);
  EXPECT_EQ(payload.size(), kMaxPayload);
  DatagramBuffer buffer;
  EXPECT_EQ(to_hex(decrypt(kSecret, kType, payload, buffer).value()), to_hex(plaintext));
  EXPECT_FALSE(decrypt({1, 3}, kType, payload, buffer));
  EXPECT_FALSE(decrypt(kSecret, Type::marked_tx_list, payload, buffer));
  for (size_t at = 0; at < payload.size(); ++at) {
    Bytes changed = payload;
    changed[at] ^= 1;
    EXPECT_FALSE(decrypt(kSecret, kType, changed, buffer)) << at;
    EXPECT_FALSE(decrypt(kSecret, kType, ByteView(payload).first(at), buffer)) << at;
  }
}

// No state goes into it, so a restart cannot change this.
TEST(Encryption, MessagesThatDifferInOneBitShareNoKeystream) {
  Bytes plaintext(1000);
  const Bytes first = encrypted(plaintext);
  plaintext.back() = 1;
  const Bytes second = encrypted(plaintext);
  size_t equal = 0;
  for (size_t at = 0; at < first.size(); ++at) equal += first[at] == second[at];
  EXPECT_LT(equal, 20U);
}

}  // namespace
}  // namespace tessera::wire
