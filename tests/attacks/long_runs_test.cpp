// Long runs of blocks, and side blocks, for clients whose paths to the relays are of no use.
#include "attacks/chain_story.h"
#include "sim/only_late.h"
#include "support/known_bug.h"
#include "wire/carried.h"

namespace tessera::sim {
namespace {

class LongRuns : public ChainStory {
 protected:
  explicit LongRuns(size_t count = 1, size_t nodes = 0, uint64_t seed = 1)
      : ChainStory(count,
                   {.seed = seed, .relays = 5, .addresses_per_relay = 2, .block_bytes = 300'000}) {
    while (nodes-- > 0) world.add_client();
    world.send_bounds = kLooseSendBounds;
  }

  static constexpr size_t kDepth = wire::kForkWindow + 5;
  std::vector<const Block*> mine_deep_fork() {
    const Block& base = world.blocks.best();
    for (const Block* block : world.blocks.mine_branch(base, kDepth)) publish(*block);
    world.observer.expect_backlog(kDepth);
    return world.blocks.mine_branch(base, kDepth + 1);
  }
  void set_delay(Hosts some, Hosts others, Duration delay) {
    const HostId end = world.clients.back().host() + 1;
    for (HostId one = 0; one < end; ++one) {
      for (HostId other = 0; other < end && some[one]; ++other) {
        if (others[other] && one != other)
          world.network.link(one, other).delay = world.network.link(other, one).delay = delay;
      }
    }
  }
  ClientHost& gateway() const { return *servers.front(); }
};

// As neighbours' seed 1011106866.
TEST_F(LongRuns, ComeFromANeighbourWhileRelaysDescribeThemAndSendNone) {
  node.stop();
  gateway().stop(false);
  const auto branch = mine_deep_fork();
  gateway().start();
  set_delay(only(node.host()), ~Hosts{}, 25ms);
  const auto attack = apply({block_bodies(relays(), stranded())});
  for (const Block* block : branch) gateway().submit(*block);
  world.run_for(5s);
  node.start();
  world.run_for(5s);
  EXPECT_TRUE(std::ranges::all_of(branch, [&](const Block* each) { return node.holds(*each); }));
}

// A promise that is dropped in silence costs its taker a timeout, which on a stream is 1.5 s.
TEST_F(LongRuns, GoUpToANeighbourWithEachPromiseKept) {
  set_delay(only(node.host()), ~Hosts{}, 1ms);
  const auto attack = hijack();
  world.run_for(3s);
  std::set<uint64_t> promised;
  size_t promises = 0;
  const auto watch = [&](Packet& packet) {
    const auto status = sealed_message<wire::RequestStatus>(packet);
    if (status && status->state == wire::RequestStatus::State::queued)
      promises += promised.insert(status->token).second ? 1 : 0;
    if (wire::type_of(packet.bytes) != wire::Type::upload) return true;
    Reader in(wire::Sealed::split(packet.bytes)->payload);
    wire::DataHeader header;
    wire::decode(in, header);
    promised.erase(header.token);
    return true;
  };
  const auto tap = apply({{only(node.host()), only(gateway().host()), Harm::none, watch}});
  const Block* last = &world.blocks.best();
  for (int count = 0; count < 4; ++count)
    node.submit(*(last = &mine({.parent = last->hash, .bytes = 100'000})));
  EXPECT_TRUE(arrives(*last, 5s));
  EXPECT_GT(promises, 0U);
  EXPECT_THAT(promised, testing::IsEmpty());
}

// As pools' seed 910001003.
TEST_F(LongRuns, OfBytesComeFromANeighbourBesideLossyRelays) {
  set_delay(only(node.host()), ~Hosts{}, 15ms);
  const auto attack = apply(both_ways(heavy_loss(world, relays(), only(node.host()), 0.6)));
  for (int round = 0; round < 4; ++round) {
    node.stop();
    const Block& first = publish(mine({.bytes = 300'000}));
    const Block& second = publish(mine({.bytes = 300'000}));
    node.start();
    EXPECT_TRUE(world.run_until([&] { return node.holds(first) && node.holds(second); }, 5s));
  }
}

// As neighbours' seed 1011103845.
TEST_F(LongRuns, ThatCannotGetOutAreOfferedCalmly) {
  const auto branch = mine_deep_fork();
  const auto attack = apply({block_bodies(only(pool.host()), ~Hosts{})});
  for (const Block* block : branch) pool.submit(*block);
  world.run_for(5s);
  const uint64_t before = pool.meter().datagrams();
  world.run_for(10s);
  EXPECT_LT(pool.meter().datagrams() - before, 4100U);
}

// As neighbours' seed 1200000193. A relay that is behind attests nothing, and still takes blocks.
TEST_F(LongRuns, ABlockGoesUpAChainThatHasBroughtNoAttestation) {
  const auto is_no_attestation = [](Packet& packet) {
    return wire::type_of(packet.bytes) != wire::Type::attested;
  };
  const auto is_not_carried = [](Packet& packet) { return !wire::Carried::split(packet.bytes); };
  const Hosts server = only(gateway().host());
  const auto attack = hijack();
  const auto behind = apply({{relays(), server, Harm::impairs, is_no_attestation},
                             {stranded(), server, Harm::impairs, is_not_carried}});
  const Block& block = mine();
  node.submit(block);
  EXPECT_TRUE(world.run_until([&] { return world.relay(0).holds(block); }, 5s));
}

class LongRunsForMany : public LongRuns {
 protected:
  LongRunsForMany() : LongRuns(5, 5) {}
};

// As rogues' seed 910000580. The hijack comes between the blocks and their receipts.
TEST_F(LongRunsForMany, AreNotConfirmedAnewAtEachOfferForTheirReceipts) {
  const auto branch = mine_deep_fork();
  set_delay(world.client_hosts(), ~Hosts{}, 25ms);
  const auto is_no_receipt = [](Packet& packet) {
    return wire::type_of(packet.bytes) != wire::Type::receipt;
  };
  const auto unanswered = apply({{relays(), only(pool.host()), Harm::impairs, is_no_receipt}});
  for (const Block* block : branch) pool.submit(*block);
  ASSERT_TRUE(world.run_until([&] { return world.relay(0).holds(*branch.back()); }, 5s));
  const auto attack = hijack();
  size_t answers = 0;
  const Hosts others = world.client_hosts() & ~only(pool.host());
  const auto count =
      apply({counting(others, only(pool.host()), wire::Type::offer_status, answers)});
  world.run_for(15s);
  EXPECT_LT(answers, 700U);
}

TEST_F(LongRuns, APollThatHasComeRoundALoopGoesNoFurther) {
  const Hosts carrier = only(gateway().host());
  const Recording recording = record(world, only(node.host()), carrier);
  const auto attack = apply({cut(only(node.host()), relays()), cut(~relays(), only(node.host()))});
  world.run_for(5s);
  const auto is_carried = [](const Packet& each) {
    return wire::Carried::split(each.bytes).has_value();
  };
  const auto first = std::ranges::find_if(*recording, is_carried);
  ASSERT_NE(first, recording->end());
  const Packet poll = std::move(*first);  // The recording goes on growing.
  wire::Carried carried = wire::Carried::split(poll.bytes).value();
  size_t passes = 0;
  const auto count = apply({{carrier, ~carrier, Harm::none, [&](Packet& packet) {
                               const auto passed = wire::Carried::split(packet.bytes);
                               passes += passed && std::ranges::equal(passed->rest, carried.rest);
                               return true;
                             }}});
  carried.head.from = poll.source;
  carried.head.way.carriers = 3;
  carried.sidestep = 0;
  wire::DatagramBuffer buffer;
  world.network.send(poll.from, poll.source, poll.destination, carried.for_carrier(buffer));
  world.run_for(1s);
  EXPECT_EQ(passes, 0U);
}

// As neighbours' seed 910000062.
class ThinGateway : public LongRuns {
 public:
  explicit ThinGateway(uint64_t seed) : LongRuns(5, 5, seed) {}

  std::vector<Violation> play() {
    SetUp();
    TestBody();
    return world.observer.violations();
  }

 private:
  void TestBody() override {
    const auto branch = mine_deep_fork();
    set_delay(world.client_hosts(), ~Hosts{}, 25ms);
    const auto attack = hijack();
    world.run_for(5s);
    world.network.set_line(gateway().host(), {1, 20});
    for (const Block* block : branch) pool.submit(*block);
    world.run_for(40s);
    EXPECT_EQ(node.tip(), branch.back());
  }
};

// Any change of timing moves one draw between none and hundreds of late deliveries.
TEST(LongRunsOnAThinLine, PassTheOnlyWayOutInTime) {
  std::vector<std::vector<Violation>> draws;
  for (uint64_t seed = 1; seed <= 7; ++seed) draws.push_back(ThinGateway(seed).play());
  expect_only_late(draws.front(), 200);
  std::ranges::sort(draws, {}, [](const std::vector<Violation>& violations) {
    size_t count = 0;
    for (const Violation& violation : violations) count += violation.count;
    return count;
  });
  known_bug(
      "deadline-9", [&] { EXPECT_THAT(draws.back(), testing::IsEmpty()); },
      [&] {
        expect_only_late(draws[draws.size() / 2], 200);
        for (const auto& draw : draws) expect_only_late(draw, 1500);
      });
}

class LongRunsInALine : public LongRuns {
 protected:
  LongRunsInALine() : LongRuns(6) {}
};

// As neighbours' seed 910001511.
TEST_F(LongRunsInALine, SideBlocksWaitAtNoHopForSlowRelays) {
  set_delay(world.client_hosts(), world.client_hosts(), 25ms);
  const auto attack = apply(both_ways(delay(world, relays(), stranded(), 600ms)));
  const auto line = line_up();
  world.run_for(8s);
  for (int round = 0; round < 8; ++round) {
    const Block& base = world.blocks.best();
    const auto winners = world.blocks.mine_branch(base, 4);
    const auto losers = world.blocks.mine_branch(base, 2);
    for (const Block* block : winners) gateway().submit(*block);
    gateway().submit(*losers.back());
    world.run_for(3s);
    gateway().submit(*losers.front());
    EXPECT_TRUE(arrives(*losers.front(), 5s));
    world.run_for(5130ms);
  }
}

}  // namespace
}  // namespace tessera::sim
