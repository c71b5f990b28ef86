#include "runner/nap.h"

#include <gtest/gtest.h>

namespace tessera::runner {
namespace {

Bytes data_with(uint32_t left) {
  wire::DatagramBuffer buffer;
  Writer out(buffer);
  out.put(wire::kVersion);
  out.put(wire::Type::data);
  wire::encode(out, wire::DataHeader{.left = static_cast<uint8_t>(std::min(left, 255U))});
  return {out.written().begin(), out.written().end()};
}

struct Reading {
  uint32_t wakes = 0;
  uint32_t most_waiting = 0;
  Duration longest_wait{};
  Duration end_late{};
};

// A host that reads a reply whenever a datagram waits and it does not nap.
Reading read_reply(uint32_t datagrams, Duration gap) {
  Nap nap;
  Reading reading;
  const auto arrival = [&](uint32_t index) { return Instant{1h} + index * gap; };
  for (uint32_t next = 0; next < datagrams; ++reading.wakes) {
    const Instant now = std::max(arrival(next), nap.until());
    const uint32_t first = next;
    for (; next < datagrams && arrival(next) <= now; ++next)
      nap.on_datagram(data_with(datagrams - 1 - next), arrival(next));
    reading.most_waiting = std::max(reading.most_waiting, next - first);
    reading.longest_wait = std::max(reading.longest_wait, now - arrival(first));
    reading.end_late = now - arrival(datagrams - 1);
  }
  EXPECT_LE(nap.until(), arrival(datagrams - 1));
  return reading;
}

TEST(Nap, SparesMostWakeUpsAndDelaysNoReplysEnd) {
  for (const Duration gap : std::initializer_list<Duration>{10us, 200us, 1ms}) {
    const Reading reading = read_reply(216, gap);
    EXPECT_LT(reading.wakes, 30U);
    EXPECT_EQ(reading.end_late, 0s);
    EXPECT_LE(reading.longest_wait, Nap::kLongest);
    EXPECT_LE(reading.most_waiting, Nap::kMostDatagrams);
  }
}

TEST(Nap, TakesNoPauseForTheLinesPace) {
  Nap nap;
  for (int reply = 0; reply < 9; ++reply)
    nap.on_datagram(data_with(100), Instant{1h} + reply * 3ms);
  EXPECT_EQ(nap.until(), kLongAgo);
}

}  // namespace
}  // namespace tessera::runner
