// Full blocks over links that have little more than the time to carry them.
#include "story.h"

namespace tessera::sim {
namespace {

class ThinLinks : public Story {
 protected:
  static constexpr size_t kFullBytes = 1'500'000;

  ThinLinks() : Story({.block_bytes = kFullBytes}) {}

  ClientHost& settle(const ClientSpec& spec, Duration delay) {
    ClientHost& client = world.add_client(spec);
    for (const RelayHost& relay : world.relays) {
      world.network.link(client.host(), relay.id()).delay = delay;
      world.network.link(relay.id(), client.host()).delay = delay;
    }
    client.start();
    world.run_for(2s);
    return client;
  }
};

// The datagrams alone take 4.3 s.
TEST_F(ThinLinks, AClientsFirstBlockKeepsItsLinkBusy) {
  settle({.line = {.down_mbit = 3}}, 40ms);
  const Block& block = mine({.bytes = kFullBytes});
  pool.submit(block);
  EXPECT_TRUE(arrives(block, 4700ms));
}

// When a whole herd is slow, its questions would add to the load.
TEST_F(ThinLinks, ASlowDownloadThatMovesAsksForNoDescriptions) {
  ClientHost& slow = settle({.line = {.down_mbit = 3}}, 40ms);
  size_t questions = 0;
  const auto count = apply({{only(slow.host()), relays(), Harm::none, [&](Packet& packet) {
                               questions += wire::type_of(packet.bytes) == wire::Type::describe;
                               return true;
                             }}});
  const Block& block = mine({.bytes = kFullBytes});
  pool.submit(block);
  EXPECT_TRUE(arrives(block, 5s));
  EXPECT_EQ(questions, 0U);
}

// The datagrams alone take 2.6 s for each relay that fetches them.
TEST_F(ThinLinks, APoolUploadsItsBlockOnce) {
  ClientHost& thin = settle({.pool_key = 1, .line = {.up_mbit = 5}}, 20ms);
  const Block& block = mine({.bytes = kFullBytes});
  thin.submit(block);
  EXPECT_TRUE(arrives(block, 3500ms));
}

// From 50 ms away, a holder keeps the uplink's queue nearly full.
TEST_F(ThinLinks, AThinUplinkIsKeptBusy) {
  ClientHost& thin = settle({.pool_key = 1, .line = {.up_mbit = 5}}, 27ms);
  const Block& block = mine({.bytes = kFullBytes});
  thin.submit(block);
  const auto held = [&](const RelayHost& relay) { return relay.holds(block); };
  EXPECT_TRUE(world.run_until([&] { return std::ranges::any_of(world.relays, held); }, 2950ms));
}

// The datagrams alone take 65 ms, and a request would add 200.
TEST_F(ThinLinks, AWideUplinkDoesNotWaitToBeAskedForAnUnseenBlock) {
  ClientHost& wide = settle({.pool_key = 1, .line = {.up_mbit = 200}}, 100ms);
  const Block& block = mine({.bytes = kFullBytes});
  wide.submit(block);
  const auto given = [&] {
    return std::ranges::any_of(world.relays, [&](const auto& relay) { return relay.holds(block); });
  };
  EXPECT_TRUE(world.run_until(given, 300ms));
}

TEST_F(ThinLinks, AFarClientsLastRequestsHaveSparesThatAreServedOnce) {
  ClientHost& far = settle({.line = {.down_mbit = 50}}, 100ms);
  std::set<Bytes> seen;
  const auto loses_every_other = [&](Packet& packet) {
    return wire::type_of(packet.bytes) != wire::Type::request ||
           !seen.insert(packet.bytes).second || seen.size() % 2 == 0;
  };
  const Interference tap = apply({{only(far.host()), relays(), Harm::none, loses_every_other}});
  const Block& block = mine({.bytes = kFullBytes});
  pool.submit(block);
  const Time began = world.now();
  ASSERT_TRUE(arrives(block, 5s));
  EXPECT_GT(seen.size(), 5U);
  EXPECT_LT(far.client().counters().duplicate_bytes, kFullBytes / 10);
  EXPECT_LE(to_seconds(world.now() - began), 1);
  EXPECT_EQ(far.client().counters().timeouts, 0U);
}

TEST_F(ThinLinks, AFarClientThatLosesEveryOtherRequestIsServedOnceAndSoon) {
  ClientHost& far = settle({.line = {.down_mbit = 50}}, 100ms);
  std::set<uint64_t> seen;
  const auto loses_every_other = [&](Packet& packet) {
    if (wire::type_of(packet.bytes) != wire::Type::request) return true;
    const auto request = wire::parse<wire::Request>(wire::Sealed::split(packet.bytes)->payload);
    return !seen.insert(request->token).second || seen.size() % 2 == 0;
  };
  const Interference tap = apply({{only(far.host()), relays(), Harm::none, loses_every_other}});
  const Block& block = mine({.bytes = kFullBytes});
  pool.submit(block);
  // Three of the losses follow each other, and each costs a round trip of 200 ms.
  EXPECT_TRUE(arrives(block, 1400ms));
  EXPECT_GT(seen.size(), 5U);
  EXPECT_LE(far.client().counters().timeouts, (seen.size() + 1) / 2);
  EXPECT_LT(far.client().counters().duplicate_bytes, kFullBytes / 10);
}

TEST_F(ThinLinks, AFarClientThatMissedFourteenBlocksSoonHasThem) {
  ClientHost& far = settle({}, 100ms);
  auto away = separate(only(far.host()), relays());
  std::vector<const Block*> blocks;
  for (int count = 0; count < 14; ++count) {
    pool.submit(*blocks.emplace_back(&mine({.bytes = 900'000})));
    world.run_for(2s);
  }
  away.lift();
  const auto has_all = [&] {
    return std::ranges::all_of(blocks, [&](const Block* block) { return far.holds(*block); });
  };
  EXPECT_TRUE(world.run_until(has_all, 2500ms));
}

TEST_F(ThinLinks, AFarSlowLinksQueueIsNotOverrun) {
  settle({.line = {.down_mbit = 3}}, 150ms);
  for (int blocks = 0; blocks < 2; ++blocks) {
    const Block& block = mine({.bytes = kFullBytes});
    pool.submit(block);
    EXPECT_TRUE(arrives(block, 4900ms));
  }
}

TEST_F(ThinLinks, TransactionsOnTheirWayAheadMakeWayForABlock) {
  ClientHost& thin = settle({.pool_key = 1, .line = {.up_mbit = 5}}, 20ms);
  const Block& block = mine({.bytes = kFullBytes});
  thin.send_ahead(miner::loose_transactions(*mine({.bytes = kFullBytes}).block));
  thin.submit(block);
  EXPECT_TRUE(arrives(block, 3500ms));
}

TEST_F(ThinLinks, BlocksThatPiledUpDuringACutLeaveOldestFirst) {
  ClientHost& thin = settle({.pool_key = 1, .line = {.up_mbit = 10}}, 50ms);
  auto away = separate(only(thin.host()), relays());
  std::vector<const Block*> blocks;
  for (int count = 0; count < 9; ++count) {
    thin.submit(*blocks.emplace_back(&mine({.bytes = 200'000})));
    world.run_for(500ms);
  }
  away.lift();
  // The uplink needs 0.16 s for each.
  const Time healed = world.now();
  for (size_t i = 0; i < blocks.size(); ++i) {
    const auto held = [&](const RelayHost& relay) { return relay.holds(*blocks[i]); };
    const Time due = healed + kMeshDeadline + 160ms * static_cast<int>(i + 1);
    EXPECT_TRUE(
        world.run_until([&] { return std::ranges::any_of(world.relays, held); }, due - world.now()))
        << i;
  }
}

class FarStart : public ThinLinks {
 protected:
  ClientHost& start(Duration rtt) {
    ClientHost& far = world.add_client();
    for (const RelayHost& relay : world.relays)
      world.network.link(far.host(), relay.id()).delay = rtt / 2;
    far.start();
    return far;
  }
  bool a_block_gets_out(Duration rtt) {
    const Block& block = mine({.bytes = kFullBytes});
    start(rtt).submit(block);
    const auto held = [&](const RelayHost& relay) { return relay.holds(block); };
    return world.run_until([&] { return std::ranges::any_of(world.relays, held); }, 1990ms);
  }
};

// Hello, join, poll, headers and the body each take a round trip.
TEST_F(FarStart, AClientHasItsTipInTime) {
  publish(mine());
  const Block& tip = publish(mine({.bytes = kFullBytes}));
  start(900ms);
  EXPECT_TRUE(arrives(tip, 4990ms));
}

TEST_F(FarStart, ASubmitterBySatelliteGetsItsBlockOutInTime) {
  EXPECT_TRUE(a_block_gets_out(600ms));
}

TEST_F(FarStart, SoDoesOneThatIsStillFurther) { EXPECT_TRUE(a_block_gets_out(900ms)); }

TEST_F(FarStart, SoDoesOneWhoseWelcomeComesBeforeAnyCookie) {
  const auto is_no_cookie = [](Packet& packet) {
    return wire::type_of(packet.bytes) != wire::Type::cookie;
  };
  const auto no_cookies = apply({{~Hosts(), ~Hosts(), Harm::none, is_no_cookie}});
  EXPECT_TRUE(a_block_gets_out(900ms));
}

// Relays ask again and again for what never reaches them. The one that it does reach is farthest.
class SwallowedUploads : public ThinLinks,
                         public testing::WithParamInterface<std::tuple<bool, double, size_t>> {};

TEST_P(SwallowedUploads, LeaveTheUplinkToTheRelayThatGetsThem) {
  const auto [is_pool, mbit, bytes] = GetParam();
  ClientHost& thin = settle(
      {.pool_key = is_pool ? std::optional<size_t>(1) : std::nullopt, .line = {.up_mbit = mbit}},
      10ms);
  world.network.link(thin.host(), 2).delay = 100ms;
  world.run_for(20s);
  const auto attack = apply({block_bodies(only(thin.host()), only(0) | only(1))});
  const Block& block = mine({.bytes = bytes});
  thin.submit(block);
  const Duration uplink = from_seconds(static_cast<double>(bytes) * 8e-6 / mbit);
  EXPECT_TRUE(world.run_until([&] { return world.relay(2).holds(block); }, kMeshDeadline + uplink));
}
INSTANTIATE_TEST_SUITE_P(OfPoolsAndNodes, SwallowedUploads,
                         testing::Combine(testing::Bool(), testing::Values(1, 10, 1000),
                                          testing::Values(7000, 100'000, 600'000)));

class StalledSubmitter : public ThinLinks, public testing::WithParamInterface<int> {};

// Its late answers make the relay expect more of them. The checker holds it to P1 all the same.
TEST_P(StalledSubmitter, IsSoonAskedAgainForWhatWasSwallowed) {
  ClientHost& stalled = settle({}, 120ms);
  const auto away = separate(only(stalled.host()), relays() & ~only(0));
  auto attack = apply({block_bodies(only(stalled.host()), only(0))});
  const auto blocks = world.blocks.mine_branch(world.blocks.best(), 6);
  for (const Block* block : blocks) stalled.submit(*block);
  world.run_for(1s);
  stalled.pause();
  world.run_for(2500ms);
  stalled.resume();
  world.run_for(GetParam() * 400ms);
  attack.lift();
  EXPECT_TRUE(arrives(*blocks.front(), kMeshDeadline));
}
INSTANTIATE_TEST_SUITE_P(AtEachPhase, StalledSubmitter, testing::Range(0, 6));

class ManyAskers : public Story, public testing::WithParamInterface<int> {
 protected:
  ManyAskers() : Story({.relays = 8, .block_bytes = 60'000}) {}
};

// The first push is lost, so every relay asks, on each of two paths.
TEST_P(ManyAskers, LeaveANodesUplinkToTheFirstThatGetsData) {
  ClientHost& submitter = world.add_client({.addresses = 2});
  for (const RelayHost& relay : world.relays) {
    world.network.link(submitter.host(), relay.id()).delay = 100ms + relay.id() * 7ms;
  }
  submitter.start();
  world.run_for(3s);
  auto attack = apply({block_bodies(only(submitter.host()), relays())});
  const Block& block = mine({.bytes = 60'000});
  submitter.submit(block);
  world.run_for(GetParam() * 150ms);
  attack.lift();
  const auto held = [&](const RelayHost& relay) { return relay.holds(block); };
  EXPECT_TRUE(world.run_until([&] { return std::ranges::any_of(world.relays, held); }, 1s));
}
INSTANTIATE_TEST_SUITE_P(AtEachPhase, ManyAskers, testing::Range(1, 13));

class ThinUplink : public ThinLinks, public testing::WithParamInterface<double> {
 protected:
  ClientHost& thin = world.add_client({.pool_key = 1, .line = {.up_mbit = GetParam()}});
};

TEST_P(ThinUplink, IsNotOverrunByAPoolsPushesOrItsTransactions) {
  world.run_for(1s);
  const Block& block = mine({.bytes = 100'000});
  thin.send_ahead(miner::loose_transactions(*mine({.bytes = 300'000}).block));
  world.run_for(100ms);
  thin.submit(block);
  EXPECT_TRUE(arrives(block, 1500ms));
  world.run_for(5s);
  EXPECT_EQ(world.network.uplink_overflows(thin.host()), 0);
}
INSTANTIATE_TEST_SUITE_P(InMbit, ThinUplink, testing::Values(1, 3, 10, 50));

// IPv6 has the longest framing, and the first probe leaves while the pool is joining other relays.
TEST(ThinUplinkOverIpv6, IsNotOverrunWhateverThePhaseOrTheRoster) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    World world(
        traced({.seed = seed, .relays = 3 + seed % 6, .ipv6 = true, .block_bytes = 100'000}));
    ClientHost& thin =
        world.add_client({.pool_key = 0, .line = {.up_mbit = 1}, .addresses = 1 + seed / 6});
    world.start_all();
    world.run_for(kResyncTime + 1s);
    const Block& block = world.blocks.mine({.bytes = 50'000});
    thin.send_ahead(miner::loose_transactions(*world.blocks.mine({.bytes = 100'000}).block));
    world.run_for(100ms);
    thin.submit(block);
    world.run_for(5s);
    EXPECT_TRUE(world.relay(0).holds(block)) << seed;
    EXPECT_EQ(world.network.uplink_overflows(thin.host()), 0) << seed;
  }
}

}  // namespace
}  // namespace tessera::sim
