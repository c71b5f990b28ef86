// Submissions that meet bad luck or bad paths, and long runs of them.
#include "story.h"

namespace tessera::sim {
namespace {

class Submitting : public Story {
 protected:
  static constexpr size_t kLargeBytes = 260'000;

  explicit Submitting(size_t relays = 3, size_t block_bytes = kLargeBytes)
      : Story({.relays = relays, .block_bytes = block_bytes}) {}

  ClientHost& add(const ClientSpec& spec, std::vector<Duration> round_trips) {
    ClientHost& client = world.add_client(spec);
    round_trips.resize(world.relays.size(), round_trips.back());
    for (const RelayHost& relay : world.relays) {
      world.network.link(client.host(), relay.id()).delay = round_trips[relay.id()] / 2;
    }
    client.start();
    return client;
  }
  bool is_given(const Block& block, Duration limit) {
    const auto held = [&](const RelayHost& relay) {
      return relay.slow_running() && relay.holds(block);
    };
    return world.run_until([&] { return std::ranges::any_of(world.relays, held); }, limit);
  }
  // Loses the first datagram of this type.
  Tap lose_one(Hosts from, Hosts to, wire::Type type) {
    return {from, to, Harm::none, [type, lost = false](Packet& packet) mutable {
              return wire::type_of(packet.bytes) != type || std::exchange(lost, true);
            }};
  }
};

// Seed 28077214 of release 0.1.0.
TEST_F(Submitting, ANewFarClientThatLosesAWelcomeAndAPollReplyIsInTime) {
  const auto luck = apply({lose_one(only(2), ~relays(), wire::Type::welcome)});
  ClientHost& fresh = add({}, {290ms});
  const auto more = apply({lose_one(only(2), only(fresh.host()), wire::Type::poll_reply)});
  const Block& block = mine({.bytes = 1000});
  fresh.submit(block, {.first = {2}, .only_first = true});
  EXPECT_TRUE(is_given(block, kMeshDeadline));
}

// Nothing else tells a peer of a side block so soon.
TEST_F(Submitting, ASideBlockThatCameBeforeItsParentIsPushedToThePeers) {
  const Block& fork = publish(mine());
  for (const Block* block : world.blocks.mine_branch(fork, 3)) publish(*block);
  const Block& parent = mine({.parent = fork.hash, .bytes = 1000, .variant = 1});
  const Block& child = mine_on(parent);
  size_t pushed = 0;
  const auto count =
      apply({{only(0), relays(), Harm::none, [&](Packet& packet) {
                const auto offer = sealed_message<wire::PeerOffer>(packet);
                pushed += offer && offer->data_follows && offer->info.header.hash() == child.hash;
                return true;
              }}});
  node.submit(child, {.first = {0}, .only_first = true});
  world.run_for(200ms);
  pool.submit(parent);
  EXPECT_TRUE(arrives(child, 500ms));
  EXPECT_GT(pushed, 0U);
}

TEST_F(Submitting, WhatRelaysSaidOfAnEarlierSubmissionCountsForNothing) {
  const Block& orphan = mine_on(mine({.bytes = 1000}));
  const Recording said = record(world, relays(), only(pool.host()));
  pool.submit(orphan, {.timeout = 1s});
  world.run_for(2s);
  ASSERT_THAT(pool.result(orphan)->reason, testing::HasSubstr("parent"));

  const auto mute = apply({cut(only(pool.host()), relays())});
  pool.submit(orphan, {.timeout = 1s});
  for (const Packet& packet : std::vector(said->begin(), said->end())) {
    if (wire::type_of(packet.bytes) == wire::Type::offer_status)
      world.network.inject(packet, 100ms);
  }
  world.run_for(2s);
  EXPECT_EQ(pool.result(orphan)->reason, "no relay answered");
}

class DyingHolder : public Submitting, public testing::WithParamInterface<int> {};

// Seed 28054907 of release 0.1.0: a far relay is tried first, loses some, and dies near the end.
TEST_P(DyingHolder, LeavesANodeTimeForAnotherRelay) {
  ClientHost& far = add({}, {175ms, 265ms, 171ms});
  world.run_for(3s);
  const auto luck = apply({lose_one(only(1), only(far.host()), wire::Type::request),
                           heavy_loss(world, only(far.host()), only(1), 0.05)});
  const Block& block = mine({.bytes = kLargeBytes});
  far.submit(block, {.first = {1}});
  const Duration dies_after = GetParam() * 200ms;
  const bool given = is_given(block, dies_after);
  world.relay(1).kill();
  EXPECT_TRUE(given || is_given(block, kMeshDeadline - dies_after));
}
INSTANTIATE_TEST_SUITE_P(AtEachPhase, DyingHolder, testing::Range(1, 8));

// Seed 27085096 of release 0.1.0.
class FullMesh : public Submitting {
 protected:
  FullMesh() : Submitting(8) {}
};

TEST_F(FullMesh, TwoAttackersWhoReplayARestartDoNotSetOffAStorm) {
  const Hosts others = relays() & ~only(2);
  const Recording in = record(world, others, only(2));
  const Recording out = record(world, only(2), others);
  {
    const auto detours = separate(only(2), only(1));
    world.relay(2).kill();
    world.relay(2).start();
    world.run_for(1500ms);
  }
  const std::vector<Tap> taps{
      replay(world, others, only(2), in, false), replay(world, others, only(2), in, false),
      replay(world, only(2), others, out, false), replay(world, only(2), others, out, false)};
  const auto attack = apply(taps);
  size_t datagrams = 0;
  const auto count =
      apply({{relays(), relays(), Harm::none, [&](Packet&) { return ++datagrams < 1'000'000; }}});
  world.run_for(3s);
  publish(mine());
  EXPECT_LT(datagrams, 20'000U);
}

TEST_F(FullMesh, AnOfferDrawsThreeReceiptsAtMost) {
  const Block& block = publish(mine());
  Puppet asker(world);
  world.run_for(1s);
  size_t receipts = 0;
  const auto count = apply({{relays(), ~Hosts{}, Harm::none, [&](Packet& packet) {
                               receipts += packet.to == asker.host() &&
                                           sealed_message<wire::SignedReceipt>(packet);
                               return true;
                             }}});
  for (wire::RelayId relay = 0; relay < 8; ++relay)
    asker.send(relay, wire::Offer{FalseOffer::of(block.bytes).info, 77});
  world.run_for(1s);
  EXPECT_EQ(receipts, 8U * 3);
}

TEST_F(FullMesh, OneThatIsReachedFindsTheOnlyPeerThatCanSave) {
  for (size_t relay = 1; relay < 7; ++relay) world.relay(relay).fill_disk(0);
  const Block& block = mine();
  pool.submit(block, {.first = {0}, .only_first = true});
  EXPECT_TRUE(world.run_until([&] { return saved(block); }, 2s));
}

// Whether it is a pool, its uplink in Mbit/s, and which of its two addresses is on the narrow path.
class NarrowPath : public Submitting,
                   public testing::WithParamInterface<std::tuple<bool, double, size_t>> {};

TEST_P(NarrowPath, ThatLosesOnlyLargeDatagramsIsLeftForTheOther) {
  const auto [is_pool, mbit, narrow] = GetParam();
  std::vector<wire::Endpoint> addresses;
  ClientHost& submitter = add({.pool_key = is_pool ? std::optional<size_t>(1) : std::nullopt,
                               .line = {.up_mbit = mbit},
                               .addresses = 2},
                              {40ms});
  const auto path = apply(
      {{only(submitter.host()), relays(), Harm::none, [&, narrow](Packet& packet) {
          auto at = std::ranges::find(addresses, packet.source);
          if (at == addresses.end()) at = addresses.insert(at, packet.source);
          return packet.bytes.size() < 1100 || std::cmp_not_equal(at - addresses.begin(), narrow);
        }}});
  world.run_for(3s);
  ASSERT_EQ(addresses.size(), 2U);
  for (const size_t bytes : {kLargeBytes, size_t{20'000}, size_t{2000}}) {
    const Block& block = mine({.bytes = bytes});
    submitter.submit(block);
    EXPECT_TRUE(is_given(block, 1s + from_seconds(static_cast<double>(bytes) * 8e-6 / mbit)))
        << bytes;
    world.run_for(1s);
  }
}
INSTANTIATE_TEST_SUITE_P(OfPoolsAndNodes, NarrowPath,
                         testing::Combine(testing::Bool(), testing::Values(5, 1000),
                                          testing::Values(0, 1)));

struct Load {
  size_t blocks;
  size_t bytes;
  double mbit;
};
class LongRun : public Submitting, public testing::WithParamInterface<std::tuple<bool, Load>> {
 protected:
  const Load run = std::get<1>(GetParam());

  LongRun() : Submitting(3, std::get<1>(GetParam()).bytes) {}
};

// From the client's start, to the receipts for the last block.
TEST_P(LongRun, OfBlocksTakesHalfOfAFarLinksRate) {
  const auto blocks = world.blocks.mine_branch(world.blocks.best(), run.blocks, run.bytes);
  const Time began = world.now();
  ClientHost& far =
      add({.pool_key = std::get<0>(GetParam()) ? std::optional<size_t>(1) : std::nullopt,
           .line = {.up_mbit = run.mbit}},
          {200ms});
  double bits = 0;
  for (const Block* block : blocks) {
    far.submit(*block);
    bits += 8.0 * static_cast<double>(block->bytes.size());
  }
  ASSERT_TRUE(world.run_until([&] { return far.result(*blocks.back()) != nullptr; }, 60s));
  EXPECT_EQ(far.result(*blocks.back())->state, Submitted::saved);
  EXPECT_GT(bits / to_seconds(world.now() - began) / 1e6, run.mbit / 2);
}
INSTANTIATE_TEST_SUITE_P(OfPoolsAndNodes, LongRun,
                         testing::Combine(testing::Bool(),
                                          testing::Values(Load{200, 3000, 1}, Load{150, 20'000, 5},
                                                          Load{8, 1'500'000, 20})));

}  // namespace
}  // namespace tessera::sim
