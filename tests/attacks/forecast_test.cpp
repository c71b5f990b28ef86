// Blocks whose transactions were sent ahead as public, and forecasts that are wrong or abused.
#include "wire/forecast.h"

#include <ranges>

#include "story.h"
#include "wire/page_push.h"

namespace tessera::sim {
namespace {

using client::Audience;
using Transactions = std::vector<ledger::TxPtr>;

bool tells_of_pages(const Packet& packet) {
  return sealed_message<wire::PageList>(packet) || sealed_message<wire::PagePush>(packet);
}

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
  void expect_one_push(const Block& block, const ClientHost& to, size_t most_bytes = kBytes / 10) {
    const Cost cost = deliver(block, to);
    EXPECT_EQ(cost.requests, 0U);
    EXPECT_LT(cost.bytes, most_bytes);
    EXPECT_LT(cost.time, world.network.link(to.host(), 0).delay + 30ms);
  }
  void expect_a_flow_to_cost_only_polls(const Block& block) {
    const Transactions flow = most_of(block);
    node.learn(flow);
    const auto send_part = [&](ptrdiff_t part) {
      world.run_for(1s);
      make_public({flow.begin() + part * std::ssize(flow) / 5,
                   flow.begin() + (part + 1) * std::ssize(flow) / 5});
    };
    send_part(0);
    send_part(1);
    const Recording sent = record(world, only(node.host()), relays());
    for (ptrdiff_t part = 2; part < 5; ++part) send_part(part);
    // The last page has come, and its report waits for a poll.
    const uint64_t before = node.client().counters().forecast_bytes;
    ASSERT_TRUE(
        world.run_until([&] { return node.client().counters().forecast_bytes > before; }, 2s));
    for (const Packet& packet : *sent) {
      EXPECT_NE(wire::type_of(packet.bytes), wire::Type::request);
      EXPECT_NE(wire::type_of(packet.bytes), wire::Type::forecast);
    }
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

class ForecastsNearARelay : public Forecasts {
 protected:
  ForecastsNearARelay() { world.network.link(node.host(), 0).delay = 20ms; }
};

TEST_F(ForecastsNearARelay, ASteadyFlowCostsAFullMempoolNoDatagramButItsPolls) {
  const Block& block = mine({.bytes = kBytes});
  expect_a_flow_to_cost_only_polls(block);
  expect_one_push(block, node);
}

// The last page is a fifth of the block.
TEST_F(Forecasts, ASteadyFlowCostsAFarOneOnlyItsLastPageBesides) {
  const Block& block = mine({.bytes = kBytes});
  expect_a_flow_to_cost_only_polls(block);
  expect_one_push(block, node, kBytes / 4);
}

// The last fifth reached the node, and no pool but the miner.
TEST_F(ForecastsNearARelay, SendNoNewsToAMempoolThatMustAskAnyway) {
  const Block& block = mine({.bytes = kBytes});
  node.learn(most_of(block, 100));
  world.run_for(1s);
  make_public(most_of(block, 2));
  pool.send_ahead(most_of(block, 5), Audience::everyone);
  world.run_for(3s);
  EXPECT_LT(deliver(block, node).bytes, kBytes / 15);
}

// The same when the block comes before any page.
TEST_F(Forecasts, SendOnlyTheSketchToAMempoolThatMustAskAnyway) {
  const Block& block = mine({.bytes = kBytes});
  node.learn(most_of(block, 100));
  world.run_for(1s);
  make_public(most_of(block, 5));
  world.run_for(150ms);
  EXPECT_LT(deliver(block, node).bytes, kBytes / 15);
}

TEST_F(Forecasts, LeaveAFarMempoolNothingToAskFor) {
  const Block& block = mine({.bytes = kBytes});
  node.learn(most_of(block, 100));
  world.run_for(1s);
  make_public(most_of(block, 2));
  pool.send_ahead(most_of(block, 5), Audience::everyone);
  world.run_for(3s);
  expect_one_push(block, node, kBytes * 3 / 5);  // Half is on no page.
}

class ForecastsOfAHeavyFlow : public Forecasts {
 protected:
  static constexpr size_t kFlowBytes = 1'500'000;
  ForecastsOfAHeavyFlow() : Forecasts({.block_bytes = kFlowBytes}) {}
};

TEST_F(ForecastsOfAHeavyFlow, StayCloseBehindIt) {
  constexpr ptrdiff_t kParts = 20;
  const Transactions flow = miner::loose_transactions(*mine({.bytes = kFlowBytes}).block);
  for (ptrdiff_t part = 0; part < kParts; ++part) {
    make_public({flow.begin() + part * std::ssize(flow) / kParts,
                 flow.begin() + (part + 1) * std::ssize(flow) / kParts});
    world.run_for(200ms);
    const auto held = static_cast<ptrdiff_t>(node.client().counters().forecast_bytes);
    if (part < kParts / 2) continue;
    ASSERT_GE(held, (part - 2) * ptrdiff_t{kFlowBytes} / kParts);
  }
}

TEST_F(Forecasts, AreNotNeededForTheLatestTransactionsToCrossTheMeshWithTheirBlock) {
  for (const HostId far : {0, 2}) world.network.link(1, far).delay = 100ms;
  world.run_for(3s);
  const Block& block = mine({.bytes = kBytes / 3});
  pool.send_ahead(miner::loose_transactions(*block.block));
  world.run_for(50ms);
  pool.submit(block, {.first = {1}, .only_first = true});
  EXPECT_TRUE(world.run_until([&] { return world.relay(0).holds(block); }, 130ms));
}

TEST_F(Forecasts, AreNotFetchedOnceTheyAreUsedUp) {
  auto stalled = apply({block_bodies(relays(), only(node.host()))});
  const Block& block = mine({.bytes = kBytes});
  make_public(miner::loose_transactions(*block.block));
  world.run_for(2s);
  pool.submit(block);
  world.run_for(300ms);
  stalled.lift();
  world.run_for(5s);
  EXPECT_EQ(node.client().counters().forecast_bytes, 0U);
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

TEST_F(Forecasts, AreLeftOnlyForAGainThatLasts) {
  world.run_for(5s);
  const Recording seen = record(world, only(node.host()), only(1));
  const auto follows = [&] {
    return std::ranges::any_of(*seen, [](const Packet& packet) {
      return sealed_message<wire::Follow>(packet).has_value();
    });
  };
  world.network.link(node.host(), 1).delay = kOneWay / 2;
  EXPECT_FALSE(world.run_until(follows, 9s));
  EXPECT_TRUE(world.run_until(follows, 30s));
}

TEST_F(Forecasts, CanBeDeclined) {
  ClientHost& frugal = world.add_client({.forecasts = false});
  frugal.start();
  world.run_for(2s);
  const Recording seen = record(world, relays(), only(frugal.host()));
  EXPECT_GE(deliver(foretell(), frugal).bytes, kBytes);
  for (const Packet& packet : *seen) {
    EXPECT_FALSE(tells_of_pages(packet) || sealed_message<wire::RecipeNotice>(packet));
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

TEST_F(Forecasts, AreFollowedOnlyWhileTheyGain) {
  uint32_t variant = 0;
  const auto follows = [&](bool comes_true) {
    const ledger::Hash parent = node.client().tip().hash;
    const uint64_t before = node.client().counters().forecast_bytes;
    const Block& foretold = mine({.parent = parent, .bytes = kBytes, .variant = ++variant});
    make_public(most_of(foretold));
    world.run_for(3s);
    const bool fetched = node.client().counters().forecast_bytes > before + kBytes / 2;
    publish(comes_true ? foretold
                       : mine({.parent = parent, .bytes = kBytes, .variant = ++variant}));
    return fetched;
  };
  EXPECT_TRUE(follows(false));
  EXPECT_TRUE(follows(false));
  for (int block = 0; block < 8; ++block) EXPECT_FALSE(follows(true)) << block;
  for (int block = 0; block < 3; ++block) EXPECT_TRUE(follows(true)) << block;
}

TEST_F(Forecasts, HoldNothingPrivate) {
  const Block& block = mine({.bytes = kBytes});
  const Transactions all = miner::loose_transactions(*block.block);
  const auto third = std::ssize(all) / 3;
  const Transactions open(all.begin(), all.begin() + third);
  const Transactions secret(all.begin() + third, all.end());
  make_public(open);
  pool.send_ahead(secret);
  world.run_for(5s);
  ASSERT_GE(world.relay(0).report().mempool_transactions, 3U * third);
  EXPECT_GT(shown(open), open.size() * 9 / 10);
  EXPECT_EQ(shown(secret), 0U);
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

// A front can seal, but not sign.
TEST_F(Forecasts, ANoticeWithoutASignatureMakesNoBlockKnown) {
  const Block& parent = *world.blocks.find(world.blocks.best().hash);
  const Block& block = mine({.bytes = kBytes / 10});
  const Block& unseen = mine_on(parent);
  const wire::BlockInfo info = transfer::PreparedBlock(unseen.block).info();
  const Bytes unsigned_word =
      wire::sign(wire::Announcement{.holdings = {.tip = info}}, node.client().headers().params(),
                 wire::SecretKey(wire::Seed{}));
  Forger forger(world);
  size_t lies = 0;
  const auto forge = [&](Packet& packet) {
    if (!sealed_message<wire::Notice>(packet)) return true;
    if (++lies % 2 == 0) {
      forger.reseal(packet, wire::Type::rival_notice, encoded(wire::RivalNotice{100, 0, info}));
    } else {
      forger.reseal(packet, wire::Type::recipe_notice,
                    encoded(wire::RecipeNotice{100, {}, unsigned_word}));
    }
    return true;
  };
  const auto lie = apply({{only(0), only(node.host()), Harm::none, forge}});
  publish(block);
  ASSERT_GE(lies, 2U);
  EXPECT_EQ(node.client().headers().find(unseen.hash), nullptr);
}

class ForecastsOnASmallPort : public Forecasts {
 protected:
  ForecastsOnASmallPort() : Forecasts({.block_bytes = kBytes, .relay_uplink_mbit = 20}) {}

  using Nodes = std::vector<const ClientHost*>;
  // With these delays to the relays.
  Nodes add_nodes(size_t count, std::array<Duration, 3> delays = {1ms, 150ms, 150ms}) {
    Nodes nodes;
    while (nodes.size() < count) {
      ClientHost& added = world.add_client();
      for (HostId relay = 0; relay < delays.size(); ++relay)
        world.network.link(added.host(), relay).delay = delays[relay];
      added.start();
      nodes.push_back(&added);
    }
    return nodes;
  }
  static uint64_t sum(const Nodes& nodes, uint64_t client::Counters::* counter) {
    uint64_t total = 0;
    for (const ClientHost* each : nodes) total += each->client().counters().*counter;
    return total;
  }
};

TEST_F(ForecastsOnASmallPort, ANoticeWithoutDataEndsTheWaitForAPush) {
  add_nodes(20);
  for (const HostId far : {1, 2}) world.network.link(node.host(), far).delay = 150ms;
  world.run_for(5s);
  const Block& block = mine();
  Forger forger(world);
  std::optional<Packet> held;
  bool polled = false;
  auto late = apply({{relays(), only(node.host()), Harm::impairs, [&](Packet& packet) {
                        const auto notice = sealed_message<wire::Notice>(packet);
                        const auto news = announcement_in(packet);
                        polled |= packet.from == 0 && !notice && news &&
                                  news->holdings.tip.header == block.header;
                        if (notice && packet.from == 0) {
                          const wire::Notice plain{.announcement = notice->announcement};
                          forger.reseal(packet, wire::Type::notice, encoded(plain));
                          held = packet;
                        }
                        return packet.from == 0 && !notice &&
                               wire::type_of(packet.bytes) != wire::Type::data;
                      }}});
  const uint64_t before = node.client().counters().requests;
  pool.submit(block);
  ASSERT_TRUE(world.run_until([&] { return polled && held; }, 2s));
  world.run_for(kOneWay + 10ms);
  late.lift();
  ASSERT_EQ(node.client().counters().requests, before);
  world.network.inject(*held, 0s);
  world.run_for(10ms);
  EXPECT_GT(node.client().counters().requests, before);
}

// The node's turn in the wave comes only once a poll has told it of the blocks.
class ForecastsBehindAPoll : public ForecastsOnASmallPort {
 protected:
  void SetUp() override {
    ForecastsOnASmallPort::SetUp();
    add_nodes(20);
    for (const HostId far : {1, 2}) world.network.link(node.host(), far).delay = 150ms;
  }
  Interference hold_pushes() {
    return apply({{relays(), only(node.host()), Harm::impairs, [this](const Packet& packet) {
                     const bool pushed = sealed_message<wire::Notice>(packet) ||
                                         sealed_message<wire::RecipeNotice>(packet) ||
                                         sealed_message<wire::RivalNotice>(packet) ||
                                         wire::type_of(packet.bytes) == wire::Type::data;
                     if (pushed && packet.from == 0) held.push_back(packet);
                     described |= sealed_message<wire::Description>(packet).has_value();
                     return !pushed && !sealed_message<wire::Headers>(packet);
                   }}});
  }
  void release(Interference& hold) {
    hold.lift();
    for (const Packet& packet : held) world.network.inject(packet, 0s);
    world.run_for(kOneWay / 2);
  }

  std::vector<Packet> held;
  bool described = false;
};

TEST_F(ForecastsBehindAPoll, StillBringARivalWithNoRequest) {
  const ledger::Hash parent = world.blocks.best().hash;
  const Block& one = mine({.parent = parent, .bytes = kBytes / 3});
  const Block& other = mine({.parent = parent, .bytes = kBytes / 4});
  for (const Block* block : {&one, &other}) make_public(miner::loose_transactions(*block->block));
  world.run_for(10s);
  publish(one);
  const uint64_t before = node.client().counters().requests;
  auto hold = hold_pushes();
  pool.submit(other);
  ASSERT_TRUE(world.run_until([&] { return described; }, 2s));
  world.run_for(kOneWay + 10ms);
  release(hold);
  EXPECT_TRUE(node.holds(other));
  EXPECT_EQ(node.client().counters().requests, before);
}

TEST_F(ForecastsBehindAPoll, StillBringTheParentOfTheTip) {
  const Block& parent = mine({.bytes = kBytes / 3});
  const Block& child = mine({.bytes = 0});
  make_public(miner::loose_transactions(*parent.block));
  world.run_for(10s);
  auto hold = hold_pushes();
  auto deaf = apply({cut(only(node.host()), relays())});
  pool.submit(parent);
  world.run_for(300ms);
  pool.submit(child);
  world.run_for(300ms);
  deaf.lift();
  world.run_for(1500ms);
  release(hold);
  EXPECT_TRUE(node.holds(parent));
}

// They have heard of the crowded relay's wave, and it is within the span of that.
TEST_F(ForecastsOnASmallPort, NodesDoNotLeaveAQuietRelayForAFartherCrowdedOne) {
  add_nodes(30, {1ms, 100ms, 150ms});
  Hosts hosts;
  for (const ClientHost* each : add_nodes(5, {25ms, 150ms, 5ms})) hosts.set(each->host());
  auto away = separate(only(2), hosts);
  world.run_for(5s);
  away.lift();
  world.run_for(20s);  // They change only for a gain that lasts.
  const Recording seen = record(world, only(0), hosts);
  foretell();
  for (const Packet& packet : *seen) ASSERT_FALSE(tells_of_pages(packet));
}

TEST_F(ForecastsOnASmallPort, BothSidesOfARaceShareTheirGaps) {
  const Nodes nodes = add_nodes(3);
  const ledger::Hash parent = world.blocks.best().hash;
  const Block& one = mine({.parent = parent, .bytes = kBytes});
  const Block& other = mine({.parent = parent, .bytes = kBytes * 9 / 10});
  make_public(most_of(one, 2));
  world.run_for(5s);
  pool.submit(one, {.first = {0}, .only_first = true});
  second_pool.submit(other, {.first = {0}, .only_first = true});
  EXPECT_TRUE(arrives(one, 5s) && arrives(other, 5s));
  EXPECT_LT(sum(nodes, &client::Counters::data_bytes), nodes.size() * kBytes / 2 * 5 / 4);
}

TEST_F(ForecastsOnASmallPort, ABlockDoesNotCancelItsParentsRecipes) {
  const Nodes nodes = add_nodes(20);
  const Block& parent = mine({.bytes = kBytes / 3});
  const Block& child = mine({.bytes = 0});
  make_public(miner::loose_transactions(*parent.block));
  world.run_for(10s);
  const auto requests = [&] { return sum(nodes, &client::Counters::requests); };
  const uint64_t before = requests();
  pool.submit(parent);
  ASSERT_TRUE(world.run_until([&] { return world.relay(0).holds(parent); }, 1s));
  world.run_for(10ms);
  publish(child);
  EXPECT_LE(requests() - before, 2U) << "only one whose poll overtakes the wave asks";
}

// The rival has no pages, so its wave has no recipes.
TEST_F(ForecastsOnASmallPort, ABlockBehindARaceDoesNotCancelItsParentsRecipes) {
  const Nodes nodes = add_nodes(20);
  const Block& rival = mine({.bytes = 0, .variant = 1});
  const Block& parent = mine({.parent = rival.header.parent, .bytes = kBytes / 3});
  const Block& child = mine({.parent = parent.hash, .bytes = 0});
  make_public(most_of(parent));
  world.run_for(10s);
  const uint64_t before = sum(nodes, &client::Counters::data_bytes);
  for (const Block* block : {&parent, &rival, &child}) {
    pool.submit(*block, {.first = {0}, .only_first = true});
    ASSERT_TRUE(world.run_until([&] { return world.relay(0).holds(*block); }, 1s));
    world.run_for(5ms);
  }
  EXPECT_TRUE(arrives(parent, 5s));
  EXPECT_LT(sum(nodes, &client::Counters::data_bytes) - before, nodes.size() * kBytes / 30);
}

// The node loses the push, and learns that the pages are used up before it learns of the block.
// The first block takes the one port 2 s. So would every later one, with no forecast.
TEST_F(ForecastsOnASmallPort, ResumeBeforeTheBlockAfterAHerd) {
  add_nodes(12);
  const Hosts nodes = world.client_hosts() & ~only(pool.host()) & ~only(second_pool.host());
  const auto one_relay = separate(nodes, only(1) | only(2));
  world.run_for(15s);
  publish(mine({.bytes = kBytes}));
  world.run_for(7s);
  const Block& next = foretell();
  world.run_for(17s);
  EXPECT_LT(deliver(next, node).bytes, kBytes / 10);
}

TEST_F(Forecasts, StillFillTheBlockThatUsedThemUp) {
  const Block& block = foretell();
  make_public(miner::loose_transactions(*mine({.bytes = kBytes / 30}).block));
  auto deaf = apply({{relays(), only(node.host()), Harm::impairs,
                      [](const Packet& packet) { return tells_of_pages(packet); }}});
  const uint64_t before = node.client().counters().data_bytes;
  pool.submit(block);
  world.run_for(600ms);
  deaf.lift();
  EXPECT_TRUE(arrives(block, 3s));
  EXPECT_LT(node.client().counters().data_bytes - before, kBytes / 5);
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

// How long pools with mempools wait for a block, at a relay whose nodes have none. Its pages are
// still filling the port when the block comes, `lead` after its transactions.
Duration pools_wait(bool forecasts, Duration lead) {
  constexpr size_t kBytes = 1'000'000;
  constexpr double kPortMbit = 100;
  World world(
      traced({.relays = 1, .pool_keys = 6, .block_bytes = kBytes, .relay_uplink_mbit = kPortMbit}));
  world.network.set_line(0, {0, kPortMbit});
  for (size_t key = 0; key < world.pool_keys.size() + 12; ++key) {
    const auto pool_key = key < world.pool_keys.size() ? std::optional(key) : std::nullopt;
    const ClientHost& client = world.add_client({.pool_key = pool_key, .forecasts = forecasts});
    world.network.link(client.host(), 0).delay = 10ms;
  }
  world.start_all();
  const Block& block = world.blocks.mine({.bytes = kBytes});
  Transactions seen = miner::loose_transactions(*block.block);
  seen.resize(seen.size() * 49 / 50);
  const auto waiting = std::views::take(std::views::drop(world.clients, 2), 4);
  Transactions known;
  for (size_t i = 0; i < seen.size(); ++i) {
    if (i % 50 != 0) known.push_back(seen[i]);
  }
  for (ClientHost& pool : waiting) pool.learn(known);
  world.run_for(kResyncTime + 2s);
  for (const size_t sender : {0, 1}) {
    world.clients[sender].learn(seen);
    world.clients[sender].send_ahead(seen, Audience::everyone);
  }
  world.run_for(lead);
  const Time submitted = world.now();
  world.clients[0].submit(block);
  const auto holds = [&](const ClientHost& pool) { return pool.holds(block); };
  EXPECT_TRUE(world.run_until([&] { return std::ranges::all_of(waiting, holds); }, 5s));
  return world.now() - submitted;
}

TEST(ForecastsThatFillAPort, MakeNoPoolWaitLonger) {
  for (const Duration lead : {100ms, 300ms, 600ms, 1200ms}) {
    const Duration with = pools_wait(true, lead);
    const Duration without = pools_wait(false, lead);
    EXPECT_LE(with / 1ms, without / 1ms) << lead / 1ms << " ms after the transactions";
  }
}

}  // namespace
}  // namespace tessera::sim
