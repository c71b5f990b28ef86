// Clients whose datagrams reach only a neighbour, and which hear only the relays. The checker owes
// them blocks, freshness and the saving of their own.
#include "attacks/chain_story.h"
#include "sim/only_late.h"
#include "support/known_bug.h"
#include "wire/carried.h"
#include "wire/dispatch.h"
#include "wire/report.h"

namespace tessera::sim {
namespace {

constexpr size_t kFullBytes = 900'000;

class OneWay : public ChainStory {
 protected:
  explicit OneWay(size_t count = 1) : ChainStory(count, {.block_bytes = kFullBytes}) {}

  Hosts carrier() const { return only(servers.front()->host()); }
  Interference hijack_one_way() {
    world.run_for(5s);
    return apply({cut(stranded(), relays()), cut(carrier(), stranded())});
  }
  // Counts the bytes that are sent, whether or not they arrive.
  static Tap weighing(Hosts from, Hosts to, size_t& bytes) {
    return {from, to, Harm::none, [&bytes](Packet& packet) {
              bytes += packet.bytes.size();
              return true;
            }};
  }
  // From the stranger to the first server's port.
  void send_to_carrier(const wire::Carried& carried) {
    wire::DatagramBuffer buffer;
    world.network.send(stranger, strangers_address, servers.front()->serving_port(),
                       carried.for_carrier(buffer));
  }

  HostId stranger = world.network.add_host("stranger", {});
  wire::Endpoint strangers_address = world.new_endpoint();
};

TEST_F(OneWay, TwoSuchPathsMakeAPath) {
  const auto attack = hijack_one_way();
  world.run_for(30s);  // Every pass and session of before has run out.
  publish(mine());
  EXPECT_EQ(node.status(), Status::fresh);
  EXPECT_EQ(node.client().route(), client::Route::one_way);
}

TEST_F(OneWay, TheRelaysShowWhoIsCutOffForAsLongAsItLasts) {
  const auto most = [&](size_t slowpath::Report::* count) {
    size_t found = 0;
    for (const RelayHost& relay : world.relays) found = std::max(found, relay.report().*count);
    return found;
  };
  auto attack = hijack_one_way();
  world.run_for(1min);
  for (const RelayHost& relay : world.relays) EXPECT_GT(relay.report().pools[0].cut_off_for, 55s);
  EXPECT_EQ(most(&slowpath::Report::carried_pools), 1U);
  EXPECT_EQ(most(&slowpath::Report::carried_nodes), 1U);

  attack.lift();
  world.run_for(40s);
  for (const RelayHost& relay : world.relays) EXPECT_LT(relay.report().pools[0].cut_off_for, 10s);
  EXPECT_EQ(most(&slowpath::Report::carried_pools) + most(&slowpath::Report::carried_nodes), 0U);
}

// Nothing is owed here, but what the node says is true.
TEST_F(OneWay, ACarrierThatHearsNothingIsEnough) {
  const auto attack = hijack_one_way();
  const auto deaf = apply({cut(relays(), carrier())});
  world.run_for(30s);
  const Block& block = mine();
  pool.submit(block);
  EXPECT_TRUE(world.run_until([&] { return saved(block) && node.holds(block); }, 5s));
  EXPECT_EQ(node.status(), Status::fresh);
  EXPECT_EQ(servers.front()->status(), Status::stale);
}

TEST_F(OneWay, TheCarrierShowsWhoDependsOnIt) {
  const auto dependents = [&] {
    return servers.front()->client().serving(servers.front()->clock.now())->dependents.size();
  };
  auto attack = hijack_one_way();
  world.run_for(30s);
  EXPECT_EQ(dependents(), 2);
  attack.lift();
  world.run_for(30s);
  EXPECT_EQ(dependents(), 0);
}

TEST_F(OneWay, ANodesFullBlockIsSaved) {
  const auto attack = hijack_one_way();
  world.run_for(30s);
  const Block& block = mine({.bytes = kFullBytes});
  node.submit(block);
  ASSERT_TRUE(world.run_until([&] { return node.result(block) != nullptr; }, 5s));
  EXPECT_EQ(node.result(block)->state, Submitted::saved);
}

TEST_F(OneWay, OutlastsRestartsAndANewPortAndEndsWithTheHijack) {
  auto attack = hijack_one_way();
  world.run_for(5s);
  node.stop();
  node.start();
  pool.change_port();
  for (RelayHost& relay : world.relays) {
    relay.cut_power();
    relay.start();
    world.run_for(4s);
  }
  publish(mine());
  EXPECT_EQ(node.client().route(), client::Route::one_way);

  attack.lift();
  world.run_for(5s);
  EXPECT_EQ(node.client().route(), client::Route::relay);
  size_t carried = 0;
  const auto count = apply({counting(stranded(), carrier(), wire::Type::carried, carried)});
  publish(mine());
  world.run_for(5s);
  EXPECT_EQ(carried, 0U);
}

TEST_F(OneWay, AChainThatAnswersIsPreferred) {
  world.run_for(5s);
  const auto attack = apply({cut(stranded(), relays())});
  world.run_for(10s);
  EXPECT_EQ(node.client().route(), client::Route::neighbours);
  EXPECT_EQ(pool.client().route(), client::Route::neighbours);
}

// The relay's answers by way of its carrier are the quicker, so it has no guide.
TEST_F(OneWay, APoolThatHasAChainTooReportsItself) {
  world.run_for(5s);
  const auto attack = apply({cut(stranded(), relays())});
  world.run_for(10s);
  std::set<wire::Report::Route> said;
  const auto read = [&](Packet& packet) {
    const auto carried = wire::Carried::split(packet.bytes);
    if (const auto sealed = carried ? wire::Sealed::split(carried->rest) : std::nullopt)
      wire::dispatch(*sealed, [&](const wire::Report& report) { said.insert(report.route); });
    return true;
  };
  const auto watch = apply({{only(pool.host()), carrier(), Harm::none, read}});
  world.run_for(wire::kReportPeriod);
  EXPECT_THAT(said, testing::ElementsAre(wire::Report::Route::neighbours));
}

TEST_F(OneWay, NoOtherRouteIsToldAsTheLastIsLost) {
  for (const Duration phase : {0ms, 300ms, 600ms}) {
    world.run_for(5s);
    const auto attack = apply({cut(stranded(), relays()), cut(carrier(), only(node.host()))});
    world.run_for(25s + phase);
    const auto deaf = apply({cut(~stranded(), stranded())});
    std::set<std::optional<client::Route>> pools;
    std::set<std::optional<client::Route>> nodes;
    for (int i = 0; i < 160; ++i) {
      pools.insert(pool.client().route());
      nodes.insert(node.client().route());
      world.run_for(50ms);
    }
    EXPECT_THAT(pools, testing::ElementsAre(client::Route::neighbours, client::Route::none));
    EXPECT_THAT(nodes, testing::ElementsAre(client::Route::one_way, client::Route::none));
  }
}

TEST_F(OneWay, ANodeLeavesItsCarrierOnceAChainAnswers) {
  world.run_for(5s);
  const auto attack = apply({cut(stranded(), relays())});
  auto unheard = apply({cut(carrier(), stranded())});
  world.run_for(10s);
  ASSERT_EQ(node.client().route(), client::Route::one_way);
  unheard.lift();
  EXPECT_FALSE(becomes(node, Status::stale, 15s));
  EXPECT_EQ(node.client().route(), client::Route::neighbours);
  size_t carried = 0;
  const auto count = apply({counting(only(node.host()), carrier(), wire::Type::carried, carried)});
  // Its guide carries its reports, so the count is taken between two of those.
  ASSERT_TRUE(world.run_until([&] { return carried > 0; }, wire::kReportPeriod));
  carried = 0;
  publish(mine());
  world.run_for(5s);
  EXPECT_EQ(carried, 0U);
}

TEST_F(OneWay, ItDoesSoSoonAlsoIfItsSessionHasRunOut) {
  world.run_for(5s);
  const auto attack = apply({cut(stranded(), relays())});
  for (const Duration phase : {0s, 7s, 14s}) {
    auto unheard = apply({cut(carrier(), stranded())});
    world.run_for(wire::kGreetingLife + phase);
    ASSERT_EQ(node.client().route(), client::Route::one_way);
    unheard.lift();
    EXPECT_TRUE(
        world.run_until([&] { return node.client().route() == client::Route::neighbours; }, 7s));
  }
}

TEST_F(OneWay, ARelayThatIsNotHeardIsSoughtCalmly) {
  const auto attack = hijack_one_way();
  const auto unheard = apply({cut(only(1) | only(2), stranded())});
  world.run_for(15s);
  size_t carried = 0;
  const auto count = apply({counting(only(node.host()), carrier(), wire::Type::carried, carried)});
  world.run_for(10s);
  EXPECT_LT(carried, 50U);
}

TEST_F(OneWay, WithNoWayOutAtAllAClientSaysStaleAndIsSentNothingUnasked) {
  const Hosts inside = carrier() | only(node.host());
  const auto attack = apply({cut(inside, ~inside)});
  world.run_for(wire::kSubscriptionLife + 5s);
  size_t bytes = 0;
  const auto count = apply({weighing(relays(), inside, bytes)});
  const Block& block = mine();
  pool.submit(block);
  world.run_for(3s);
  EXPECT_TRUE(saved(block));
  EXPECT_EQ(node.status(), Status::stale);
  EXPECT_EQ(bytes, 0U);
}

TEST_F(OneWay, APoolThatHearsNothingGetsItsBlockOut) {
  const auto attack =
      apply({cut(only(pool.host()), relays()), cut(~only(pool.host()), only(pool.host()))});
  world.run_for(30s);
  const Block& block = mine({.bytes = kFullBytes});
  pool.submit(block);
  EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 3s));
}

TEST_F(OneWay, NeitherACarrierNorAClientCanAimARelayAtAThirdAddress) {
  const wire::Endpoint victim = strangers_address;
  world.network.bind(stranger, victim, [](const Packet&) {});
  size_t aimed = 0;
  size_t redirected = 0;
  const auto redirect = [&](Packet& packet) {
    auto carried = wire::Carried::split(packet.bytes);
    if (!carried) return true;
    carried->head.from = victim;
    Packet copy = packet;
    wire::DatagramBuffer buffer;
    const ByteView bytes = carried->for_relay(buffer);
    copy.bytes.assign(bytes.begin(), bytes.end());
    world.network.inject(std::move(copy), 0s);  // Ahead of the true one.
    ++redirected;
    return true;
  };
  const auto lie = apply({{carrier(), relays(), Harm::none, redirect},
                          weighing(~only(stranger), only(stranger), aimed)});
  const auto attack = hijack_one_way();
  world.run_for(15s);
  publish(mine());
  EXPECT_GT(redirected, 20U);
  EXPECT_EQ(aimed, 0U);
}

TEST_F(OneWay, AFloodOfJunkSpendsNeitherTheCarriersShareNorItsClients) {
  const auto attack = hijack_one_way();
  world.run_for(5s);
  size_t uploads = 0;
  size_t passed_on = 0;
  const auto count = apply({counting(carrier(), relays(), wire::Type::upload, uploads),
                            weighing(carrier(), relays(), passed_on)});
  Bytes question(1000, 1);
  question[1] = static_cast<uint8_t>(wire::Type::request);
  Bytes upload(1230, 1);
  upload[1] = static_cast<uint8_t>(wire::Type::upload);
  // 180 Mbit/s.
  world.scheduler.every(100us, world.now() + 4s, [=, this] {
    send_to_carrier(wire::Carried::of(question, 0, 1));
    send_to_carrier(wire::Carried::of(upload, 0, 1));
  });
  world.run_for(3s);
  EXPECT_EQ(uploads, 0U);
  // Half of a twentieth of the cap, for the three seconds and the two that are remembered.
  EXPECT_LT(passed_on, 25'000'000 / 40 * 5);
  publish(mine());
  EXPECT_EQ(node.status(), Status::fresh);
  EXPECT_EQ(servers.front()->client().route(), client::Route::relay);
}

// As neighbours' seed 1200001441.
TEST_F(OneWay, PollsThatPileUpAtAPausedCarrierAreNotAllPassedOn) {
  const auto attack = hijack_one_way();
  world.run_for(10s);
  size_t came = 0;
  size_t passed = 0;
  const auto count = apply({counting(stranded(), carrier(), wire::Type::carried, came),
                            counting(carrier(), relays(), wire::Type::carried, passed)});
  servers.front()->pause();
  world.run_for(10s);
  servers.front()->resume();
  world.run_for(10ms);
  EXPECT_LT(passed, came / 3);
  EXPECT_TRUE(becomes(node, Status::fresh, 5s));
}

// As pools' seed 1300002508.
class OneWayAndLost : public OneWay, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(AsASideBlock, OneWayAndLost, testing::Bool());

TEST_P(OneWayAndLost, ABlockWhoseOnlyRelayHasGoneIsCarriedAgain) {
  const Hosts victim = only(node.host());
  const Block& parent = *node.tip();
  const Block& block = mine({.bytes = 20'000});
  if (GetParam()) {
    const Block& rival = mine_on(parent);
    pool.submit(rival);
    ASSERT_TRUE(world.run_until([&] { return saved(rival); }, 3s));
    world.run_for(1s);
  }
  auto apart = apply({block_bodies(~Hosts{}, relays() & ~only(0))});
  node.submit(block, {.first = {0}});
  ASSERT_TRUE(world.run_until([&] { return servers.front()->holds(block); }, 3s));
  world.relay(0).cut_power();
  const auto attack = apply({cut(stranded(), relays()), cut(carrier(), stranded())});
  const auto is_not_its_own_offer = [](Packet& packet) {
    return wire::type_of(packet.bytes) != wire::Type::offer;
  };
  const auto is_no_request = [](Packet& packet) {
    return wire::type_of(packet.bytes) != wire::UploadRequest::kType;
  };
  const auto only_carries = apply({{carrier(), relays(), Harm::impairs, is_not_its_own_offer},
                                   {relays(), ~(victim | relays()), Harm::impairs, is_no_request}});
  world.run_for(5s);
  apart.lift();
  EXPECT_TRUE(world.run_until([&] { return world.relay(1).holds(block); }, 5s));
}

class TwoCarriers : public OneWay {
 protected:
  TwoCarriers() : OneWay(2) {}
};

TEST_F(TwoCarriers, OneThatPassesOnlyPollsIsLeft) {
  const Hosts liar = only(servers.back()->host());
  const Hosts cut_off = only(node.host()) | only(pool.host());
  const auto polls_only = [](Packet& packet) {
    const auto carried = wire::Carried::split(packet.bytes);
    return carried && !carried->is_upload() && wire::type_of(carried->rest) == wire::Type::poll;
  };
  world.run_for(5s);
  const auto attack = apply({cut(cut_off, relays()),
                             cut(carrier() | liar, cut_off),
                             {cut_off, liar, Harm::impairs, polls_only}});
  world.run_for(30s);
  for (int i = 0; i < 6; ++i) {
    publish(mine({.bytes = 200'000}));
    world.run_for(700ms);
  }
}

TEST_F(TwoCarriers, ALinkThatWorksOneWayMayLeadIntoAChain) {
  const Hosts last = only(servers.back()->host());
  const Hosts cut_off = only(node.host()) | only(pool.host());
  world.run_for(5s);
  const auto attack = apply({cut(stranded(), relays()), cut(relays(), last),
                             cut(cut_off, carrier()), cut(carrier() | last, cut_off)});
  world.run_for(30s);
  publish(mine());
  EXPECT_EQ(node.client().route(), client::Route::one_way);
}

// The first carrier hears nobody, so it cannot learn that the second leads on.
TEST_F(TwoCarriers, SoMayASecondSuchLinkBehindACarrierThatHearsNoRelay) {
  const Hosts victim = only(node.host());
  const Hosts first = only(servers.back()->host());
  world.run_for(5s);
  const auto attack = apply(
      {cut(victim, ~first), cut(~relays(), victim), cut(first, relays()), cut(~victim, first)});
  world.run_for(wire::kSubscriptionLife);
  EXPECT_EQ(node.status(), Status::fresh);
  const Block& block = mine();
  pool.submit(block);
  EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 5s));
}

class UnheardCarriers : public OneWay {
 protected:
  UnheardCarriers() : OneWay(8) {}
};

TEST_F(UnheardCarriers, TheOneThatLeadsOnIsFoundInTime) {
  const Hosts victim = only(node.host());
  const Hosts first = only(servers.back()->host());
  const Hosts second = only(servers[2]->host());
  const Hosts dead_ends = world.client_hosts() & ~(victim | first | second | only(pool.host()));
  world.run_for(5s);
  const auto attack = apply({cut(victim, ~first), cut(~relays(), victim), cut(first, relays()),
                             cut(~victim, first), cut(dead_ends, ~dead_ends)});
  world.run_for(6s);
  known_bug(
      "deadline-53", [&] { EXPECT_EQ(node.status(), Status::fresh); },
      [&] { EXPECT_TRUE(becomes(node, Status::fresh, 5min)); });
  const Block& block = mine();
  pool.submit(block);
  EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 5s));
}

class ManyCarriers : public OneWay, public testing::WithParamInterface<size_t> {
 protected:
  ManyCarriers() : OneWay(12) {}
};

TEST_P(ManyCarriers, TheQuickestIsFound) {
  const Hosts victim = only(node.host());
  const HostId quickest = servers[GetParam()]->host();
  for (const ClientHost* server : servers)
    world.network.link(node.host(), server->host()).delay = server->host() == quickest ? 1ms : 40ms;
  world.run_for(5s);
  const auto attack = apply({cut(victim, relays()), cut(~relays(), victim)});
  world.run_for(15s);
  std::set<HostId> carriers;
  const auto watch = apply({{victim, ~relays(), Harm::none, [&](Packet& packet) {
                               const auto inner = wire::Carried::split(packet.bytes);
                               if (inner && inner->is_upload()) carriers.insert(packet.to);
                               return true;
                             }}});
  const Block& block = mine();
  node.submit(block);
  ASSERT_TRUE(world.run_until([&] { return !carriers.empty(); }, 1s));
  EXPECT_THAT(carriers, testing::ElementsAre(quickest));
  EXPECT_TRUE(arrives(block, 5s));
}
INSTANTIATE_TEST_SUITE_P(AtAnyPlace, ManyCarriers, testing::Values(0, 5, 10));

// The node hears one of 8 relays and none of 24 servers, of which one leads to that relay.
class OneWayInMany : public Story, public testing::WithParamInterface<size_t> {
 protected:
  OneWayInMany() : Story({.relays = 8, .block_bytes = kBlockBytes}) {
    while (servers.size() < 24) servers.push_back(&world.add_client({.serves_mbit = 200}));
  }

  void SetUp() override {
    Story::SetUp();
    const auto known = [&](const ClientHost* server) { return node.knows(*server); };
    ASSERT_TRUE(world.run_until([&] { return std::ranges::count_if(servers, known) >= 20; }, 1min));
    std::erase_if(servers, std::not_fn(known));
  }
  void TearDown() override {
    for (const Violation& violation : world.observer.violations())
      EXPECT_EQ(violation.promise, "P8") << violation;
    if (open_bug.empty()) return Story::TearDown();
    known_bug(
        open_bug, [this] { Story::TearDown(); },
        [this] {
          EXPECT_EQ(node.status(), Status::fresh);
          expect_only_late(world.observer.violations(), 4);
        });
  }
  ClientHost& gateway() const { return *servers[GetParam()]; }
  testing::AssertionResult a_block_is_in_time() {
    const Block& block = mine();
    pool.submit(block);
    return arrives(block, 5s);
  }

  const Hosts victim = only(node.host());
  const Hosts heard = only(7);
  std::string_view open_bug;
  std::vector<ClientHost*> servers;
};

TEST_P(OneWayInMany, IsFoundThoughItsCarrierWasCutOffAtFirst) {
  const Hosts carrier = only(gateway().host());
  const auto attack = apply({cut(victim, ~carrier), cut(~heard, victim)});
  auto at_first = apply({cut(carrier, ~carrier)});
  world.run_for(wire::kSubscriptionLife);
  at_first.lift();
  ASSERT_TRUE(becomes(gateway(), Status::fresh, 5s));
  EXPECT_TRUE(a_block_is_in_time());
}

TEST_P(OneWayInMany, IsFoundBehindCarriersThatHaveOtherRelays) {
  const Hosts last = only(gateway().host());
  const auto attack = apply({cut(victim, relays() | last), cut(~heard, victim),
                             cut(world.client_hosts() & ~last, heard)});
  auto at_first = apply({cut(last, heard)});
  world.run_for(wire::kSubscriptionLife);
  at_first.lift();
  world.run_for(3s);
  EXPECT_TRUE(a_block_is_in_time());
}

// Each of the first two servers on the way has a single neighbour that leads on.
TEST_P(OneWayInMany, IsFoundThroughThreeCarriersAsItOpens) {
  ASSERT_TRUE(world.run_until(
      [&] { return servers[10]->knows(*servers[11]) && servers[11]->knows(gateway()); }, 1min));
  const Hosts first = only(servers[10]->host());
  const Hosts second = only(servers[11]->host());
  const Hosts last = only(gateway().host());
  const auto attack =
      apply({cut(victim, ~first), cut(~heard, victim), cut(world.client_hosts() & ~last, heard),
             cut(world.client_hosts() & ~second, last)});
  auto at_first = apply({cut(last, heard)});
  world.run_for(2min);
  at_first.lift();
  world.run_for(3s);
  EXPECT_TRUE(a_block_is_in_time());
}

TEST_P(OneWayInMany, IsFoundAgainWhenItsLastCarrierDies) {
  const Hosts last = only(gateway().host()) | only(servers[10]->host());
  const auto few = apply({cut(world.client_hosts() & ~last, heard)});
  auto at_first = apply({cut(only(servers[10]->host()), heard)});
  world.run_for(5s);
  const auto attack = apply({cut(victim, relays() | last), cut(~heard, victim)});
  world.run_for(wire::kSubscriptionLife);
  at_first.lift();
  world.run_for(5s);
  gateway().stop();
  EXPECT_TRUE(a_block_is_in_time());
}

TEST_P(OneWayInMany, IsUsedAsSoonAsItIsFound) {
  world.run_for(5s + static_cast<int>(GetParam()) * 200ms);
  const auto attack = apply({cut(victim, relays()), cut(~heard, victim)});
  ASSERT_TRUE(world.run_until([&] { return node.client().hops(node.clock.now()) == 1; }, 5s));
  const Block& block = mine();
  pool.submit(block);
  EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 300ms));
}

TEST_P(OneWayInMany, IsKeptBesideASingleNeighbour) {
  const auto attack =
      apply({cut(victim, relays()), cut(~(heard | only(gateway().host())), victim)});
  auto at_first = apply({cut(only(gateway().host()), victim)});
  world.run_for(5s);
  at_first.lift();
  world.run_for(30s);
  EXPECT_EQ(node.client().route(), client::Route::neighbours);
  EXPECT_TRUE(node.client().relays(node.clock.now()).back().one_way);
}
INSTANTIATE_TEST_SUITE_P(AtAnyPlace, OneWayInMany, testing::Values(0, 2, 4));

// The first carrier has other relays, and does not hear the second.
TEST_F(OneWayInMany, IsFoundBehindALinkThatAlsoWorksOnlyOutward) {
  ASSERT_TRUE(world.run_until([&] { return servers[10]->knows(*servers[4]); }, 1min));
  const Hosts first = only(servers[10]->host());
  const Hosts last = only(servers[4]->host());
  const auto attack =
      apply({cut(victim, ~first), cut(~heard, victim), cut(world.client_hosts() & ~last, heard),
             cut(last, world.client_hosts())});
  world.run_for(wire::kSubscriptionLife);
  EXPECT_EQ(node.status(), Status::fresh);
  EXPECT_TRUE(a_block_is_in_time());
  open_bug = "deadline-53";
}

TEST_F(OneWayInMany, IsFoundBeforeTheClientGoesStale) {
  const Hosts last = only(servers[4]->host());
  const auto attack = apply({cut(victim, relays() | last), cut(~heard, victim),
                             cut(world.client_hosts() & ~last, heard)});
  world.run_for(15s);
}

class Rejections : public ChainStory {
 protected:
  Rejections() : ChainStory(2) {}
};

TEST_F(Rejections, ReachAPoolBehindNeighbours) {
  const auto attack = hijack();
  const auto line = line_up();
  world.run_for(5s);
  const Block& bad = mine({.bytes = 3000, .flaw = miner::Flaw::bad_signature});
  pool.submit(bad);
  ASSERT_TRUE(world.run_until([&] { return pool.result(bad) != nullptr; }, 5s));
  EXPECT_EQ(pool.result(bad)->state, Submitted::rejected);
  EXPECT_THAT(pool.result(bad)->reason, testing::HasSubstr("signature"));
}

TEST_F(Rejections, EndTheCarryingOfTheBlock) {
  const auto attack = hijack();
  const auto line = line_up();
  world.run_for(5s);
  pool.submit(mine({.bytes = 3000, .flaw = miner::Flaw::bad_signature}));
  world.run_for(3s);
  size_t offers = 0;
  const auto count = apply({counting(stranded(), ~Hosts{}, wire::Type::offer, offers)});
  world.run_for(5s);
  EXPECT_EQ(offers, 0U);
}

// Whoever passes an offer on can describe it falsely, and have two relays sign that it is invalid.
TEST_F(Rejections, OfAFalseDescriptionDoNotEndASubmission) {
  const auto attack = hijack();
  world.run_for(5s);
  const Block& block = mine();
  Forger forger(world);
  size_t rejections = 0;
  const auto inflate = [&](Packet& packet) {
    if (auto offer = sealed_message<wire::Offer>(packet)) {
      offer->info.body_bytes = UINT32_MAX;
      forger.reseal(packet, wire::Type::offer, encoded(*offer));
    }
    // It cannot alter what the pool has sealed for a relay, and drops that.
    return wire::type_of(packet.bytes) != wire::Type::carried;
  };
  auto lie = apply({{only(servers.front()->host()), relays(), Harm::impairs, inflate},
                    counting(stranded() | only(servers.front()->host()), only(pool.host()),
                             wire::Type::receipt, rejections)});
  pool.submit(block);
  world.run_for(2s);
  EXPECT_GE(rejections, 2U);
  EXPECT_EQ(pool.result(block), nullptr);
  lie.lift();
  EXPECT_TRUE(world.run_until([&] { return saved(block); }, 5s));
}

}  // namespace
}  // namespace tessera::sim
