// Races, branches, early blocks and catching up.
#include "attacks/story.h"

namespace tessera::sim {
namespace {

using Forks = Story;

TEST_F(Forks, ABlockThatWasEarlyByTheLocalClockIsTakenOnceTheClockIsRight) {
  const Block& parent = publish(mine());
  world.relay(0).set_skew(-3h);
  node.set_skew(-5h);  // A client allows for two hours more.
  world.run_for(1s);   // A client reads its clock when it wakes, which is once a second at least.
  const Block& block = mine_on(parent);
  pool.submit(block);
  world.run_for(10s);
  EXPECT_FALSE(world.relay(0).holds(block));
  EXPECT_FALSE(node.holds(block));

  world.relay(0).set_skew({});
  node.set_skew({});
  EXPECT_TRUE(arrives(block, kClientDeadline));
}

TEST_F(Forks, ARestartDoesNotFlipBetweenEqualTips) {
  for (int round = 0; round < 4; ++round) {
    const Block& parent = world.blocks.best();
    const Block& first = publish(mine_on(parent));
    publish(mine_on(parent));

    for (RelayHost& relay : world.relays) relay.cut_power();
    node.stop();
    world.start_all();
    world.run_for(5s);

    for (const RelayHost& relay : world.relays) EXPECT_EQ(relay.report().tip, first.hash);
    EXPECT_EQ(node.client().tip().hash, first.hash);
  }
}

TEST_F(Forks, BothSidesOfASplitLeaveTheLosingBranchAndKeepItsBlocks) {
  const Block& fork = publish(mine());
  ClientHost& rival = world.add_client({.pool_key = 1});
  rival.start();
  world.run_for(1s);
  const Hosts minority = only(0) | only(node.host()) | only(rival.host());
  auto split = separate(minority, ~minority);
  const auto losing = world.blocks.mine_branch(fork, 3, 1000);
  const auto winning = world.blocks.mine_branch(fork, 4, 1000);
  for (const Block* block : losing) rival.submit(*block);
  for (const Block* block : winning) pool.submit(*block);
  world.run_for(8s);
  EXPECT_EQ(node.tip(), losing.back());
  EXPECT_EQ(node.status(), Status::isolated);

  split.lift();
  for (const Block* block : winning) EXPECT_TRUE(arrives(*block, kClientDeadline));
  for (const Block* block : losing) EXPECT_TRUE(arrives(*block, kClientDeadline));
  world.run_for(3s);
  EXPECT_EQ(node.tip(), winning.back());
  EXPECT_EQ(world.relay(0).report().tip, winning.back()->hash);
}

TEST_F(Forks, AChildOfTheTipInterruptsASideBlock) {
  const Block& fork = publish(mine());
  const Block& tip = publish(mine());
  const Block& side = mine_on(fork);
  const Block& next = mine_on(tip);
  RelayHost& relay = world.relay(0);
  relay.job_time = 1s;
  for (const Block* block : {&side, &next}) {
    pool.submit(*block);
    const size_t waiting = relay.report().quarantined_blocks;
    ASSERT_TRUE(world.run_until([&] { return relay.report().quarantined_blocks > waiting; }, 1s));
  }
  ASSERT_TRUE(world.run_until([&] { return relay.holds(next); }, 10s));
  EXPECT_FALSE(relay.holds(side));
  EXPECT_TRUE(arrives(side, kClientDeadline));
}

TEST_F(Forks, ABranchWithMoreWorkIsTakenAtAnyDepth) {
  const Block& fork = publish(mine());
  for (const Block* block : world.blocks.mine_branch(fork, 2 * wire::kForkWindow)) publish(*block);

  const auto branch = world.blocks.mine_branch(fork, 2 * wire::kForkWindow + 1);
  for (const Block* block : branch) pool.submit(*block);
  EXPECT_TRUE(world.run_until([&] { return node.tip() == branch.back(); }, 20s));
  EXPECT_TRUE(arrives(*branch.front(), kClientDeadline));
}

TEST_F(Forks, ANodesDeepBranchIsTakenAlthoughItsFirstOfferComesLate) {
  const Block& fork = publish(mine());
  for (const Block* block : world.blocks.mine_branch(fork, wire::kForkWindow + 10)) publish(*block);

  const auto branch = world.blocks.mine_branch(fork, wire::kForkWindow + 11);
  for (size_t i = 1; i < branch.size(); ++i) node.submit(*branch[i]);
  world.run_for(2s);
  node.submit(*branch.front());
  EXPECT_TRUE(world.run_until([&] { return pool.tip() == branch.back(); }, 20s));
}

TEST_F(Forks, ALoserThatWasGivenUpIsFetchedWhenItsBranchWins) {
  const Block& fork = publish(mine());
  const Block& winner = publish(mine_on(fork));
  const Block& loser = mine_on(fork);
  {
    const auto split = separate(only(0), relays());
    const auto choked = apply({block_bodies(relays(), only(node.host()))});
    pool.submit(loser, {.first = {0}, .only_first = true});
    ASSERT_TRUE(world.run_until([&] { return node.client().headers().find(loser.hash); }, 3s));
    pool.stop(false);
    world.relay(0).kill();
    world.relay(0).harm_disk(DiskFault::old);
    world.run_for(1s);
  }
  world.relay(0).start();
  pool.start();
  world.run_for(5s);
  for (const Block* block : world.blocks.mine_branch(winner, wire::kForkWindow + 5))
    publish(*block);
  world.run_for(15s);
  ASSERT_FALSE(node.holds(loser));

  const auto branch = world.blocks.mine_branch(loser, wire::kForkWindow + 6);
  pool.submit(loser);
  for (const Block* block : branch) pool.submit(*block);
  ASSERT_TRUE(world.run_until([&] { return node.tip() == branch.back(); }, 20s));
  EXPECT_TRUE(world.run_until([&] { return node.holds(loser); }, 1s));
}

TEST_F(Forks, AVeryDeepBranchIsFetchedOnce) {
  const Block& fork = publish(mine());
  for (const Block* block : world.blocks.mine_branch(fork, 3 * wire::kForkWindow)) publish(*block);

  const auto branch = world.blocks.mine_branch(fork, 3 * wire::kForkWindow + 1);
  for (const Block* block : branch) pool.submit(*block);
  EXPECT_TRUE(world.run_until([&] { return node.tip() == branch.back(); }, 30s));
  world.run_for(5s);
  const uint64_t requests = node.client().counters().requests;
  world.run_for(3s);
  EXPECT_EQ(node.client().counters().requests, requests);
}

TEST_F(Forks, ReorderedPagesOfHeadersCostNoRoundTrips) {
  for (const Block* block : world.blocks.mine_branch(world.blocks.best(), 300)) publish(*block);
  ClientHost& joiner = world.add_client();
  for (const RelayHost& relay : world.relays) {
    world.network.link(joiner.host(), relay.host()) = {.delay = 150ms, .jitter = 5ms};
  }
  joiner.start();
  EXPECT_TRUE(world.run_until([&] { return joiner.tip() == &world.blocks.best(); }, 2500ms));
}

TEST_F(Forks, ALostDiskGetsItsSideBlocksBack) {
  const Block& fork = publish(mine());
  for (const Block* block : world.blocks.mine_branch(fork, 3, 1000)) publish(*block);
  // More side branches than one announcement names.
  std::vector<const Block*> sides;
  while (sides.size() < 12) sides.push_back(&publish(mine_on(fork)));

  world.relay(1).kill();
  world.relay(1).harm_disk(DiskFault::empty);
  world.relay(1).start();
  for (const Block* side : sides) EXPECT_TRUE(arrives(*side, kResyncTime));
}

TEST_F(Forks, ASavedBlockSurvivesTheLossOfOneOfItsTwoDisks) {
  world.relay(2).kill();
  const Block& block = publish(mine());
  pool.stop();
  node.stop();
  world.relay(0).cut_power();
  world.relay(0).harm_disk(DiskFault::empty);
  world.relay(1).cut_power();

  for (RelayHost& relay : world.relays) relay.start();
  EXPECT_TRUE(arrives(block, kResyncTime + kMeshDeadline));
}

TEST_F(Forks, AClientCarriesABlockAcrossASplitMesh) {
  const auto split = separate(only(0), relays());
  const auto pool_sees_one = separate(only(pool.host()), relays() & ~only(0));
  world.run_for(3s);
  const Block& block = mine();
  pool.submit(block);
  EXPECT_TRUE(arrives(block, 10s));
}

// While a node's first relay fails and it has a block on its way, it reviews with every datagram.
TEST_F(Forks, AnAnswerToACatchUpOfferDrawsNoFurtherOffer) {
  const auto split = separate(only(0), relays());
  const auto pool_sees_two = separate(only(pool.host()), only(0));
  world.relay(0).kill();
  world.relay(0).start();
  const auto no_bodies = apply({block_bodies(only(node.host()), relays())});
  const Block& block = mine();
  pool.submit(block);
  world.run_for(8s);
  ASSERT_TRUE(node.holds(block));
  ASSERT_FALSE(world.relay(0).holds(block));

  // The other relays fall silent, and relay 0, which cannot resync, is no replacement.
  size_t offers = 0;
  const auto cut_off = separate(only(node.host()), relays() & ~only(0));
  const auto counting = apply({{only(node.host()), only(0), Harm::none, [&](Packet& packet) {
                                  const auto offer = sealed_message<wire::Offer>(packet);
                                  offers +=
                                      offer && offer->info.header.hash() == block.hash ? 1 : 0;
                                  return true;
                                }}});
  node.submit(mine());
  world.run_for(5s);
  EXPECT_GT(offers, 0U);
  EXPECT_LE(offers, 8U);  // one for each review
}

// The first relay has all the blocks, but its word of that is lost, and so are the receipts.
TEST_F(Forks, AnswersToSubmissionsDrawNoCatchUpOffers) {
  const auto passes = [](const Packet& packet) {
    const auto type = wire::type_of(packet.bytes);
    const auto reply = sealed_message<wire::PollReply>(packet);
    return type != wire::Type::notice && type != wire::Type::recipe_notice &&
           !(reply && reply->state == wire::PollReply::State::changed);
  };
  const auto is_no_receipt = [](const Packet& packet) {
    return !sealed_message<wire::SignedReceipt>(packet);
  };
  size_t offers = 0;
  const auto count = [&](const Packet& packet) {
    const auto offer = sealed_message<wire::Offer>(packet);
    offers += offer && offer->nonce == 0 ? 1 : 0;
    return true;
  };
  const auto taps = apply({{only(0), only(pool.host()), Harm::none, passes},
                           {relays(), only(pool.host()), Harm::none, is_no_receipt},
                           {only(pool.host()), only(0), Harm::none, count}});
  const auto run = world.blocks.mine_branch(world.blocks.best(), 20);
  for (const Block* block : run) pool.submit(*block);
  world.run_for(2s);
  EXPECT_EQ(pool.tip(), run.back());
  EXPECT_LE(offers, run.size());
}

TEST_F(Forks, AClientAwayForAThousandBlocksCatchesUpWithoutEvictingTheTip) {
  publish(mine());
  node.stop();
  pool.stop();
  for (RelayHost& relay : world.relays) relay.kill();
  const auto missed = world.blocks.mine_branch(world.blocks.best(), 1000, 600);
  for (RelayHost& relay : world.relays) {
    relay.preload();
    relay.start();
  }
  world.run_for(kResyncTime);

  node.start();
  const auto caught_up = [&] {
    for (const RelayHost& relay : world.relays) {
      EXPECT_TRUE(relay.cache().find(missed.back()->hash));
    }
    return std::ranges::all_of(missed, [&](const Block* block) { return node.holds(*block); });
  };
  EXPECT_TRUE(world.run_until(caught_up, 30s));
  EXPECT_EQ(node.tip(), missed.back());
}

// Eight relays, all 100 ms from the node.
class FarForks : public Story {
 protected:
  FarForks() : Story({.relays = 8, .block_bytes = kBlockBytes}) {
    for (const RelayHost& relay : world.relays)
      world.network.link(node.host(), relay.host()).delay = 50ms;
  }

  struct Cost {
    size_t questions = 0;
    size_t answers = 0;
    Duration time{};  // until it has every block
  };
  Cost cost_of_fork(size_t depth, Duration spacing) {
    const Block& base = publish(mine());
    for (const Block* block : world.blocks.mine_branch(base, depth, 5000)) publish(*block);
    world.run_for(3s);
    Cost cost;
    const auto count = [&](Packet& packet) {
      const auto type = wire::type_of(packet.bytes);
      cost.questions += type == wire::Type::get_headers || type == wire::Type::describe ||
                        type == wire::Type::ask_blocks;
      cost.answers += type == wire::Type::headers || type == wire::Type::description;
      return true;
    };
    const auto counting = apply(both_ways({only(node.host()), relays(), Harm::none, count}));
    std::vector<const Block*> branch{&base};
    while (branch.size() < depth + 2) {
      branch.push_back(&mine({.parent = branch.back()->hash, .bytes = 5000, .variant = 1}));
      pool.submit(*branch.back());
      world.run_for(spacing);
    }
    const Time began = world.now();
    EXPECT_TRUE(world.run_until(
        [&] {
          return std::ranges::all_of(branch,
                                     [&](const Block* block) { return node.holds(*block); });
        },
        5s));
    cost.time = world.now() - began;
    world.run_for(3s);
    return cost;
  }
};

// The relays have it after 100 ms. The headers, the descriptions and the bytes take a round trip
// each.
TEST_F(FarForks, OneOfTwentyBlocksAtOnceCostsOneRoundTripForItsHeaders) {
  const Cost cost = cost_of_fork(20, 0ms);
  EXPECT_LE(cost.questions, 5);
  EXPECT_LE(cost.answers, 21 + 6);
  EXPECT_LE(cost.time, 500ms);
}

TEST_F(FarForks, OneThatGrowsBlockByBlockIsNotAskedOfEveryRelay) {
  const Cost cost = cost_of_fork(20, 20ms);
  EXPECT_LE(cost.questions, 12);
  EXPECT_LE(cost.answers, 21 + 14);
}

}  // namespace
}  // namespace tessera::sim
