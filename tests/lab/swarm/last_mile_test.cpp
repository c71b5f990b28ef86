#include "swarm/last_mile.h"

#include <gmock/gmock.h>

#include <numeric>

#include "swarm/lag_meter.h"
#include "transfer/coding/packer.h"

namespace tessera::swarm {
namespace {

constexpr Instant kStart{1s};

TEST(Lane, SpacesPacketsAtItsRateAndQueuesAHundredMilliseconds) {
  Counters counters;
  Lane lane({.downlink_mbit = 10}, Direction::to_client, SmallDice(1, 0), counters);
  for (int i = 1; i <= 101; ++i) ASSERT_EQ(lane.carry(1250, kStart), kStart + i * 1ms);
  EXPECT_EQ(lane.carry(1250, kStart), kNever);
  EXPECT_EQ(counters.queue_drops, 1);
  EXPECT_EQ(lane.carry(1250, kStart + 1ms), kStart + 102ms);
  // An idle link saves up no credit.
  EXPECT_EQ(lane.carry(1250, kStart + 5s), kStart + 5s + 1ms);
}

TEST(Lane, EachDirectionHasItsOwnCap) {
  Counters counters;
  Lane lane({.downlink_mbit = 10, .uplink_mbit = 1}, Direction::from_client, SmallDice(1, 0),
            counters);
  EXPECT_EQ(lane.carry(1250, kStart), kStart + 10ms);
}

TEST(Lane, LosesWhatIsLargerThanTheMtu) {
  Counters counters;
  Lane lane({.mtu = 1280}, Direction::to_client, SmallDice(1, 0), counters);
  EXPECT_EQ(lane.carry(1280, kStart), kStart);
  EXPECT_EQ(lane.carry(1281, kStart), kNever);
}

TEST(Lane, LosesItsShare) {
  for (const double loss : {0.0, 0.005, 0.3, 1.0}) {
    Counters counters;
    Lane lane({.loss = loss}, Direction::to_client, SmallDice(7, 0), counters);
    int lost = 0;
    for (int i = 0; i < 400'000; ++i) lost += lane.carry(100, kStart) == kNever ? 1 : 0;
    EXPECT_NEAR(lost, 400'000 * loss, 40'000 * loss);
  }
}

using Parts = std::vector<std::pair<size_t, Duration>>;  // datagrams, and when they are out

Parts carried(const LinkSpec& spec, Counters& counters) {
  Parts parts;
  Lane(spec, Direction::from_client, SmallDice(1, 0), counters)
      .carry_train(Bytes(size_t{50} * 1222), 1222, 28, kStart, [&](ByteView part, Instant exit) {
        parts.emplace_back(part.size() / 1222, exit - kStart);
      });
  return parts;
}

TEST(Lane, KeepsATrainWholeUnlessItIsSlowOrLosesAPart) {
  Counters counters;
  EXPECT_EQ(carried({.uplink_mbit = 200}, counters), (Parts{{50, 2500us}}));
  EXPECT_EQ(carried({.uplink_mbit = 80}, counters), (Parts{{25, 3125us}, {25, 6250us}}));
  size_t passed = 0;
  for (const auto& [datagrams, exit] : carried({.loss = 0.2}, counters)) passed += datagrams;
  EXPECT_GT(counters.lost, 0);
  EXPECT_EQ(passed + counters.lost, 50);
}

TEST(LinkQueue, HandsOverEachDatagramOfATrainAtItsOwnTimeAndNeverEarly) {
  Counters counters;
  PacketPool pool;
  LinkQueue queue(Lane({.downlink_mbit = 8}, Direction::to_client, SmallDice(1, 0), counters),
                  pool);
  // With their headers, datagrams of 1,000, 1,000 and 500 bytes.
  for (int i = 0; i < 2; ++i) {
    Packet* train = pool.copy_of(Bytes(972 + 972 + 472));
    train->stride = 972;
    train->at = kStart;
    train->path.remote = *wire::parse_endpoint("127.0.0.1:1");
    queue.push(train);
  }
  std::vector<Duration> exits;
  const auto note = [&](const wire::Path&, ByteView, Instant exit) {
    exits.push_back(exit - kStart);
  };
  const auto no_run = [](const wire::Path&, const transfer::Pieces&) { return false; };
  queue.deliver(kStart + 1ms - 1ns, note, no_run);
  EXPECT_TRUE(exits.empty());
  queue.deliver(kStart + 3500us, note, no_run);
  EXPECT_THAT(exits, testing::ElementsAre(1ms, 2ms, 2500us, 3500us));
  EXPECT_EQ(queue.next_exit(), kStart + 4500us);
  queue.deliver(kStart + 1s, note, no_run);
  EXPECT_EQ(exits.size(), 6);
  EXPECT_EQ(queue.next_exit(), kNever);
}

TEST(LinkQueue, RunsHaveTheBytesAndTimesOfTheirDatagrams) {
  Bytes stripe(50 * size_t{wire::kPieceBytes});
  std::iota(stripe.begin(), stripe.end(), 0);
  const wire::Range all{0, static_cast<uint32_t>(stripe.size())};
  wire::Channel channel{.to_client = true};
  transfer::TrainBuffer buffer;
  const auto train = transfer::Packer({.token = 7}, stripe, {&all, 1}).pack_train(channel, buffer);

  size_t runs = 0;
  const auto arrivals = [&](bool takes_runs) {
    Counters counters;
    PacketPool pool;
    LinkQueue queue(
        Lane({.loss = 0.1, .downlink_mbit = 50}, Direction::to_client, SmallDice(1, 0), counters),
        pool);
    for (int i = 0; i < 2; ++i) {
      Packet* packet = pool.fold(train.bytes, train.stride, stripe);
      packet->at = kStart;
      queue.push(packet);
    }
    std::vector<std::pair<Bytes, Instant>> pieces;
    const auto take = [&](const wire::Path&, ByteView bytes, Instant exit) {
      pieces.emplace_back(Bytes(bytes.end() - wire::kPieceBytes, bytes.end()), exit);
    };
    const auto take_run = [&](const wire::Path& path, const transfer::Pieces& run) {
      const Duration gap = (run.last - run.first) / std::max(run.count() - 1, 1U);
      for (uint32_t i = 0; takes_runs && i < run.count(); ++i)
        take(path, run.bytes.first(size_t{i + 1} * wire::kPieceBytes), run.first + i * gap);
      runs += takes_runs ? 1 : 0;
      return takes_runs;
    };
    for (Instant now = kStart; queue.next_exit() != kNever; now += 3ms)
      queue.deliver(now, take, take_run);
    EXPECT_EQ(pieces.size() + counters.lost, 100);
    return pieces;
  };
  EXPECT_EQ(arrivals(true), arrivals(false));
  EXPECT_THAT(runs, testing::AllOf(testing::Gt(2), testing::Lt(30)));
}

TEST(LagHistogram, NeverUnderstatesAPercentile) {
  LagHistogram histogram;
  for (int i = 1; i <= 1000; ++i) histogram.add(i * 1ms, {});
  const Lag lag = histogram.summary();
  EXPECT_GE(lag.median, 500ms);
  EXPECT_LE(lag.median, 625ms);
  EXPECT_GE(lag.p99, 990ms);
  EXPECT_EQ(lag.worst, 1s);
  EXPECT_EQ(LagHistogram().summary().p99, 0s);
}

}  // namespace
}  // namespace tessera::swarm
