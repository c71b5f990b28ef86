// Ways in which a block that was to be had never came.
#include "attacks/chain_story.h"
#include "transfer/tracking/retry.h"

namespace tessera::sim {
namespace {

class Undelivered : public ChainStory {
 protected:
  Undelivered() : ChainStory(0, {.block_bytes = kBlockBytes, .has_deadlines = false}) {}

  // Relay 0 announces its tips a byte too short, and sends nothing of them. The others supply what
  // is asked, so the check fails each time, and the liar is never found out.
  std::vector<Tap> understated_sizes() {
    return {lying_relay(world, 0, [](wire::Holdings& holdings) { --holdings.tip.body_bytes; }),
            block_bodies(only(0), only(node.host()))};
  }
};

TEST_F(Undelivered, AFalseDownloadEndsWhenItsBlockComesByAnotherWay) {
  const auto lies = apply(understated_sizes());
  auto captive = separate(only(node.host()), relays() & ~only(0));
  const Block& block = mine();
  pool.submit(block);
  world.run_for(2s);
  ASSERT_FALSE(node.holds(block));
  node.submit(block);
  captive.lift();
  ASSERT_TRUE(world.run_until([&] { return node.holds(block); }, 5s));
  size_t requests = 0;
  world.run_for(100ms);
  const auto counter =
      apply({counting(only(node.host()), relays(), wire::Type::request, requests)});
  world.run_for(5s);
  EXPECT_EQ(requests, 0U);
}

// A client would take the denial for word that the block is pruned.
TEST_F(Undelivered, ARelayDeniesADamagedBlockOnlyWhenItsPeersHaveHadTimeToMendIt) {
  RelayHost& relay = world.relay(0);
  // A start then reads only the newest blocks.
  relay.store_options.segment_bytes = 2 * kBlockBytes;
  relay.store_options.batch_bytes = 1;
  relay.cut_power();
  relay.start();
  world.run_for(kResyncTime);
  const Block& block = publish(mine());
  for (int more = 0; more < 20; ++more) publish(mine());
  const auto no_repair = apply({block_bodies(~Hosts{}, only(0))});
  relay.harm_disk(DiskFault::flipped_byte, &block);
  relay.start();
  Puppet asker(world);
  ASSERT_TRUE(world.run_until([&] { return relay.advertising(); }, 10s));
  asker.pry(block, 500ms);
  ASSERT_TRUE(world.run_until([&] { return !relay.holds(block); }, 1s));
  size_t answers = 0;
  world.run_for(1s);
  const auto counter =
      apply({counting(only(0), only(asker.host()), wire::Type::description, answers)});
  for (const size_t expected : {0, 1}) {
    asker.send(0, wire::Describe{{block.hash}});
    world.run_for(transfer::kSilenceLimit);
    EXPECT_EQ(answers, expected);
  }
}

class UndeliveredBehindANeighbour : public ChainStory {
 protected:
  UndeliveredBehindANeighbour() : ChainStory(1) {}
};

// The fork loses a race. The server tells of holdings that name it, and then of older ones.
TEST_F(UndeliveredBehindANeighbour, AForkComesThoughOlderHoldingsOvertookItsNews) {
  const Block& base = publish(mine());
  const auto cut_off = hijack();
  const Hosts server = only(servers.front()->host());
  const Recording older = record(world, server, only(node.host()));
  world.run_for(4s);
  publish(mine_on(publish(mine_on(base))));
  std::vector<Packet> haves;
  std::ranges::copy_if(*older, std::back_inserter(haves), [](const Packet& packet) {
    return wire::type_of(packet.bytes) == wire::Type::have;
  });
  ASSERT_FALSE(haves.empty());
  // A datagram takes 10 ms.
  const auto overtaken = apply({{server, only(node.host()), Harm::none, [&](Packet& packet) {
                                   if (wire::type_of(packet.bytes) == wire::Type::have)
                                     world.network.inject(haves.back(), 11ms);
                                   return true;
                                 }}});
  const Block& first = mine({.parent = base.hash, .bytes = 2000});
  const Block& second = mine_on(first);
  auto both_at_once = separate(server, relays());
  ClientHost& other = world.add_client({.pool_key = 1});
  other.start();
  other.submit(first);
  other.submit(second);
  ASSERT_TRUE(world.run_until([&] { return world.relay(0).holds(second); }, 2s));
  world.run_for(200ms);
  both_at_once.lift();
  EXPECT_TRUE(world.run_until([&] { return node.holds(first) && node.holds(second); }, 8s));
}

class CrowdedBehindANeighbour : public ChainStory {
 protected:
  CrowdedBehindANeighbour() : ChainStory(1, {.block_bytes = kBlockBytes, .has_deadlines = false}) {}
};

TEST_F(CrowdedBehindANeighbour, EveryRivalComesThoughTheChainOutrunsTheForkWindow) {
  const auto cut_off = separate(only(node.host()), relays());
  world.run_for(4s);
  const Block* tip = &publish(mine());
  std::vector<const Block*> all;
  for (size_t height = 0; height < 140; ++height) {
    const Block* parent = tip;
    for (size_t rival = height % 4 == 0 ? 24 : 1; rival > 0; --rival) {
      all.push_back(tip = &mine_on(*parent));
      pool.submit(*tip);
    }
    world.run_for(140ms);
  }
  const auto missed = [&](const ClientHost& client) {
    return std::ranges::count_if(all, [&](const Block* block) { return !client.holds(*block); });
  };
  world.run_until([&] { return missed(node) == 0; }, 30s);
  EXPECT_EQ(missed(*servers.front()), 0);
  EXPECT_EQ(missed(node), 0) << "of " << all.size();
}

}  // namespace
}  // namespace tessera::sim
