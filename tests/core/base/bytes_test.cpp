#include "base/bytes.h"

#include <gtest/gtest.h>

namespace tessera {

TEST(Hex, ReadsEitherCaseAndRefusesTheRest) {
  EXPECT_EQ(from_hex("0aFf"), (Bytes{0x0a, 0xff}));
  EXPECT_EQ(to_hex(Bytes{0x0a, 0xff}), "0aff");
  EXPECT_FALSE(from_hex("0af"));
  EXPECT_FALSE(from_hex("0g"));
}

TEST(Reader, StaysFailedAfterReadingPastTheEnd) {
  const Bytes bytes{1, 2, 3};
  Reader reader(bytes);
  EXPECT_EQ(reader.get<uint32_t>(), 0U);
  EXPECT_EQ(reader.get<uint8_t>(), 0U);
  EXPECT_FALSE(reader.ok());
}

TEST(CompactSize, RoundTripsAtEveryBoundaryAndRefusesPadding) {
  for (const uint64_t value : {0UL, 0xfcUL, 0xfdUL, 0xffffUL, 0x10000UL, 0x100000000UL}) {
    Bytes bytes;
    append_compact_size(bytes, value);
    Reader reader(bytes);
    EXPECT_EQ(reader.compact_size(), value);
    EXPECT_TRUE(reader.finished());
  }
  const Bytes padded{0xfd, 0x01, 0x00};
  Reader reader(padded);
  reader.compact_size();
  EXPECT_FALSE(reader.ok());
}

}  // namespace tessera
