// A block must take a long way, on which a deadline leaves room for few wasted round trips.
#include "story.h"

namespace tessera::sim {
namespace {

constexpr Duration kRoundTrip = 280ms;

// The parameter moves the story against the phase of the regular polls.
class FarSubmitter : public Story, public testing::WithParamInterface<int> {
 protected:
  static constexpr size_t kLargeBytes = 600'000;

  FarSubmitter() : Story({.block_bytes = kLargeBytes}) {
    for (const RelayHost& relay : world.relays) {
      world.network.link(far.host(), relay.id()).delay = kRoundTrip / 2 + relay.id() * 50ms;
    }
  }
  void SetUp() override {
    Story::SetUp();
    world.run_for(GetParam() * 200ms);
  }

  const Block& submit(size_t bytes) {
    const Block& block = mine({.bytes = bytes});
    far.submit(block, {.first = {0}, .only_first = true});
    return block;
  }
  bool is_given(const Block& block, Duration limit) {
    return world.run_until([&] { return world.relay(0).holds(block); }, limit);
  }

  ClientHost& far = world.add_client({.line = {.up_mbit = 20}});
};

// A round trip and a margin to miss the answer, one for a new pass, and half of one for the push.
TEST_P(FarSubmitter, MendsAChangedPortWithoutWaitingForItsNextPoll) {
  far.change_port();
  EXPECT_TRUE(is_given(submit(kBlockBytes), 3 * kRoundTrip));
}

// A quarter of a second until it polls, a round trip for that, and half of one for the push.
TEST_P(FarSubmitter, PushesAgainWhatACutSwallowed) {
  auto away = separate(only(far.host()), relays());
  const Block& block = submit(kBlockBytes);
  world.run_for(2s);
  away.lift();
  EXPECT_TRUE(is_given(block, 250ms + 2 * kRoundTrip));
}

TEST_P(FarSubmitter, DoesNotStartItsUploadAgainAtANewPort) {
  size_t uploaded = 0;
  const auto nat = apply({{only(far.host()), relays(), Harm::none, [&](Packet& packet) {
                             if (wire::type_of(packet.bytes) == wire::Type::upload) {
                               uploaded += packet.bytes.size();
                             }
                             return true;
                           }}});
  const Block& block = submit(kLargeBytes);
  ASSERT_TRUE(world.run_until([&] { return uploaded > kLargeBytes / 2; }, 1s));
  far.change_port();
  EXPECT_TRUE(is_given(block, kMeshDeadline));
  EXPECT_LT(uploaded, kLargeBytes * 5 / 4);
}

// The relay asks twice at once for a small rest, so that a second loss costs nothing.
TEST_P(FarSubmitter, AnswersBothRequestsForALostDatagram) {
  auto attack = apply({block_bodies(only(far.host()), relays())});
  const Block& block = submit(0);
  world.run_for(3s);
  attack.lift();
  int uploads = 0;
  const auto loss =
      apply({{only(far.host()), relays(), Harm::none, [&](Packet& packet) {
                return wire::type_of(packet.bytes) != wire::Type::upload || ++uploads > 3;
              }}});
  EXPECT_TRUE(is_given(block, 5 * kRoundTrip));
}
INSTANTIATE_TEST_SUITE_P(AtEachPhase, FarSubmitter, testing::Range(0, 5));

class FarHolder : public Story, public testing::WithParamInterface<int> {
 protected:
  FarHolder() : Story({.relays = 8, .block_bytes = kBlockBytes}) {}
};

// By the time that the last of the others has said no, the first may be asked again.
TEST_P(FarHolder, IsAskedThoughSevenNearerRelaysLackTheBlock) {
  ClientHost& client = world.add_client();
  for (const RelayHost& relay : world.relays) {
    world.network.link(client.host(), relay.id()).delay =
        relay.id() == 0 ? kRoundTrip / 2 : GetParam() * 1ms;
  }
  client.start();
  world.run_for(3s);
  const auto attack = apply({block_bodies(~Hosts{}, relays() & ~only(0))});
  const Block& block = mine();
  pool.submit(block, {.first = {0}, .only_first = true});
  EXPECT_TRUE(world.run_until([&] { return client.holds(block); }, kClientDeadline));
}

// The near ones answer every poll, so their paths look better than one that has just been cut.
TEST_P(FarHolder, IsAskedThoughItWasSilentAndNearerRelaysSendNoBytes) {
  ClientHost& client = world.add_client();
  for (const RelayHost& relay : world.relays) {
    world.network.link(client.host(), relay.id()).delay =
        relay.id() == 0 ? kRoundTrip / 2 : GetParam() * 1ms;
  }
  client.start();
  world.run_for(3s);
  auto outage = separate(only(client.host()), relays());
  const auto attack = apply({block_bodies(relays() & ~only(0), only(client.host()))});
  const auto missed = world.blocks.mine_branch(world.blocks.best(), 3, 1000);
  for (const Block* block : missed) pool.submit(*block);
  world.run_for(4s);
  outage.lift();
  EXPECT_TRUE(world.run_until([&] { return client.tip() == missed.back(); }, kClientDeadline));
}
INSTANTIATE_TEST_SUITE_P(AtEachDistance, FarHolder, testing::Values(5, 20, 40, 60));

class FalseSize : public Story, public testing::WithParamInterface<std::tuple<size_t, double>> {
 protected:
  FalseSize() : Story({.relays = 8, .block_bytes = 1'500'000}) {}

  ClientHost& settle(double mbit, Duration to_liar, Duration to_others) {
    ClientHost& client = world.add_client({.line = {.down_mbit = mbit}});
    for (const RelayHost& relay : world.relays) {
      world.network.link(client.host(), relay.id()).delay = relay.id() == 0 ? to_liar : to_others;
    }
    client.start();
    world.run_for(3s);
    return client;
  }
};

// The nearest relay lies. One of the eight can always be asked for the bytes that do not exist.
TEST_P(FalseSize, DoesNotKeepTheLinkFromTheTrueDescription) {
  const auto [bytes, mbit] = GetParam();
  settle(mbit, 40ms, 80ms);
  publish(mine({.bytes = bytes}));  // The client now knows its link.
  const auto lie = apply({lying_relay(world, 0, Lie::huge_size)});
  const Block& block = mine({.bytes = bytes});
  pool.submit(block);
  EXPECT_TRUE(arrives(block, kClientDeadline));
}

// Each false download gets a few true bytes now and then, and takes that for a reason to go on.
// The limit is about six round trips.
TEST_P(FalseSize, OfSeveralBlocksDoesNotEither) {
  const auto [bytes, mbit] = GetParam();
  const ClientHost& client = settle(mbit, 100ms, 130ms);
  const auto lie = apply({lying_relay(world, 0, Lie::huge_size)});
  std::vector<const Block*> blocks;
  const auto held = [&](const Block* block) { return client.holds(*block); };
  for (int count = 0; count < 4; ++count) {
    pool.submit(*blocks.emplace_back(&mine({.bytes = bytes / 50})));
    world.run_for(100ms);
  }
  EXPECT_TRUE(world.run_until([&] { return std::ranges::all_of(blocks, held); }, 1500ms));
}
INSTANTIATE_TEST_SUITE_P(OfBlocksOnLinks, FalseSize,
                         testing::Combine(testing::Values(260'000, 1'500'000),
                                          testing::Values(10, 50, 1000)));

}  // namespace
}  // namespace tessera::sim
