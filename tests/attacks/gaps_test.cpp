// A node returns from an absence, and the one relay in its reach has pruned what it missed.
#include "attacks/chain_story.h"
#include "transfer/tracking/reprieves.h"
#include "wire/extent.h"

namespace tessera::sim {
namespace {

class Gaps : public ChainStory {
 protected:
  static constexpr size_t kLargeBytes = 900'000;

  explicit Gaps(size_t server_count = 1)
      : ChainStory(server_count, {.block_bytes = kLargeBytes, .has_deadlines = false}) {
    world.relay(2).store_options.retain_blocks = wire::kForkWindow;
  }

  // The first of them leave the servers' stocks, and relay 2.
  void miss(ClientHost& absent, size_t count, size_t bytes) {
    publish(mine());
    absent.stop();
    while (missed.size() < count) missed.push_back(&publish(mine({.bytes = bytes})));
    for (size_t more = 0; more < 3 * wire::kForkWindow; ++more) publish(mine({.bytes = 1000}));
    ASSERT_FALSE(world.relay(2).holds(*missed.back()));
  }
  size_t lacking(const ClientHost& client) const {
    return std::ranges::count_if(missed, [&](const Block* block) { return !client.holds(*block); });
  }
  static bool has_gap(const ClientHost& client) {
    return !client.joined().memory().record.values().gaps.empty();
  }
  // It asks once a second, since a record is dear to copy.
  bool comes_true(const std::function<bool()>& holds, Duration limit) {
    for (const Time end = world.now() + limit; !holds() && world.now() < end;) world.run_for(1s);
    return holds();
  }
  bool tells_a_gap(Duration limit) {
    return comes_true([&] { return has_gap(node) && node.status() == Status::fresh; }, limit);
  }
  // Beside a relay that has not denied them. `hearing` is for each time that the holders are heard.
  bool skips_them_after_the_reprieve(const ClientHost& client, Duration hearing) {
    const auto moves_on = [&] { return has_gap(client) && client.status() == Status::fresh; };
    return !comes_true([&] { return has_gap(client); }, transfer::Reprieves::kLength) &&
           comes_true(moves_on, 2 * hearing);
  }
  void expect_all_and_no_gap(Duration limit) {
    comes_true([&] { return lacking(node) == 0 || has_gap(node); }, limit);
    EXPECT_FALSE(has_gap(node));
    EXPECT_EQ(lacking(node), 0U);
  }
  Interference narrow_path(Hosts from, Hosts to) {
    return apply(
        {{from, to, Harm::impairs, [](Packet& each) { return each.bytes.size() < 1000; }}});
  }
  Interference drop_extents_of(wire::RelayId relay) {
    return apply({{only(relay), ~Hosts{}, Harm::none,
                   [](Packet& each) { return wire::type_of(each.bytes) != wire::Type::extent; }}});
  }
  void make_relay_1_the_only_keeper() {
    world.relay(0).kill();
    world.relay(0).store_options.retain_blocks = wire::kForkWindow;
    world.relay(0).start();
    world.run_for(kResyncTime);
  }
  Hosts keepers() const { return only(0) | only(1); }
  Hosts server() const { return only(servers.front()->host()); }

  std::vector<const Block*> missed;
};

class HiddenGaps : public Gaps {
 protected:
  HiddenGaps() : Gaps(0) {}

  // The public address reaches only relay 2. The hidden one is cut off from `lost` at first.
  void expect_stale_until_it_has_them(Hosts lost) {
    miss(hider, 4, kLargeBytes);
    const HostId line = hider.hidden.front().host();
    world.network.set_line(line, {.down_mbit = 8});
    const auto hijacked = separate(only(hider.host()), keepers());
    auto line_cut = separate(only(line), lost);
    hider.start();
    ASSERT_TRUE(skips_them_after_the_reprieve(hider, 80s));
    line_cut.lift();
    ASSERT_TRUE(world.run_until([&] { return lacking(hider) < missed.size(); }, 30s));
    EXPECT_EQ(hider.status(), Status::stale);
    EXPECT_TRUE(becomes(hider, Status::fresh, 30s));
    EXPECT_EQ(lacking(hider), 0U);
  }

  ClientHost& hider = world.add_client({.pool_key = 1, .hidden_addresses = 1});
};

TEST_F(HiddenGaps, APoolIsStaleWhileAnAddressThatHadNoWayFetchesThem) {
  expect_stale_until_it_has_them(relays());
}

TEST_F(HiddenGaps, APoolIsStaleWhileAnAddressThatHadGivenThemUpFetchesThem) {
  expect_stale_until_it_has_them(keepers());
}

TEST_F(HiddenGaps, AnAddressThatGetsNoLargeDatagramDoesNotKeepAPoolStale) {
  miss(hider, 4, kBlockBytes);
  const Hosts line = only(hider.hidden.front().host());
  const auto hijacked = separate(only(hider.host()), keepers());
  auto line_cut = separate(line, relays());
  hider.start();
  ASSERT_TRUE(skips_them_after_the_reprieve(hider, 80s));
  const auto narrow = narrow_path(relays(), line);
  line_cut.lift();
  world.run_for(20s);
  EXPECT_FALSE(world.run_until([&] { return hider.status() != Status::fresh; }, 60s));
}

TEST_F(Gaps, ANeighbourThatNeedsLongForEachBlockIsWaitedFor) {
  miss(node, 4, kLargeBytes);
  const auto hijacked = separate(only(node.host()), keepers());
  world.network.set_line(servers.front()->host(), {.down_mbit = 0.4});
  node.start();
  expect_all_and_no_gap(200s);
}

// It needs 36 s for each block.
TEST_F(Gaps, SoIsOneWhoseLineHasAllButFailed) {
  miss(node, 4, kLargeBytes);
  const auto hijacked = separate(only(node.host()), keepers());
  world.network.set_line(servers.front()->host(), {.down_mbit = 0.2});
  node.start();
  expect_all_and_no_gap(300s);
}

TEST_F(Gaps, AndOneThatNeedsOverAMinuteForEachBlock) {
  miss(node, 4, kLargeBytes);
  const auto hijacked = separate(only(node.host()), keepers());
  world.network.set_line(servers.front()->host(), {.down_mbit = 0.1});
  node.start();
  expect_all_and_no_gap(10min);
}

TEST_F(Gaps, NoneIsToldWhileTheOnlyKeeperReboots) {
  make_relay_1_the_only_keeper();
  miss(node, 700, 300);
  world.relay(1).kill();
  node.start();
  EXPECT_FALSE(comes_true([&] { return has_gap(node) || node.status() == Status::fresh; }, 5min));
  const Block& news = mine();
  pool.submit(news);
  EXPECT_TRUE(comes_true([&] { return node.holds(news); }, 5s));
  world.relay(1).start();
  expect_all_and_no_gap(20s);
}

TEST_F(Gaps, NoneIsToldWhileThePathToTheKeepersIsCut) {
  miss(node, 10, kBlockBytes);
  auto hijacked = separate(only(node.host()) | server(), keepers());
  node.start();
  EXPECT_FALSE(comes_true([&] { return has_gap(node); }, 9min));
  hijacked.lift();
  expect_all_and_no_gap(30s);
}

TEST_F(Gaps, ItsOwnOutageEndsNoReprieve) {
  miss(node, 10, kBlockBytes);
  auto hijacked = separate(only(node.host()) | server(), keepers());
  node.start();
  world.run_for(2min);
  auto away = separate(only(node.host()), ~Hosts{});
  world.run_for(transfer::Reprieves::kLength);
  hijacked.lift();
  away.lift();
  expect_all_and_no_gap(30s);
}

// Its queue is long, and it ignores the questions that exceed the node's ration.
TEST_F(Gaps, NoneIsToldWhileANeighbourWithAThinUplinkDelivers) {
  miss(node, 10, kLargeBytes);
  const auto hijacked = separate(only(node.host()), keepers());
  world.network.set_line(servers.front()->host(), {.up_mbit = 0.5});
  node.start();
  expect_all_and_no_gap(600s);
}

// Some downloads starve there, and start again many times.
TEST_F(Gaps, NoneIsToldWhileANeighbourFillsTheNodesThinLine) {
  miss(node, 10, kLargeBytes);
  const auto hijacked = separate(only(node.host()), keepers());
  world.network.set_line(node.host(), {.down_mbit = 0.5});
  node.start();
  comes_true([&] { return lacking(node) == 0 || has_gap(node); }, 400s);
  EXPECT_FALSE(has_gap(node));
  EXPECT_LT(lacking(node), missed.size());
}

// The node has no word of these bodies' sizes, and relay 2 can give none.
TEST_F(Gaps, TheSizesOfPrunedBlocksAreAskedThroughANeighbour) {
  miss(node, 700, 2000);
  const auto hijacked = separate(only(node.host()), keepers());
  node.start();
  expect_all_and_no_gap(300s);
}

TEST_F(Gaps, ADeadRelayDelaysATrueOneOnlyByTheReprieve) {
  make_relay_1_the_only_keeper();
  miss(node, 700, 2000);
  world.relay(1).kill();
  node.start();
  EXPECT_TRUE(skips_them_after_the_reprieve(node, 30s));
}

class GapsBehindAServer : public Gaps {
 protected:
  GapsBehindAServer() {
    for (RelayHost& relay : world.relays) relay.store_options.retain_blocks = wire::kForkWindow;
  }
  bool has_all_that_relay_2_keeps() {
    const Block* block = &world.blocks.best();
    while (world.relay(2).holds(*block) && node.holds(*block))
      block = world.blocks.find(block->header.parent);
    return !world.relay(2).holds(*block);
  }
};

TEST_F(GapsBehindAServer, AreTold) {
  miss(node, 700, 300);
  const auto hijacked = separate(only(node.host()), relays());
  node.start();
  EXPECT_TRUE(tells_a_gap(30s));
  EXPECT_TRUE(has_all_that_relay_2_keeps());
}

TEST_F(GapsBehindAServer, AreToldBesideADeadRelay) {
  miss(node, 700, 300);
  const auto hijacked = separate(only(node.host()), relays());
  world.relay(0).kill();
  node.start();
  EXPECT_TRUE(skips_them_after_the_reprieve(node, 40s));
  EXPECT_TRUE(has_all_that_relay_2_keeps());
}

TEST_F(GapsBehindAServer, AreToldOnceASilentRelayIsBackAndDeniesThemToo) {
  miss(node, 700, 300);
  const auto hijacked = separate(only(node.host()), relays());
  auto dead = separate(only(0), ~Hosts{});
  node.start();
  EXPECT_FALSE(comes_true([&] { return has_gap(node); }, 2min));
  EXPECT_TRUE(has_all_that_relay_2_keeps());
  dead.lift();
  EXPECT_TRUE(tells_a_gap(40s));
}

TEST_F(GapsBehindAServer, AreToldSoonThoughNobodyReachesTwoRelays) {
  miss(node, 700, 300);
  const auto hijacked = separate(only(node.host()) | server(), keepers());
  node.start();
  EXPECT_TRUE(tells_a_gap(10s));
  EXPECT_TRUE(has_all_that_relay_2_keeps());
}

TEST_F(GapsBehindAServer, AreToldIfTheRelaysKeepExactlyTheForkWindow) {
  miss(node, 10, 300);
  const auto keeps_more = [&](const RelayHost& relay) {
    const Block* block = &world.blocks.best();
    for (size_t depth = 0; depth < wire::kForkWindow; ++depth)
      block = world.blocks.find(block->header.parent);
    return relay.holds(*block);
  };
  for (size_t more = 0; std::ranges::any_of(world.relays, keeps_more); ++more) {
    ASSERT_LT(more, 2 * wire::kForkWindow);
    publish(mine({.bytes = 300}));
  }
  const auto alone = separate(only(node.host()), server());
  const auto signs_nothing = drop_extents_of(0);
  node.start();
  EXPECT_TRUE(tells_a_gap(30s));
}

TEST_F(GapsBehindAServer, AreToldThoughTheMeshIsALine) {
  miss(node, 10, 300);
  const auto hijacked = separate(only(node.host()), relays());
  const auto server_too = separate(server(), keepers());
  const auto line = separate(only(2), only(0));
  node.start();
  EXPECT_TRUE(tells_a_gap(30s));
}

TEST_F(GapsBehindAServer, ThatCannotBeToldHoldUpNoLaterBlock) {
  miss(node, 700, 300);
  const auto hijacked = separate(only(node.host()), relays());
  const auto server_too = separate(server(), only(0));
  const auto signs_nothing = drop_extents_of(0);
  node.start();
  EXPECT_FALSE(comes_true([&] { return has_gap(node); }, 90s));
  EXPECT_TRUE(has_all_that_relay_2_keeps());
}

TEST_F(Gaps, NoneIsToldBehindAServerThatDoesNotReachTheKeepers) {
  miss(node, 10, 300);
  const auto hijacked = separate(only(node.host()), relays());
  const auto server_too = separate(server(), keepers());
  node.start();
  EXPECT_FALSE(comes_true([&] { return has_gap(node); }, 120s));
}

TEST_F(Gaps, NoneIsToldBehindAServerThatDrawsOnAKeeperWhichNoRelayHears) {
  make_relay_1_the_only_keeper();
  miss(node, 1200, 300);
  const auto hijacked = separate(only(node.host()), relays());
  const auto split = separate(only(1), relays());
  const auto signs_nothing = drop_extents_of(1);
  world.network.link(servers.front()->host(), 1).delay = 100ms;
  node.start();
  expect_all_and_no_gap(300s);
}

// The others' last extents are older than the blocks.
TEST_F(Gaps, ARelaySignsAwayNoBlockOfTheOthers) {
  miss(node, 10, 300);
  bool passes_on = true;
  const auto prunes_all = [&](Packet& packet) {
    auto answer = sealed_message<wire::SignedExtent>(packet);
    auto said = answer ? wire::peek<wire::Extent>(answer->statement) : std::nullopt;
    if (!answer || !said) return true;
    if (said->relay != 2) return passes_on;
    said->lowest_block = UINT32_MAX;
    const Bytes lie = wire::sign(*said, world.blocks.params(), world.relay_keys[2]);
    answer->statement = lie;
    return Forger(world).reseal(packet, wire::Type::extent, encoded(*answer));
  };
  const auto lies = apply({{relays(), only(node.host()), Harm::none, prunes_all}});
  auto keepers_away = separate(only(node.host()) | server(), keepers());
  node.start();
  world.run_for(8s);
  passes_on = false;
  auto away = separate(only(node.host()), ~Hosts{});
  for (size_t more = 0; more < 3 * wire::kForkWindow; ++more) {
    pool.submit(*missed.emplace_back(&mine({.bytes = 300})));
    ASSERT_TRUE(world.run_until([&] { return saved(*missed.back()); }, 5s));
  }
  away.lift();
  world.run_for(10s);
  EXPECT_TRUE(node.client().verdicts().given_up.empty());
  keepers_away.lift();
  expect_all_and_no_gap(30s);
}

TEST_F(Gaps, TheyAreFilledBehindAServerWhenTheOnlyKeeperReturns) {
  make_relay_1_the_only_keeper();
  miss(node, 10, 300);
  const auto hijacked = separate(only(node.host()), relays());
  world.relay(1).kill();
  node.start();
  ASSERT_TRUE(skips_them_after_the_reprieve(node, 40s));
  world.run_for(60s);
  world.relay(1).start();
  EXPECT_TRUE(comes_true([&] { return !has_gap(node) && node.status() == Status::fresh; }, 90s));
  EXPECT_EQ(lacking(node), 0U);
}

TEST_F(Gaps, ALongOneDoesNotTakeAMinuteForEachWindow) {
  miss(node, 2600, 300);
  const auto hijacked = separate(only(node.host()) | server(), keepers());
  node.start();
  size_t questions = 0;
  const auto count = [&](Packet& each) {
    if (wire::type_of(each.bytes) == wire::Type::describe) ++questions;
    return true;
  };
  const auto counted = apply({{only(node.host()), ~Hosts{}, Harm::none, count}});
  // It asks over ten times a second in a hearing, and once in six while the blocks rest.
  const auto has_heard_since_last_look = [&] { return std::exchange(questions, 0) > 5; };
  constexpr Duration kHearing = 240s;
  world.run_for(kHearing);
  ASSERT_TRUE(has_heard_since_last_look());
  bool hears = false;
  const auto hears_again = [&] { return hears = hears || has_heard_since_last_look(); };
  EXPECT_FALSE(comes_true(hears_again, transfer::Reprieves::kLength - kHearing));
  EXPECT_FALSE(has_gap(node));
  ASSERT_TRUE(comes_true(hears_again, kHearing));
  EXPECT_TRUE(tells_a_gap(kHearing - 1s));
}

TEST_F(Gaps, TheyAreFilledWhenANeighbourRegainsItsWay) {
  miss(node, 10, kBlockBytes);
  const auto hijacked = separate(only(node.host()), keepers());
  auto server_too = separate(server(), keepers());
  node.start();
  ASSERT_TRUE(skips_them_after_the_reprieve(node, 80s));
  world.run_for(60s);
  server_too.lift();
  EXPECT_TRUE(comes_true([&] { return lacking(node) == 0; }, 300s));
}

TEST_F(Gaps, TheyAreFilledThroughANeighbourThoughTheKeepersAnswerQuestions) {
  miss(node, 10, kBlockBytes);
  // The later blocks have 1,000 bytes. Were that the limit, each that got through by chance would
  // begin a new reprieve.
  const auto passes = [](Packet& each) { return each.bytes.size() < 1100; };
  const auto hijacked = apply({{keepers(), only(node.host()), Harm::impairs, passes}});
  auto alone = separate(only(node.host()), server());
  node.start();
  ASSERT_TRUE(skips_them_after_the_reprieve(node, 120s));
  // The keepers' first claims have reopened it by then, in vain.
  world.run_for(300s);
  ASSERT_EQ(node.status(), Status::fresh);
  alone.lift();
  EXPECT_TRUE(comes_true([&] { return lacking(node) == 0; }, 300s));
}

TEST_F(Gaps, TheyAreToldAReprieveAfterTheLastBlockThatANarrowPathLetsThrough) {
  miss(node, 10, kBlockBytes);
  const auto hijacked = narrow_path(keepers(), only(node.host()));
  auto alone = separate(only(node.host()), server());
  node.start();
  // Each block that gets through begins a new reprieve.
  const auto held = [&] {
    return std::ranges::count_if(world.blocks.all(), [&](auto& each) { return node.holds(each); });
  };
  for (auto before = held(); !has_gap(node); before = held()) {
    ASSERT_TRUE(comes_true([&] { return has_gap(node) || held() > before; },
                           transfer::Reprieves::kLength + 2 * 120s));
  }
  alone.lift();
  EXPECT_TRUE(comes_true([&] { return lacking(node) == 0; }, 300s));
}

TEST_F(Gaps, ThoseOfAnEarlierRunAreFilledThroughANeighbour) {
  miss(node, 10, kBlockBytes);
  const auto hijacked = separate(only(node.host()), keepers());
  auto alone = separate(only(node.host()), server());
  node.start();
  ASSERT_TRUE(skips_them_after_the_reprieve(node, 80s));
  node.stop();
  alone.lift();
  node.start();
  EXPECT_TRUE(comes_true([&] { return lacking(node) == 0; }, 300s));
}

}  // namespace
}  // namespace tessera::sim
