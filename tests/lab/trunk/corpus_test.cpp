#include "trunk/corpus.h"

#include <gtest/gtest.h>

#include "model/dice.h"

namespace tessera::trunk {
namespace {

class CorpusTest : public testing::Test {
 protected:
  Bytes noise(size_t size) {
    Bytes bytes(size);
    for (uint8_t& byte : bytes) byte = dice_.roll();
    return bytes;
  }
  // The size of the short form, which must give the bytes back.
  static size_t round_trip(const Corpus& corpus, const Bytes& bytes) {
    Bytes short_form;
    corpus.shorten(bytes, short_form);
    Bytes back(bytes.size());
    EXPECT_TRUE(corpus.expand(short_form, back));
    EXPECT_EQ(back, bytes);
    return short_form.size();
  }

  model::SmallDice dice_{1, 2};
  Bytes text_ = noise(500'000);
  Corpus corpus_{std::array<ByteView, 1>{text_}};
};

TEST_F(CorpusTest, ATrainOfDataShrinksToItsHeadsAtAnyOffset) {
  for (const size_t first : {0, 1, 777, 436'280}) {
    Bytes train;
    for (size_t piece = 0; piece < 54; ++piece) {
      append(train, noise(20));
      append(train, ByteView(text_).subspan(first + piece * 1180, 1180));
    }
    EXPECT_LE(round_trip(corpus_, train), 54U * 28);
  }
}

TEST_F(CorpusTest, AnyMixtureComesBackExactly) {
  for (int round = 0; round < 300; ++round) {
    Bytes bytes;
    while (dice_.below(8) > 0 && bytes.size() < 60'000) {
      append(bytes, noise(dice_.below(40)));
      const ByteView rest = ByteView(text_).subspan(dice_.below(text_.size()));
      append(bytes, rest.first(std::min<size_t>(rest.size(), dice_.below(2000))));
      if (!bytes.empty()) bytes[dice_.below(bytes.size())] ^= 1;
    }
    EXPECT_LE(round_trip(corpus_, bytes), bytes.size() + 8);
    round_trip(Corpus({}), bytes);
  }
  round_trip(corpus_, noise(UINT16_MAX));
}

TEST_F(CorpusTest, AShortFormThatDoesNotFitIsRefused) {
  Bytes short_form;
  corpus_.shorten(ByteView(text_).last(1000), short_form);
  Bytes out(1001);
  EXPECT_TRUE(corpus_.expand(short_form, ByteSpan(out).first(1000)));
  EXPECT_FALSE(corpus_.expand(short_form, out));
  EXPECT_FALSE(corpus_.expand(short_form, ByteSpan(out).first(999)));
  EXPECT_FALSE(corpus_.expand(ByteView(short_form).first(7), ByteSpan(out).first(1000)));
  const Corpus shorter(std::array{ByteView(text_).first(text_.size() - 1)});
  EXPECT_FALSE(shorter.expand(short_form, ByteSpan(out).first(1000)));
  EXPECT_NE(shorter.digest(), corpus_.digest());
}

}  // namespace
}  // namespace tessera::trunk
