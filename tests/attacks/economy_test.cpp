// What the protocol saves when nothing goes wrong. No promise notices if these savings are lost.
#include "attacks/story.h"

namespace tessera::sim {
namespace {

using Economy = Story;

TEST_F(Economy, ABlockCrossesEveryHopUnasked) {
  world.run_for(1s);
  int pushed_whole = 0;
  for (wire::RelayId entry = 0; entry < 3; ++entry) {
    const uint64_t requests = node.client().counters().requests;
    pool.submit(mine(), {.first = {entry}, .only_first = true});
    EXPECT_TRUE(arrives(world.blocks.best(), 100ms));
    pushed_whole += node.client().counters().requests == requests ? 1 : 0;
    world.run_for(1s);
  }
  for (RelayHost& relay : world.relays) EXPECT_EQ(relay.report().events["requests"], 0U);
  // The node asks only when it hears of a block before the relay that pushes to it has it.
  EXPECT_GE(pushed_whole, 1);
}

TEST(Hellos, OfANewClientToEightSilentRelaysKeepItsBoundOnSends) {
  World world(traced({.relays = 8}));
  ClientHost& client = world.add_client();
  client.start();
  world.run_for(60s);
  EXPECT_FALSE(client.meter().excess());
}

TEST_F(Economy, APoolThatChangesPathIsNoLongerSentBlocksOnTheOldOne) {
  pool.stop();
  ClientHost& mover = world.add_client({.pool_key = 0, .addresses = 2});
  mover.start();
  std::set<std::string> sent_data;
  std::optional<wire::Endpoint> in_use;
  std::optional<wire::Endpoint> deaf;
  const Interference tap =
      apply({{relays(), only(mover.host()), Harm::impairs, [&](Packet& packet) {
                if (wire::type_of(packet.bytes) == wire::Type::data) {
                  sent_data.insert(to_string(packet.destination));
                  in_use = packet.destination;
                }
                return packet.destination != deaf;
              }}});
  const auto addresses_sent_a_block = [&] {
    world.run_for(6s);
    sent_data.clear();
    node.submit(mine());
    EXPECT_TRUE(arrives(world.blocks.best(), 1s));
    return sent_data.size();
  };
  ASSERT_EQ(addresses_sent_a_block(), 1U);
  deaf = in_use;
  EXPECT_EQ(addresses_sent_a_block(), 1U);
}

TEST_F(Economy, APushThatLostItsNoticeMakesANodeWithOneRelayPoll) {
  const Interference captive = separate(only(node.host()), relays() & ~only(0));
  const Interference tap = apply({{relays(), only(node.host()), Harm::none, [](Packet& packet) {
                                     return wire::type_of(packet.bytes) != wire::Type::notice;
                                   }}});
  for (int blocks = 0; blocks < 4; ++blocks) {
    world.run_for(3300ms);
    pool.submit(mine());
    EXPECT_TRUE(arrives(world.blocks.best(), 150ms));
  }
}

TEST_F(Economy, ForgedPushesDoNotTurnClientsIntoAFlood) {
  const Recording recording = record(world, relays(), only(node.host()));
  publish(mine());
  const auto is_data = [](const Packet& each) {
    return wire::type_of(each.bytes) == wire::Type::data;
  };
  const auto pushed = std::ranges::find_if(*recording, is_data);
  ASSERT_NE(pushed, recording->end());
  Packet forged = *pushed;
  forged.bytes[2 + wire::kDataHeaderBytes - 1] ^= 1;  // in the secret part of its token
  int polls = 0;
  const Interference tap = apply({{only(node.host()), relays(), Harm::none, [&](Packet& packet) {
                                     polls += wire::type_of(packet.bytes) == wire::Type::poll;
                                     return true;
                                   }}});
  world.run_for(9s);
  const int usual = std::exchange(polls, 0);
  for (int step = 0; step < 900; ++step) {
    world.network.inject(forged, 0ms);
    world.run_for(10ms);
  }
  EXPECT_THAT(polls - usual, testing::AllOf(testing::Gt(0), testing::Le(10)));
}

// As after a repeat that has crossed its reply. The relay would send it all again.
TEST_F(Economy, ARequestThatStandsForNobodyIsWithdrawnUnlessItsWaitIsShort) {
  const Recording recording = record(world, only(0), only(node.host()));
  world.run_for(4s);
  const auto reply = std::ranges::find_if(*recording, [](const Packet& each) {
    return wire::type_of(each.bytes) == wire::Type::poll_reply;
  });
  ASSERT_NE(reply, recording->end());
  Packet word = *reply;
  std::vector<uint64_t> withdrawn;
  const Interference tap = apply({{only(node.host()), only(0), Harm::none, [&](Packet& packet) {
                                     const auto request = sealed_message<wire::Request>(packet);
                                     if (request && request->withdraws())
                                       withdrawn.push_back(request->token);
                                     return true;
                                   }}});
  for (const wire::RequestStatus& status :
       {wire::RequestStatus{1, wire::RequestStatus::State::queued, 50},
        wire::RequestStatus{2, wire::RequestStatus::State::busy, 500},
        wire::RequestStatus{3, wire::RequestStatus::State::queued, 500}}) {
    ASSERT_TRUE(Forger(world).reseal(word, wire::Type::request_status, encoded(status)));
    world.network.inject(word, 0ms);
    world.run_for(100ms);
  }
  EXPECT_THAT(withdrawn, testing::ElementsAre(3));
}

class Failover : public Story, public testing::WithParamInterface<int> {
 protected:
  Failover()
      : Story(
            {.seed = static_cast<uint64_t>(GetParam()), .relays = 8, .block_bytes = kBlockBytes}) {}
};

TEST_P(Failover, ANodeThatKeepsOnlyItsFurthestRelayIsSoonPushedToAgain) {
  for (const RelayHost& relay : world.relays) {
    world.network.link(node.host(), relay.id()).delay = 10ms * (relay.id() + 1);
  }
  world.run_for(60s + GetParam() * 430ms);
  const Interference hijack = separate(only(node.host()), relays() & ~only(7));
  bool first = true;
  const Interference loss = apply({{only(node.host()), only(7), Harm::none, [&](Packet& packet) {
                                      return wire::type_of(packet.bytes) != wire::Type::subscribe ||
                                             !std::exchange(first, false);
                                    }}});
  world.run_for(1600ms);
  const uint64_t requests = node.client().counters().requests;
  for (int blocks = 0; blocks < 5; ++blocks) {
    pool.submit(mine());
    EXPECT_TRUE(arrives(world.blocks.best(), 150ms)) << blocks;
    world.run_for(200ms);
  }
  EXPECT_EQ(node.client().counters().requests, requests);
}
INSTANTIATE_TEST_SUITE_P(AtEachPhaseOfItsPolls, Failover, testing::Range(0, 7));

TEST_F(Economy, ANodePollsCoveredRelaysLessUntilTheMeshSplits) {
  double lists = 0;
  double surveys = 0;
  const auto counting =
      apply({{relays(), only(node.host()), Harm::none, [&](Packet& packet) {
                lists += wire::type_of(packet.bytes) == wire::Type::neighbour_list ? 1 : 0;
                surveys += wire::type_of(packet.bytes) == wire::Type::survey ? 1 : 0;
                return true;
              }}});
  const auto replies_in_30s = [&] {
    world.run_for(4s);
    lists = surveys = 0;
    const uint64_t before = node.client().counters().datagrams;
    world.run_for(30s);
    EXPECT_LE(lists, 10);
    EXPECT_LE(surveys, 16);
    return static_cast<double>(node.client().counters().datagrams - before) - lists - surveys;
  };
  EXPECT_NEAR(replies_in_30s(), 30 + 10 + 10, 3);
  const Interference split = separate(relays(), relays());
  EXPECT_NEAR(replies_in_30s(), 3 * 30, 3);
}

}  // namespace
}  // namespace tessera::sim
