#include "base/hex.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <numeric>

namespace tessera {
namespace {

TEST(HexVectors, EveryByteAndLengthGoesThereAndBackInEitherCase) {
  Bytes all(300);
  std::iota(all.begin(), all.end(), 0);
  for (; !all.empty(); all.erase(all.begin())) {
    const std::string text = fmt::format("{:02x}", fmt::join(all, ""));
    EXPECT_EQ(hex_between("[", all, "]]"), "[" + text + "]]");
    EXPECT_EQ(from_hex(text), all);
    EXPECT_EQ(from_hex(fmt::format("{:02X}", fmt::join(all, ""))), all);
  }
}

TEST(HexVectors, EveryOtherCharacterIsRefusedInEveryPlace) {
  for (int character = 0; character < 256; ++character) {
    for (size_t place = 0; place < 70; ++place) {
      std::string text(70, 'a');
      text[place] = static_cast<char>(character);
      EXPECT_EQ(from_hex(text).has_value(), std::isxdigit(character) != 0) << text;
    }
  }
}

}  // namespace
}  // namespace tessera
