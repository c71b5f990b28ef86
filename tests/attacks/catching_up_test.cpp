// Clients and relays that are far behind, on the production code from end to end.
#include "attacks/story.h"
#include "wire/small_blocks.h"

namespace tessera::sim {
namespace {

// One relay has a chain, and someone 200 ms from it has none of that.
class CatchingUp : public testing::Test {
 protected:
  explicit CatchingUp(size_t relays = 1)
      : world({.relays = relays, .block_bytes = 5000, .has_deadlines = false}) {}

  void TearDown() override { EXPECT_FALSE(world.observer.violation()); }

  // Returns how long a link of this rate needs for their bytes.
  Duration mine(size_t count, size_t bytes, double mbit) {
    double bits = 0;
    while (blocks.size() < count) {
      const uint32_t time = world.blocks.best().header.time + 1;
      blocks.push_back(&world.blocks.mine({.bytes = bytes, .time = time}));
      bits += 8.0 * static_cast<double>(blocks.back()->bytes.size());
    }
    world.relay(0).preload();
    line = {mbit, mbit};
    return from_seconds(bits / 1e6 / mbit);
  }
  bool a_client_has_all_within(Duration limit) {
    if (!world.relay(0).slow_running()) world.relay(0).start();
    world.run_for(kResyncTime);
    ClientHost& client =
        world.add_client({.line = line, .history = static_cast<uint32_t>(blocks.size() - 1)});
    world.network.link(world.relay(0).host(), client.host()).delay = 100ms;
    client.start();
    world.run_for(limit);
    return std::ranges::all_of(blocks, [&](const Block* block) { return client.holds(*block); });
  }
  bool a_relay_has_all_within(Duration limit) {
    world.network.set_line(world.relay(1).host(), line);
    world.network.link(world.relay(0).host(), world.relay(1).host()).delay = 100ms;
    world.start_all();
    return world.run_until([&] { return world.relay(1).holds(*blocks.back()); }, limit);
  }

  World world;
  std::vector<const Block*> blocks;
  Line line;
};

class CatchingUpWithAPeer : public CatchingUp {
 protected:
  CatchingUpWithAPeer() : CatchingUp(2) {}
};

TEST_F(CatchingUp, SmallBlocksFillHalfOfAFarLink) {
  EXPECT_TRUE(a_client_has_all_within(2 * mine(1500, 4000, 5)));
}

TEST_F(CatchingUp, BlocksTooLargeToBeSentWholeFillHalfOfAFarLink) {
  EXPECT_TRUE(a_client_has_all_within(2 * mine(400, 5000, 2)));
}

// Admission, the tip, and the first replies of headers take the three seconds.
TEST_F(CatchingUp, EmptyBlocksFillHalfOfAFarLink) {
  EXPECT_TRUE(a_client_has_all_within(3s + 2 * mine(10'000, 0, 5)));
}

TEST_F(CatchingUpWithAPeer, ARelayFillsHalfOfAThinFarLink) {
  EXPECT_TRUE(a_relay_has_all_within(2 * mine(1000, 2000, 2)));
}

TEST_F(CatchingUpWithAPeer, ARelayReplaysEmptyBlocksInTheTimeThatItIsGranted) {
  constexpr int kBlocks = 10'000;
  mine(kBlocks, 0, 100);
  world.relay(1).job_time = 5ms;
  world.network.link(world.relay(0).host(), world.relay(1).host()).loss = 0.005;
  EXPECT_TRUE(a_relay_has_all_within(kResyncTime + kBlocks * scenario::replay_time(0)));
  // However many wait, each is looked at a few times.
  EXPECT_LT(world.relay(1).report().events["quarantine_reviews"], 10U * kBlocks);
}

TEST_F(CatchingUp, FromARelayThatSendsNoBlockWhole) {
  const Interference released(world.network, {{~Hosts{}, only(0), Harm::none, [](Packet& packet) {
                                                 return wire::type_of(packet.bytes) !=
                                                        wire::Type::ask_blocks;
                                               }}});
  mine(300, 1000, 5);
  EXPECT_TRUE(a_client_has_all_within(15s));
}

class LossyCatchUp : public Story, public testing::WithParamInterface<int> {
 protected:
  LossyCatchUp() : Story({.block_bytes = kBlockBytes, .has_deadlines = false}) {}

  bool catches_up(size_t bytes, Duration limit) {
    publish(mine());
    node.stop();
    std::vector<const Block*> missed;
    while (missed.size() < 240) missed.push_back(&publish(mine({.bytes = bytes})));
    for (const RelayHost& relay : world.relays)
      world.network.link(node.host(), relay.id()) = {.delay = GetParam() * 1ms, .loss = 0.42};
    node.start();
    const auto held = [&](const Block* block) { return node.holds(*block); };
    return world.run_until([&] { return std::ranges::all_of(missed, held); }, limit);
  }
};
INSTANTIATE_TEST_SUITE_P(DelayMs, LossyCatchUp, testing::Values(1, 25, 100));

TEST_P(LossyCatchUp, EmptyBlocksDoNotComeOneByOne) { EXPECT_TRUE(catches_up(0, 30s)); }

// Blocks of 30 KB need half as long.
TEST_P(LossyCatchUp, BlocksOfAFewDatagramsAreNoSlowerThanLargerOnes) {
  EXPECT_TRUE(catches_up(8000, 130s));
}

TEST_F(CatchingUpWithAPeer, WholeBlocksWithWrongBytesAreFetchedAgain) {
  Forger forger(world);
  size_t altered = 0;
  const Interference lies(world.network,
                          {{only(0), ~Hosts{}, Harm::none, [&](Packet& packet) {
                              if (auto slice = sealed_message<wire::BlockSlice>(packet)) {
                                Bytes bytes(slice->bytes.begin(), slice->bytes.end());
                                bytes[bytes.size() / 2] ^= 1;
                                slice->bytes = bytes;
                                forger.reseal(packet, wire::Type::block_slice, encoded(*slice));
                                ++altered;
                              }
                              return true;
                            }}});
  mine(200, 1000, 5);
  EXPECT_TRUE(a_relay_has_all_within(15s));
  EXPECT_TRUE(a_client_has_all_within(15s));
  EXPECT_GT(altered, 100U);
}

using Backlog = Story;

TEST_F(Backlog, AnInvalidBlockEndsARunAndCondemnsWhatIsBuiltOnIt) {
  auto chain = world.blocks.mine_branch(publish(mine()), 20);
  const Block& bad =
      world.blocks.mine({.parent = chain.back()->hash, .flaw = miner::Flaw::overpay});
  chain.push_back(&bad);
  std::ranges::copy(world.blocks.mine_branch(bad, 150), std::back_inserter(chain));
  RelayHost& relay = world.relay(0);
  world.observer.expect_backlog(chain.size());
  // The first block keeps each relay busy until the others have come.
  for (RelayHost& each : world.relays) each.job_time = 4s;
  for (const Block* block : chain) pool.submit(*block);
  ASSERT_TRUE(world.run_until([&] { return relay.report().quarantined_blocks > 0; }, 1s));
  world.run_for(100ms);
  for (RelayHost& each : world.relays) each.job_time = 1ms;
  world.run_for(10s);
  slowpath::Report report = relay.report();
  EXPECT_GT(report.events["runs_accepted"], 0U);
  EXPECT_EQ(report.tip, bad.parent->hash);
  EXPECT_EQ(report.events["rejected"], 151U);
  EXPECT_EQ(report.quarantined_blocks, 0U);
}

}  // namespace
}  // namespace tessera::sim
