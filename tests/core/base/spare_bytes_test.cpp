#include "base/spare_bytes.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/time.h"

namespace tessera {
namespace {

TEST(SpareBytes, AfterALullTheNextBlockOfAboutThatSizeGetsTheSpare) {
  bytes_for_block(8'000'000);
  bytes_for_block(500'000);
  std::this_thread::sleep_for(600ms);
  keep_spare_bytes();
  EXPECT_EQ(bytes_for_block(4'000'000).capacity(), 4'000'000);
  const Bytes next = bytes_for_block(8'500'000);
  EXPECT_EQ(next.capacity(), 9'000'000);
  EXPECT_TRUE(next == Bytes(8'500'000));
  EXPECT_EQ(bytes_for_block(8'500'000).capacity(), 8'500'000);
}

}  // namespace
}  // namespace tessera
