// Blocks of which everyone lacks much.
#include "chain_story.h"
#include "wire/lanes.h"

namespace tessera::sim {
namespace {

class Herd : public ChainStory {
 protected:
  static constexpr size_t kBytes = 1'300'000;

  Herd() : ChainStory(10, {.block_bytes = kBytes}) {}

  // These relays could serve everyone, so a leaf takes lanes only if they have lately failed it.
  void SetUp() override {
    ChainStory::SetUp();
    world.run_for(5s);
    fail_the_node();
  }
  void fail_the_node() {
    const auto outage = separate(only(node.host()), relays());
    world.run_for(4s);
  }

  // Two fifths of it are private, which makes a head of eight stripes. All lack a few more.
  const Block& mine_with_a_large_head(const miner::BlockSpec& spec = {.bytes = kBytes},
                                      size_t seen_percent = 58) {
    const Block& block = mine(spec);
    std::vector<ledger::TxPtr> seen = miner::loose_transactions(*block.block);
    seen.resize(seen.size() * seen_percent / 100);
    pool.send_ahead(seen, client::Audience::everyone);
    seen.resize(seen.size() - 20);
    for (ClientHost& client : world.clients) client.learn(seen);
    world.run_for(7s);
    return block;
  }
  Interference counting_requests_to_relays(const Block& block) {
    return apply({{only(node.host()), relays(), Harm::none, [&](Packet& packet) {
                     if (wire::type_of(packet.bytes) != wire::Type::request) return true;
                     const ByteView payload = wire::Sealed::split(packet.bytes).value().payload;
                     const auto request = wire::parse<wire::Request>(payload).value();
                     requests += request.block == block.hash && request.part == wire::Part::body;
                     return true;
                   }}});
  }
  Hosts server_hosts() const {
    return world.client_hosts() & ~only(node.host()) & ~only(pool.host());
  }

  size_t requests = 0;
};

TEST_F(Herd, ALeafTakesWhatALargeHeadLeavesFromItsNeighbours) {
  const Block& block = mine_with_a_large_head();
  const auto far = apply({delay(world, server_hosts(), relays(), 100ms)});
  const auto tap = counting_requests_to_relays(block);
  publish(block);
  EXPECT_EQ(requests, 0U);
}

TEST_F(Herd, ALeafTakesThatFromItsNeighboursForASideBlockToo) {
  const Block& tip = mine_with_a_large_head();
  fail_the_node();
  const Block& side = mine_with_a_large_head(
      {.parent = tip.block->header().parent, .bytes = kBytes, .variant = 1}, 53);
  const auto far = apply({delay(world, server_hosts(), relays(), 100ms)});
  const auto tap = counting_requests_to_relays(side);
  publish(tip);
  publish(side);
  EXPECT_EQ(requests, 0U);
}

TEST_F(Herd, ALeafTakesItsLanesThoughAnEarlyHolderHasBegunToServeIt) {
  world.network.set_line(node.host(), {.down_mbit = 12});
  for (int count = 0; count < 2; ++count) publish(mine({.bytes = kBytes}));
  const Hosts later = server_hosts() & ~only(servers[0]->host());
  const auto hijack = separate(only(node.host()), relays());
  const auto far =
      apply({delay(world, later, only(node.host()), 500ms),
             {only(servers[0]->host()), only(node.host()), Harm::none, [](Packet& packet) {
                return wire::type_of(packet.bytes) != wire::LanesHeld::kType;
              }}});
  const Block& block = mine({.bytes = kBytes});
  pool.send_ahead({miner::loose_transactions(*block.block).front()}, client::Audience::everyone);
  world.run_for(wire::kWatchLife / 2);
  size_t stopped = 0;
  const auto tap =
      apply({{only(node.host()), later, Harm::none,
              [&](Packet& packet) {
                if (wire::type_of(packet.bytes) != wire::AskStripe::kType) return true;
                const ByteView payload = wire::Sealed::split(packet.bytes).value().payload;
                stopped += wire::parse<wire::AskStripe>(payload).value().kbit == 0;
                return true;
              }},
             counting(only(node.host()), server_hosts(), wire::Type::request, requests)});
  publish(block);
  EXPECT_GT(requests, 0U);
  EXPECT_LT(stopped, wire::kLanes / 2);
}

TEST_F(Herd, ALeafWaitsForTheLanesOfABlockThatTheNextHasPassed) {
  const auto far = apply({delay(world, relays(), server_hosts(), 150ms)});
  world.run_for(7s);
  const Block& block = mine({.bytes = kBytes / 2});
  const auto tap = counting_requests_to_relays(block);
  pool.submit(block);
  publish(mine({.parent = block.hash, .bytes = 0}));
  EXPECT_TRUE(arrives(block, 2s));
  EXPECT_EQ(requests, 0U);
}

}  // namespace
}  // namespace tessera::sim
