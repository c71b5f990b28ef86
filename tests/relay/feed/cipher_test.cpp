#include "feed/cipher.h"

#include <gtest/gtest.h>

namespace tessera::feed {
namespace {

using Fault = Cipher::Fault;

constexpr wire::Seed kListed{1};
constexpr wire::Seed kAlsoListed{2};

struct End {
  Cipher cipher;
  Line plain{};
  Stream raw{};

  Bytes output() {
    Stream out;
    for (size_t before = SIZE_MAX; std::exchange(before, out.size()) != out.size();)
      cipher.seal(plain.out, out);
    return {out.bytes().begin(), out.bytes().end()};
  }
  Fault input(ByteView bytes) {
    raw.append(bytes);
    return cipher.open(raw, plain.in);
  }
};

End front_with(const wire::Seed& secret) { return {{Cipher::End::front, {secret}}}; }
End slow_path() { return {{Cipher::End::slow_path, {kListed, kAlsoListed}}}; }

class FeedCipher : public testing::Test {
 protected:
  FeedCipher() {
    front.plain.out.append(text);
    greeting = front.output();
    EXPECT_EQ(slow.input(greeting), Fault::none);
    EXPECT_EQ(front.input(slow.output()), Fault::none);
  }
  const Bytes text = Bytes(3 * Cipher::kRecordBytes, 'k');
  End front = front_with(kAlsoListed);
  End slow = slow_path();
  Bytes greeting;
};

TEST_F(FeedCipher, CarriesBytesHiddenHoweverTheyAreCut) {
  EXPECT_FALSE(slow.cipher.proven());
  const Bytes sent = front.output();
  EXPECT_TRUE(std::ranges::search(sent, Bytes(8, 'k')).empty());
  for (ByteView rest = sent; !rest.empty();) {
    const ByteView piece = rest.first(std::min<size_t>(rest.size(), 7001));
    ASSERT_EQ(slow.input(piece), Fault::none);
    rest = rest.subspan(piece.size());
  }
  EXPECT_TRUE(std::ranges::equal(slow.plain.in.bytes(), text));
  EXPECT_EQ(slow.cipher.proven(), kAlsoListed);
}

TEST_F(FeedCipher, AStrangerGetsNoByte) {
  End other = slow_path();
  EXPECT_EQ(other.input(front_with({3}).output()), Fault::unknown_key);
  EXPECT_TRUE(other.output().empty());
  EXPECT_EQ(slow_path().input(Bytes(100, 'G')), Fault::no_feed);
}

TEST_F(FeedCipher, ARecordedFeedCannotBePlayedAgain) {
  End later = slow_path();
  EXPECT_EQ(later.input(greeting), Fault::none);
  EXPECT_EQ(later.input(front.output()), Fault::forged);
  EXPECT_FALSE(later.cipher.proven());
}

TEST_F(FeedCipher, NothingCanBeReflected) {
  EXPECT_EQ(front_with(kAlsoListed).input(greeting), Fault::unknown_key);
  EXPECT_EQ(front.input(front.output()), Fault::forged);
}

TEST_F(FeedCipher, ARecordCannotBeLeftOut) {
  const Bytes sent = front.output();
  EXPECT_EQ(slow.input(ByteView(sent).subspan(sent.size() / 3)), Fault::forged);
  EXPECT_TRUE(slow.plain.in.empty());
}

}  // namespace
}  // namespace tessera::feed
