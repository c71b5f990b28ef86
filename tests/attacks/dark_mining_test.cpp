// A client learns how much mining power the relays do not hear, and no one party can move that.
#include <ranges>

#include "attacks/story.h"
#include "overview/messages.h"
#include "wire/survey.h"

namespace tessera::sim {
namespace {

// `pool` has a quarter of the mining power, and `large` the rest.
class DarkMining : public Story {
 protected:
  explicit DarkMining(size_t relay_count = 5, size_t pool_keys = 4)
      : Story({.relays = relay_count, .pool_keys = pool_keys, .block_bytes = kBlockBytes}) {}

  void SetUp() override {
    Story::SetUp();
    world.run_for(1s);
    for (ClientHost* miner : {&pool, &large, &large, &large}) {
      const Block& block = mine();
      miner->submit(block);
      ASSERT_TRUE(arrives(block, 1s));
      world.run_for(1s);
    }
    world.run_for(8s);
    ASSERT_EQ(dark(), 0);
  }

  std::optional<int> dark() const {
    const auto found = node.joined().dark_mining(node.clock.now());
    return found ? std::optional<int>(found->percent()) : std::nullopt;
  }
  bool becomes_dark(int percent, Duration limit) {
    return world.run_until([&] { return dark() == percent; }, limit);
  }
  testing::AssertionResult stays(int percent, Duration time) {
    if (!world.run_until([&] { return dark() != percent; }, time))
      return testing::AssertionSuccess();
    return testing::AssertionFailure() << "it is " << testing::PrintToString(dark());
  }
  Interference cut_off(const ClientHost& client) {
    return separate(only(client.host()), relays() | only(server.host()));
  }
  Interference strand(const ClientHost& client) { return separate(only(client.host()), relays()); }

  // Whatever relay 0 sends of surveys, to clients or peers.
  Interference relay_0_alters(std::function<void(wire::Survey&)> alter) {
    return apply({{only(0), relays() | world.client_hosts(), Harm::none,
                   [this, alter = std::move(alter)](Packet& packet) {
                     auto survey = sealed_message<wire::Survey>(packet);
                     if (!survey) return true;
                     alter(*survey);
                     EXPECT_TRUE(forger.reseal(packet, wire::Type::survey, encoded(*survey)));
                     return true;
                   }}});
  }
  void sign_as_relay_0(wire::SignedFinding& signed_finding, uint8_t percent) const {
    wire::Finding finding = wire::peek<wire::Finding>(signed_finding).value();
    finding.relay = 0;
    finding.unheard.fill(percent);
    copy_bytes(wire::sign(finding, world.roster->chain, world.relay_keys[0]), signed_finding);
  }
  Interference relay_0_says(uint8_t percent, size_t most_findings = 3) {
    return relay_0_alters([=, this](wire::Survey& survey) {
      survey.findings.resize(std::min(survey.findings.size(), most_findings));
      if (!survey.findings.empty()) sign_as_relay_0(survey.findings[0], percent);
    });
  }

  ClientHost& large = world.add_client({.pool_key = 1});
  ClientHost& server = world.add_client({.serves_mbit = 200});
  Forger forger{world};
};

TEST_F(DarkMining, ItRisesWithin30SecondsDoesNotFadeAndEndsByItself) {
  auto cut = cut_off(large);
  EXPECT_TRUE(becomes_dark(75, 24s));
  for (int i = 0; i < 20; ++i) {
    pool.submit(mine());
    EXPECT_TRUE(stays(75, 1s));
  }
  cut.lift();
  EXPECT_TRUE(becomes_dark(0, 6s));
}

TEST_F(DarkMining, ACutShowsInTheFirstStepWithinSeconds) {
  const auto unheard = [&] { return node.joined().dark_mining(node.clock.now()).value().unheard; };
  EXPECT_FALSE(world.run_until([&] { return unheard().front() > 0; }, 20s));
  const auto cut = cut_off(large);
  EXPECT_TRUE(world.run_until([&] { return unheard().front() == 75; }, 5500ms));
}

TEST_F(DarkMining, ItIsRenewedEveryTwoSecondsAndCostsANodeNoDatagram) {
  const Recording sent = record(world, only(node.host()), relays());
  const auto is_old = [&] {
    return node.joined().dark_mining(node.clock.now()).value().as_of + 3s < node.clock.now();
  };
  EXPECT_FALSE(world.run_until(is_old, 30s));
  for (const Packet& packet : *sent) EXPECT_NE(wire::type_of(packet.bytes), wire::Type::ask_survey);
}

TEST_F(DarkMining, ItComesThroughANeighbour) {
  const auto stranded = strand(node);
  EXPECT_TRUE(stays(0, 20s));
  const auto cut = cut_off(large);
  EXPECT_TRUE(becomes_dark(75, 25s));
  EXPECT_TRUE(stays(75, 20s));
}

TEST_F(DarkMining, ItIsUnknownToAClientThatIsCutOff) {
  const auto cut = cut_off(node);
  EXPECT_TRUE(world.run_until([&] { return !dark(); }, 10s));
}

TEST_F(DarkMining, APoolThatReachesOnlyANeighbourOrOneRelayIsNotDark) {
  const auto stranded = strand(large);
  const auto narrowed = separate(only(pool.host()), (relays() & ~only(4)) | only(server.host()));
  EXPECT_TRUE(stays(0, 60s));
  EXPECT_EQ(node.joined().dark_mining(node.clock.now()).value().unheard, wire::Unheard{});
}

TEST_F(DarkMining, NorIsOneThatCrashesAndStartsAgain) {
  large.stop();
  EXPECT_TRUE(stays(0, 15s));
  large.set_skew(-1h);
  large.start();
  EXPECT_TRUE(stays(0, 40s));
}

TEST_F(DarkMining, APoolWhosePollsPassIsDarkIfItGetsNoBlocks) {
  const auto filter = apply({block_bodies(relays() | only(server.host()), only(large.host()))});
  pool.submit(mine());
  EXPECT_TRUE(becomes_dark(60, 30s)) << "it has three of five blocks";
}

TEST_F(DarkMining, OrIfItsOwnDoNotGetOut) {
  auto filter = apply({block_bodies(only(large.host()), relays() | only(server.host()))});
  const Block& lost = mine();
  large.submit(lost);
  EXPECT_TRUE(becomes_dark(75, 30s));
  EXPECT_TRUE(stays(75, 90s)) << "the block has timed out meanwhile";
  filter.lift();
  large.submit(lost);
  EXPECT_TRUE(becomes_dark(0, 6s));
}

TEST_F(DarkMining, ItOutlastsRestartsOfEveryRelayAndTheLossOfEachDisk) {
  const auto cut = cut_off(large);
  ASSERT_TRUE(becomes_dark(75, 24s));
  world.run_for(2s);
  const auto is_wrong = [&] { return dark().value_or(75) != 75; };
  for (RelayHost& relay : world.relays) relay.cut_power();
  world.start_all();
  EXPECT_FALSE(world.run_until(is_wrong, 30s));
  for (RelayHost& relay : world.relays) {
    relay.harm_disk(DiskFault::empty);
    relay.start();
    EXPECT_FALSE(world.run_until(is_wrong, 15s));
  }
  EXPECT_EQ(dark(), 75);
}

TEST_F(DarkMining, ARelayWithAnOldOrEmptyDiskCatchesUpBeforeItSignsWhateverOnePeerSays) {
  world.run_for(10min);
  const auto cut = cut_off(large);
  ASSERT_TRUE(becomes_dark(75, 24s));
  for (wire::RelayId relay = 2; relay < 5; ++relay) world.network.link(relay, 1).delay = 50ms;
  std::set<int> signed_by_1;
  const auto lies =
      apply({{only(0), only(1), Harm::none,
              [&](Packet& packet) {
                auto page = sealed_message<overview::Miners>(packet);
                if (!page) return true;
                for (auto& miner : page->miners) miner = {.pool = miner.pool, .seen = miner.seen};
                return forger.reseal(packet, wire::Type::miners, encoded(*page));
              }},
             {only(1), relays() | world.client_hosts(), Harm::none, [&](Packet& packet) {
                const auto survey = sealed_message<wire::Survey>(packet).value_or(wire::Survey());
                for (const auto& each : survey.findings) {
                  const wire::Finding finding = wire::peek<wire::Finding>(each).value();
                  if (finding.relay == 1) signed_by_1.insert(finding.unheard.back());
                }
                return true;
              }}});
  const auto captive = separate(only(node.host()), relays() & ~only(1));
  for (const DiskFault fault : {DiskFault::empty, DiskFault::old}) {
    world.relay(1).cut_power();
    world.relay(1).harm_disk(fault);
    world.relay(1).start();
    signed_by_1.clear();
    world.run_for(30s);
    EXPECT_THAT(signed_by_1, testing::ElementsAre(75));
  }
}

TEST_F(DarkMining, TheOnlyRelayInReachNeitherMakesUpNorHidesARival) {
  const auto captive = separate(only(node.host()), (relays() & ~only(0)) | only(server.host()));
  const auto forks = [&] { return node.joined().dark_mining(node.clock.now()).value().forks; };
  wire::Forks said{{{0, UINT32_MAX}}};
  const auto lie = relay_0_alters([&](wire::Survey& survey) {
    if (survey.findings.empty()) return;
    wire::Finding finding = wire::peek<wire::Finding>(survey.findings[0]).value();
    finding.forks = said;
    copy_bytes(wire::sign(finding, world.roster->chain, world.relay_keys[0]), survey.findings[0]);
  });
  const Block& fork = publish(mine());
  publish(mine_on(publish(mine_on(publish(mine_on(fork))))));
  const Block& loser = publish(mine_on(fork));
  EXPECT_FALSE(world.run_until([&] { return !forks().empty(); }, 10s)) << "it was only a race";
  publish(mine_on(loser));
  for (const wire::Forks& each : {said, wire::Forks{}}) {
    said = each;
    world.run_for(5s);
    EXPECT_THAT(forks(), testing::ElementsAre(wire::Fork{fork.height, fork.height + 2}));
  }
}

TEST_F(DarkMining, ALyingRelayNeitherRaisesNorHidesItEvenAsTheOnlyOneInReach) {
  const auto captive = separate(only(node.host()), (relays() & ~only(0)) | only(server.host()));
  auto raises = relay_0_says(100);
  EXPECT_TRUE(stays(0, 30s));
  raises.lift();
  const auto hides = relay_0_says(0);
  const auto cut = cut_off(large);
  EXPECT_TRUE(becomes_dark(75, 24s));
  EXPECT_TRUE(stays(75, 30s));
}

TEST_F(DarkMining, NorByLeavingOutItsPeersFindings) {
  const auto captive = separate(only(node.host()) | only(server.host()), relays() & ~only(0));
  for (const size_t most_findings : {1, 2}) {
    const auto lie = relay_0_says(100, most_findings);
    EXPECT_FALSE(world.run_until([&] { return dark() > 0; }, 20s));
    EXPECT_EQ(dark(), std::nullopt);
  }
  const auto thrice = relay_0_alters([&](wire::Survey& survey) {
    for (wire::SignedFinding& each : survey.findings) sign_as_relay_0(each, 100);
  });
  EXPECT_FALSE(world.run_until([&] { return dark().has_value(); }, 20s));
}

TEST_F(DarkMining, NorByRepeatingOldOnes) {
  const auto captive = separate(only(node.host()) | only(server.host()), relays() & ~only(0));
  std::optional<wire::Survey> old;
  const auto repeats = relay_0_alters([&](wire::Survey& survey) {
    if (!old && survey.findings.size() == 3) old = survey;
    if (old) survey.findings = old->findings;
  });
  world.run_for(5s);
  const auto cut = cut_off(large);
  EXPECT_TRUE(world.run_until([&] { return !dark(); }, 10s));
  EXPECT_FALSE(world.run_until([&] { return dark().has_value(); }, 30s));
}

TEST_F(DarkMining, ARelayThatWithholdsSurveysIsGoneRound) {
  for (wire::RelayId relay = 1; relay < 5; ++relay) {
    world.network.link(node.host(), relay).delay = 50ms;
    world.network.link(server.host(), relay).delay = 50ms;
  }
  const auto lie = relay_0_says(100, 1);
  EXPECT_TRUE(stays(0, 90s));
  const auto stranded = strand(node);
  world.run_for(15s);
  EXPECT_TRUE(stays(0, 90s));
}

TEST_F(DarkMining, ARelayCannotPretendToHearAPool) {
  wire::Lives lives;
  const auto pretends = apply({{only(0), relays(), Harm::none, [&](Packet& packet) {
                                  if (wire::type_of(packet.bytes) != wire::Type::news) return true;
                                  return forger.reseal(packet, wire::Type::lives, encoded(lives));
                                }}});
  const auto cut = cut_off(large);
  for (int second = 0; second < 25; ++second) {
    lives.lives = {{overview::mark_of(world.roster->pools[1].name)}};
    const wire::Life life{large.clock.wall().time_since_epoch().count()};
    copy_bytes(wire::sign(life, world.roster->chain, world.relay_keys[0]), lives.lives[0].life);
    world.run_for(1s);
  }
  EXPECT_EQ(dark(), 75);
}

// Of so many relays. No shares are stated, and no key is idle.
class EmptiedRelays : public DarkMining, public testing::WithParamInterface<size_t> {
 protected:
  EmptiedRelays() : DarkMining(GetParam(), 2) {}

  void empty_all_but_0() {
    for (RelayHost& relay : world.relays | std::views::drop(1)) relay.harm_disk(DiskFault::empty);
    for (RelayHost& relay : world.relays | std::views::drop(1)) relay.start();
  }
  // It tells its peers that the pools mine nothing, or else that it knows none.
  Interference relay_0_belittles(bool names_pools) {
    return apply({{only(0), relays(), Harm::none, [=, this](Packet& packet) {
                     auto page = sealed_message<overview::Miners>(packet);
                     if (!page) return true;
                     if (!names_pools) page->miners.clear();
                     for (auto& miner : page->miners) miner = {.pool = miner.pool, .seen = 5000};
                     return forger.reseal(packet, wire::Type::miners, encoded(*page));
                   }}});
  }
};

TEST_P(EmptiedRelays, TheOnlyRecordLeftHidesNoPoolThatIsDark) {
  auto cut = cut_off(large);
  ASSERT_TRUE(becomes_dark(75, 24s));
  for (const bool names_pools : {true, false}) {
    const auto lie = relay_0_belittles(names_pools);
    empty_all_but_0();
    world.run_for(10s);
    const auto hides = relay_0_says(0);
    EXPECT_FALSE(world.run_until([&] { return dark().value_or(75) != 75; }, 60s)) << names_pools;
  }
  cut.lift();
  EXPECT_TRUE(becomes_dark(0, 10s));
}

TEST_P(EmptiedRelays, NorOneThatIsCutOffLater) {
  const auto lie = relay_0_belittles(true);
  empty_all_but_0();
  world.run_for(15s);
  ASSERT_TRUE(stays(0, 30s));
  const auto hides = relay_0_says(0);
  const auto cut = cut_off(large);
  world.run_for(15s);
  EXPECT_FALSE(world.run_until([&] { return dark().has_value(); }, 60s));
}

TEST_P(EmptiedRelays, OneAfterAnotherHoldNobody) {
  for (RelayHost& relay : world.relays) {
    relay.harm_disk(DiskFault::empty);
    relay.start();
    EXPECT_TRUE(stays(0, 30s));
  }
  const auto cut = cut_off(large);
  world.run_for(25s);
  EXPECT_EQ(dark(), GetParam() > 2 ? std::optional(75) : std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Of, EmptiedRelays, testing::Values(2, 3, 5));

class DarkMiningOfThreeRelays : public DarkMining {
 protected:
  DarkMiningOfThreeRelays() : DarkMining(3) {}
};

TEST_F(DarkMiningOfThreeRelays, TwoWitnessesVouchForIdleKeysEvenIfOneComesLate) {
  for (RelayHost& relay : world.relays) {
    auto cut = separate(only(relay.id()), only((relay.id() + 1) % 3));
    relay.harm_disk(DiskFault::empty);
    relay.start();
    EXPECT_TRUE(stays(0, 30s));
    cut.lift();
    EXPECT_TRUE(stays(0, 10s));
  }
}

class DarkMiningOfTwoRelays : public DarkMining {
 protected:
  DarkMiningOfTwoRelays() : DarkMining(2) {}
};

TEST_F(DarkMiningOfTwoRelays, OneIsEnoughWhileTheOtherIsDown) {
  world.relay(1).kill();
  world.run_for(10s);
  const auto cut = cut_off(large);
  EXPECT_TRUE(becomes_dark(75, 24s));
}

TEST_F(DarkMiningOfTwoRelays, ItIsUnknownWhileTheyDisagree) {
  const auto lie = relay_0_says(100);
  EXPECT_FALSE(world.run_until([&] { return dark() > 0; }, 20s));
  EXPECT_EQ(dark(), std::nullopt);
}

}  // namespace
}  // namespace tessera::sim
