#include "ledger/hash_batch.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tessera::ledger {
namespace {

TEST(HashBatch, GivesOpenSslsHashesForEveryLengthBesideAnyOther) {
  std::mt19937 random(1);
  Bytes bytes(700);
  std::ranges::generate(bytes, std::ref(random));
  for (size_t size = 0; size < 300; ++size) {
    std::vector<ByteView> messages(size % 37);
    for (ByteView& message : messages)
      message = ByteView(bytes).subspan(random() % 100).first(random() % 600);
    messages.push_back(ByteView(bytes).last(size));
    std::vector<Hash> once(messages.size());
    std::vector<Hash> twice(messages.size());
    sha256_each(messages, once);
    sha256d_each(messages, twice);
    for (size_t i = 0; i < messages.size(); ++i) {
      ASSERT_EQ(once[i], sha256(messages[i])) << messages[i].size();
      ASSERT_EQ(twice[i], sha256d(messages[i])) << messages[i].size();
    }
  }
}

}  // namespace
}  // namespace tessera::ledger
