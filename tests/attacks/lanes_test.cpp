// Blocks that come down lanes, to a node that has lost its relays.
#include "wire/lanes.h"

#include "chain_story.h"

namespace tessera::sim {
namespace {

using adversary::RogueKind;

class Lanes : public ChainStory {
 protected:
  static constexpr size_t kBytes = 600'000;
  static constexpr size_t kPieces = kBytes / wire::kPieceBytes;

  Lanes() : ChainStory(12, {.block_bytes = kBytes}) {}

  void strand(const ClientHost& client) {
    hijacked.emplace(world.network, both_ways(cut(only(client.host()), relays())));
    world.run_for(6s);
  }
  Interference without_requests() {
    return apply({{only(node.host()), world.client_hosts(), Harm::none, [](Packet& packet) {
                     return wire::type_of(packet.bytes) != wire::Type::request;
                   }}});
  }
  // The datagrams of data that these send the client while a block spreads.
  size_t data_for_a_block(Hosts from, const ClientHost& client) {
    size_t count = 0;
    const auto tap = apply({counting(from, only(client.host()), wire::Type::data, count)});
    publish(mine({.bytes = kBytes}));
    world.run_for(3s);
    return count;
  }
  // Counts the node's messages of one type for which `matters` holds.
  template <class Message>
  Interference counting_the_nodes(size_t& count, bool (*matters)(const Message&)) {
    return apply({{only(node.host()), ~Hosts{}, Harm::none, [&count, matters](Packet& packet) {
                     const auto sealed = wire::Sealed::split(packet.bytes);
                     if (sealed && sealed->type() == Message::kType)
                       count += matters(wire::parse<Message>(sealed->payload).value());
                     return true;
                   }}});
  }
  Hosts every_other_server() const {
    Hosts hosts;
    for (size_t place = 0; place < servers.size(); place += 2) hosts.set(servers[place]->host());
    return hosts;
  }
  Hosts turn_half_rogue(RogueKind kind) {
    for (size_t place = 0; place < servers.size(); place += 2) servers[place]->turn_rogue(kind);
    return every_other_server();
  }

  std::optional<Interference> hijacked;
  ClientHost& thin = world.add_client({.line = {.down_mbit = 3}});
};

TEST_F(Lanes, BringAWholeBlockWithNoRequestAndTwoStripesToSpare) {
  strand(node);
  const auto mute = without_requests();
  EXPECT_LT(data_for_a_block(world.client_hosts(), node), 1.4 * kPieces);
}

TEST_F(Lanes, BringEachBlockOfAWithheldBranchOnceAndAtTheLinesRate) {
  world.network.set_line(node.host(), {.down_mbit = 50});
  const Block* parent = &publish(mine({.bytes = kBytes}));
  for (int count = 0; count < 2; ++count) publish(mine({.bytes = kBytes}));
  strand(node);
  thin.stop();
  const auto mute = without_requests();
  size_t count = 0;
  const auto tap = apply({counting(~Hosts{}, only(node.host()), wire::Type::data, count)});
  const auto branch = world.blocks.mine_branch(*parent, 3, kBytes);
  for (const Block* block : branch) pool.submit(*block);
  world.run_for(2s);
  for (const Block* block : branch) EXPECT_TRUE(node.holds(*block));
  EXPECT_LT(count, 1.4 * kPieces * 3);
}

TEST_F(Lanes, BringALeafOnlyOneBodyOfARace) {
  world.network.set_line(node.host(), {.down_mbit = 12});
  for (int count = 0; count < 2; ++count) publish(mine({.bytes = kBytes}));
  strand(node);
  const Block& one = mine({.bytes = kBytes});
  const Block& other = mine({.parent = one.block->header().parent, .bytes = kBytes, .variant = 1});
  std::map<ledger::Hash, size_t> stopped;
  const auto tap = apply({{only(node.host()), ~Hosts{}, Harm::none, [&](Packet& packet) {
                             const auto sealed = wire::Sealed::split(packet.bytes);
                             if (!sealed || sealed->type() != wire::AskStripe::kType) return true;
                             const auto ask = wire::parse<wire::AskStripe>(sealed->payload).value();
                             stopped[ask.block] += ask.kbit == 0;
                             return true;
                           }}});
  pool.submit(one);
  pool.submit(other);
  EXPECT_TRUE(world.run_until([&] { return node.holds(one) && node.holds(other); }, 2s));
  EXPECT_GE(std::max(stopped[one.hash], stopped[other.hash]), wire::kLanes);
}

TEST_F(Lanes, OfALeafStayWhereTheyAreThroughAHijack) {
  world.run_for(10s);
  size_t given_back = 0;
  const auto tap = counting_the_nodes<wire::HoldLanes>(
      given_back, [](const auto& hold) { return hold.lanes.empty(); });
  const auto hijack = separate(every_other_server() | only(node.host()), relays());
  world.run_for(8s);
  EXPECT_EQ(given_back, 0U);
}

TEST_F(Lanes, AtARelayLastOverAOneWayPath) {
  const auto hijack = apply({cut(only(servers[0]->host()), relays()),
                             cut(world.client_hosts(), only(servers[0]->host()))});
  world.run_for(wire::kSubscriptionLife + 5s);
  size_t stripes = 0;
  const auto tap =
      apply({counting(relays(), only(servers[0]->host()), wire::StripeFollows::kType, stripes)});
  publish(mine({.bytes = kBytes}));
  EXPECT_GT(stripes, 0U);
}

TEST_F(Lanes, BringASmallBlockOnlyToALeafThatMissesItsRelay) {
  world.run_for(5s);
  size_t stripes = 0;
  const auto tap =
      apply({counting(~Hosts{}, only(node.host()), wire::StripeFollows::kType, stripes)});
  publish(mine());
  world.run_for(1s);
  EXPECT_EQ(stripes, 0U);
  strand(node);
  publish(mine());
  world.run_for(1s);
  EXPECT_EQ(stripes, 3U);
}

TEST_F(Lanes, ThatKeepASlowLinesPaceAreNotReplaced) {
  world.network.set_line(node.host(), {.down_mbit = 12});
  for (int count = 0; count < 2; ++count) publish(mine({.bytes = kBytes}));
  strand(node);
  size_t asked = 0;
  const auto tap = counting_the_nodes<wire::AskStripe>(
      asked, [](const auto& ask) { return !ask.ranges.empty(); });
  const auto mute = without_requests();
  publish(mine({.bytes = kBytes}));
  EXPECT_EQ(asked, 0U);
}

TEST_F(Lanes, AreNotReplacedForTheTimeInWhichTheirClientDidNotRun) {
  strand(node);
  const auto silent = separate(every_other_server(), only(node.host()));
  size_t begun = 0;
  const auto follows =
      apply({counting(~Hosts{}, only(node.host()), wire::StripeFollows::kType, begun)});
  size_t asked = 0;
  const auto tap = counting_the_nodes<wire::AskStripe>(
      asked, [](const auto& ask) { return !ask.ranges.empty(); });
  const Block& block = mine({.bytes = kBytes});
  pool.submit(block);
  ASSERT_TRUE(world.run_until([&] { return begun > 0; }, 2s));
  world.run_for(10ms);
  node.pause();
  world.run_for(1s);
  node.resume();
  world.run_for(1ms);
  EXPECT_EQ(asked, 0U);
  EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 3s));
}

TEST_F(Lanes, AreMadeUpForByAnyOneNeighbourThatIsStillHeard) {
  thin.stop();
  strand(node);
  for (const size_t place : {0, 1, 2}) {
    const auto hijack =
        separate(only(node.host()), world.client_hosts() & ~only(servers[place]->host()));
    const Block& block = mine({.bytes = kBytes});
    pool.submit(block);
    EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 1500ms)) << place;
  }
}

TEST_F(Lanes, KeepTheirRateWhenASmallBlocksTrainsAreLost) {
  strand(node);
  size_t slowed = 0;
  const auto tap = counting_the_nodes<wire::HoldLanes>(
      slowed, [](const auto& hold) { return hold.terms.line_kbit < 50'000; });
  std::map<uint64_t, size_t> seen;  // by token
  auto lost = apply({{world.client_hosts(), only(node.host()), Harm::none, [&](Packet& packet) {
                        if (wire::type_of(packet.bytes) != wire::Type::data) return true;
                        Reader in(wire::unsealed_payload(packet.bytes));
                        wire::DataHeader header;
                        wire::decode(in, header);
                        return ++seen[header.token] > 20 || seen.size() > 3;
                      }}});
  publish(mine({.bytes = 35'000}));
  lost.lift();
  world.run_for(3s);
  EXPECT_EQ(slowed, 0U);
}

TEST_F(Lanes, MakeUpForCorruptParentsAndReplaceThem) {
  strand(node);
  const auto mute = without_requests();
  const Hosts rogues = turn_half_rogue(RogueKind::corrupt);
  ASSERT_GT(data_for_a_block(rogues, node), kPieces / 4);
  // Those that held no lane are found out when they get one.
  for (int block = 0; block < 2; ++block) data_for_a_block(rogues, node);
  EXPECT_LT(data_for_a_block(rogues, node), kPieces / 4);
}

TEST_F(Lanes, MakeUpForParentsThatTrickle) {
  strand(node);
  const auto mute = without_requests();
  turn_half_rogue(RogueKind::stall);
  const Block& block = mine({.bytes = kBytes});
  pool.submit(block);
  EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 2s));
}

TEST_F(Lanes, AreAskedAgainWhenTheirFirstQuestionsAreLost) {
  strand(node);
  const auto mute = without_requests();
  turn_half_rogue(RogueKind::stall);
  std::optional<Time> first;
  const auto lost =
      apply({{only(node.host()), world.client_hosts(), Harm::none, [&](Packet& packet) {
                if (wire::type_of(packet.bytes) != wire::AskStripe::kType) return true;
                first = first.value_or(world.now());
                return first != world.now();
              }}});
  const Block& block = mine({.bytes = kBytes});
  pool.submit(block);
  EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 2s));
  EXPECT_TRUE(first);
}

TEST_F(Lanes, ThatAllFailLeaveTheBlockToRequests) {
  strand(node);
  const auto lost =
      apply({{world.client_hosts(), only(node.host()), Harm::none, [](Packet& packet) {
                return wire::type_of(packet.bytes) != wire::StripeFollows::kType;
              }}});
  publish(mine({.bytes = kBytes}));
}

TEST_F(Lanes, DoNotFloodALineThatHasShownItselfThin) {
  strand(thin);
  data_for_a_block(world.client_hosts(), thin);
  EXPECT_LT(data_for_a_block(world.client_hosts(), thin), 1.4 * kPieces);
}

}  // namespace
}  // namespace tessera::sim
