// Blocks whose transactions were sent ahead as public, and forecasts that are wrong or abused.
#include "wire/forecast.h"

#include "story.h"

namespace tessera::sim {
namespace {

using client::Audience;
using Transactions = std::vector<ledger::TxPtr>;

class Forecasts : public Story {
 protected:
  static constexpr size_t kBytes = 300'000;
  static constexpr Duration kOneWay = 50ms;

  explicit Forecasts(const WorldOptions& options = {.block_bytes = kBytes}) : Story(options) {
    for (const RelayHost& relay : world.relays) {
      world.network.link(node.host(), relay.id()).delay = kOneWay + relay.id() * 10ms;
    }
    // The node's relay, and the two pools', are all different.
    world.network.link(pool.host(), 1).delay = 2ms;
    world.network.link(second_pool.host(), 2).delay = 2ms;
  }

  void make_public(const Transactions& transactions) {
    pool.send_ahead(transactions, Audience::everyone);
    second_pool.send_ahead(transactions, Audience::everyone);
  }

  // All but one in `every` of its transactions.
  static Transactions most_of(const Block& block, size_t every = 30) {
    Transactions transactions = miner::loose_transactions(*block.block);
    transactions.resize(transactions.size() - transactions.size() / every);
    return transactions;
  }
  const Block& foretell() {
    const Block& block = mine({.bytes = kBytes});
    make_public(most_of(block));
    world.run_for(3s);
    return block;
  }

  struct Cost {
    Duration time{};  // from when the first relay holds the block
    uint64_t requests = 0;
    uint64_t bytes = 0;
  };
  Cost deliver(const Block& block, const ClientHost& to) {
    const client::Counters before = to.client().counters();
    pool.submit(block);
    EXPECT_TRUE(world.run_until([&] { return world.relay(0).holds(block); }, 5s));
    const Time held = world.now();
    EXPECT_TRUE(world.run_until([&] { return to.holds(block); }, 5s));
    const client::Counters after = to.client().counters();
    return {world.now() - held, after.requests - before.requests,
            after.data_bytes - before.data_bytes};
  }
  void expect_one_push(const Block& block, const ClientHost& to) {
    const Cost cost = deliver(block, to);
    EXPECT_EQ(cost.requests, 0U);
    EXPECT_LT(cost.bytes, kBytes / 10);
    EXPECT_LT(cost.time, kOneWay + 30ms);
  }
  // Of these, how many show in what the node was sent. A few may lie across two datagrams.
  size_t shown(const Transactions& transactions) const {
    return std::ranges::count_if(transactions, [&](const ledger::TxPtr& transaction) {
      const ByteView end = transaction->bytes().last(64);
      const std::boyer_moore_horspool_searcher searcher(end.begin(), end.end());
      return std::ranges::any_of(*to_node, [&](const Packet& packet) {
        const ByteView bytes = packet.bytes;
        return std::search(bytes.begin(), bytes.end(), searcher) != bytes.end();
      });
    });
  }

  ClientHost& second_pool = world.add_client({.pool_key = 2});
  const Recording to_node = record(world, relays(), only(node.host()));
};

TEST_F(Forecasts, MakeEachBlockOnePushToAClientWithNoMempool) {
  for (int round = 0; round < 4; ++round) expect_one_push(foretell(), node);
}

TEST_F(Forecasts, CostAClientWithAMempoolLittleMoreThanItLacks) {
  const Block& block = mine({.bytes = kBytes});
  node.learn(most_of(block, 10));
  world.run_for(1s);
  make_public(most_of(block));
  world.run_for(3s);
  EXPECT_LT(node.client().counters().forecast_bytes, kBytes / 8);
  EXPECT_GT(node.client().counters().forecast_bytes, kBytes / 50);
  expect_one_push(block, node);
}

// The last fifth reached the node, and no pool but the miner.
TEST_F(Forecasts, SendNoNewsToAMempoolThatMustAskAnyway) {
  const Block& block = mine({.bytes = kBytes});
  node.learn(most_of(block, 100));
  world.run_for(1s);
  make_public(most_of(block, 2));
  pool.send_ahead(most_of(block, 5), Audience::everyone);
  world.run_for(3s);
  EXPECT_LT(deliver(block, node).bytes, kBytes / 15);
}

TEST_F(Forecasts, NeedNoRoundTripForAnyTwoLostDatagrams) {
  for (int first = 0; first < 14; ++first) {
    const Block& block = foretell();
    int count = 0;
    const auto loss = apply({{only(0), only(node.host()), Harm::impairs, [&](Packet& packet) {
                                if (packet.bytes.size() < 900) return true;
                                const int index = count++;
                                return index != first && index != first + 1;
                              }}});
    expect_one_push(block, node);
  }
}

TEST_F(Forecasts, ReachAClientThatJoinsLate) {
  publish(foretell());
  const Block& block = foretell();
  ClientHost& late = world.add_client();
  late.start();
  world.run_for(3s);
  EXPECT_LT(late.client().counters().forecast_bytes, kBytes * 11 / 10) << "no spent page";
  expect_one_push(block, late);
}

TEST_F(Forecasts, OfAnotherRelayCostOnlyTheirSketches) {
  const Block& block = foretell();
  const uint64_t before = node.client().counters().forecast_bytes;
  world.relay(0).kill();
  world.run_for(6s);
  EXPECT_LT(node.client().counters().forecast_bytes - before, kBytes / 10);
  world.relay(0).start();
  const auto away = separate(only(0), only(node.host()));
  world.run_for(kResyncTime + 1s);
  EXPECT_EQ(deliver(block, node).requests, 0U);
}

TEST_F(Forecasts, CanBeDeclined) {
  ClientHost& frugal = world.add_client({.forecasts = false});
  frugal.start();
  world.run_for(2s);
  const Recording seen = record(world, relays(), only(frugal.host()));
  EXPECT_GE(deliver(foretell(), frugal).bytes, kBytes);
  for (const Packet& packet : *seen) {
    EXPECT_FALSE(sealed_message<wire::PageList>(packet) ||
                 sealed_message<wire::RecipeNotice>(packet));
  }
}

TEST_F(Forecasts, ThatAreWhollyWrongOrUsedUpCostNoTime) {
  publish(mine({.bytes = kBytes}));  // The node now knows its link.
  world.run_for(3s);
  const Duration without = deliver(mine({.bytes = kBytes}), node).time;

  publish(foretell());
  world.run_for(3s);
  EXPECT_LT(deliver(mine({.bytes = kBytes}), node).time, without + kOneWay / 2);

  const ledger::Hash parent = world.blocks.best().hash;
  foretell();
  ASSERT_GT(node.client().counters().forecast_bytes, kBytes * 3 / 2);
  const Block& other = mine({.parent = parent, .bytes = kBytes, .variant = 1});
  EXPECT_LT(deliver(other, node).time, without + kOneWay / 2);
}

TEST_F(Forecasts, HoldNothingPrivateAndNothingThatAReleasedPoolSends) {
  Puppet released(world, 1);
  world.run_for(1s);
  const Block& block = mine({.bytes = kBytes});
  const Transactions all = miner::loose_transactions(*block.block);
  const auto third = std::ssize(all) / 3;
  const Transactions open(all.begin(), all.begin() + third);
  const Transactions secret(all.begin() + third, all.end() - third);
  const Transactions unmarked(all.end() - third, all.end());
  make_public(open);
  pool.send_ahead(secret);
  for (const ledger::TxPtr& transaction : unmarked) send_unmarked(released, *transaction);
  world.run_for(5s);
  ASSERT_GE(world.relay(0).report().mempool_transactions, 3U * third);
  EXPECT_GT(shown(open), open.size() * 9 / 10);
  EXPECT_EQ(shown(secret), 0U);
  EXPECT_EQ(shown(unmarked), 0U);
  publish(block);
}

TEST_F(Forecasts, HoldNothingOnOnePoolsWordAtAnyNumberOfRelays) {
  ClientHost& same_pool = world.add_client({.pool_key = 0});
  world.network.link(same_pool.host(), 0).delay = 2ms;
  same_pool.start();
  world.run_for(2s);
  const Block& block = mine({.bytes = kBytes});
  pool.send_ahead(most_of(block), Audience::everyone);
  same_pool.send_ahead(most_of(block), Audience::everyone);
  second_pool.send_ahead(most_of(block));  // That names nothing.
  world.run_for(5s);
  ASSERT_EQ(world.relay(0).report().events["public_transactions"], most_of(block).size());
  EXPECT_EQ(node.client().counters().forecast_bytes, 0U);

  // Every relay has them already, so only the namings cross the mesh, many in a datagram.
  const Recording mesh = record(world, only(2), only(0));
  second_pool.send_ahead(most_of(block), Audience::everyone);
  world.run_for(3s);
  EXPECT_LE(std::ranges::count(*mesh, wire::Type::marked_tx_data,
                               [](const Packet& packet) { return wire::type_of(packet.bytes); }),
            most_of(block).size() / 100);
  expect_one_push(block, node);
}

// The pages of a backlog that stays are retired again and again, by their number.
TEST_F(Forecasts, SendNoTransactionTwiceHoweverLongItWaits) {
  const Block& block = mine({.bytes = kBytes});
  const Transactions all = most_of(block);
  const size_t trickle = wire::kMostForecastPages + 10;
  make_public({all.begin(), all.end() - trickle});
  for (const ledger::TxPtr& transaction : std::span(all).last(trickle)) {
    world.run_for(1500ms);
    make_public({transaction});
  }
  world.run_for(3s);
  ASSERT_GT(world.relay(0).report().events["forecast_pages"], wire::kMostForecastPages);
  EXPECT_LT(node.client().counters().forecast_bytes, kBytes * 13 / 10);
  expect_one_push(block, node);
}

TEST_F(Forecasts, HoldNothingInvalid) {
  const Block& bad = mine({.bytes = kBytes / 10, .flaw = miner::Flaw::bad_signature});
  const Transactions transactions = miner::loose_transactions(*bad.block);
  make_public(transactions);
  world.run_for(5s);
  ASSERT_EQ(world.relay(0).report().events["invalid_transactions"], 1U);
  EXPECT_GT(shown(transactions), 0U);
  EXPECT_EQ(shown({transactions.back()}), 0U);
}

TEST_F(Forecasts, OfALyingRelayOnlyDelayTheBlock) {
  const Block& block = foretell();
  const auto lie = apply({lying_relay(world, 0, Lie::corrupt_data)});
  publish(block);
  publish(foretell());
}

TEST_F(Forecasts, MakeATipsRivalOnePushToo) {
  const ledger::Hash parent = world.blocks.best().hash;
  const Block& one = foretell();
  const Block& other = mine({.parent = parent, .bytes = kBytes * 9 / 10});
  make_public(miner::loose_transactions(*other.block));
  world.run_for(3s);
  expect_one_push(one, node);
  expect_one_push(other, node);
}

TEST_F(Forecasts, OfALyingRelayOnlyDelayARival) {
  const ledger::Hash parent = world.blocks.best().hash;
  publish(foretell());
  Forger forger(world);
  size_t lies = 0;
  const auto lie = apply({{only(0), only(node.host()), Harm::none, [&](Packet& packet) {
                             if (auto notice = sealed_message<wire::RivalNotice>(packet)) {
                               notice->info.body_bytes += 1000 * ++lies;
                               forger.reseal(packet, wire::Type::rival_notice, encoded(*notice));
                             }
                             return true;
                           }}});
  publish(mine({.parent = parent, .bytes = kBytes * 9 / 10}));
  EXPECT_GT(lies, 0U);
}

class ForecastsOnASmallPort : public Forecasts {
 protected:
  ForecastsOnASmallPort() : Forecasts({.block_bytes = kBytes, .relay_uplink_mbit = 20}) {}
};

TEST_F(ForecastsOnASmallPort, ABlockDoesNotCancelItsParentsRecipes) {
  std::vector<const ClientHost*> nodes;
  while (nodes.size() < 20) {
    ClientHost& added = world.add_client();
    for (const HostId far : {1, 2}) world.network.link(added.host(), far).delay = 150ms;
    added.start();
    nodes.push_back(&added);
  }
  const Block& parent = mine({.bytes = kBytes / 3});
  const Block& child = mine({.bytes = 0});
  make_public(miner::loose_transactions(*parent.block));
  world.run_for(10s);
  const auto requests = [&] {
    uint64_t sum = 0;
    for (const ClientHost* each : nodes) sum += each->client().counters().requests;
    return sum;
  };
  const uint64_t before = requests();
  pool.submit(parent);
  ASSERT_TRUE(world.run_until([&] { return world.relay(0).holds(parent); }, 1s));
  world.run_for(10ms);
  publish(child);
  EXPECT_LE(requests() - before, 2U) << "only one whose poll overtakes the wave asks";
}

// Each relay has a different side of the race first, and the node no mempool.
TEST_F(Forecasts, AreNotNeededForARivalToCostOnlyItsDifference) {
  const ledger::Hash parent = world.blocks.best().hash;
  const Block& one = mine({.parent = parent, .bytes = kBytes});
  const Block& other = mine({.parent = parent, .bytes = kBytes * 9 / 10});
  world.run_for(2s);
  pool.submit(one, {.first = {0}, .only_first = true});
  second_pool.submit(other, {.first = {1}, .only_first = true});
  EXPECT_TRUE(arrives(one, 5s) && arrives(other, 5s));
  EXPECT_LT(node.client().counters().data_bytes, kBytes * 13 / 10);
}

}  // namespace
}  // namespace tessera::sim
