// A client learns which blocks the mining power has built on, and how much of it is dark. No one
// party can move either.
#include <ranges>

#include "attacks/story.h"
#include "client/risk.h"
#include "overview/miners_exchange.h"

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
    return found ? found->dark_percent : std::nullopt;
  }
  ledger::Height safe_height() {
    const client::JoinedClient& its = node.joined();
    const Instant now = node.clock.now();
    return watch.update({its.headers(), its.tip(), its.status(), true, its.dark_mining(now)}, now)
        .value_or(client::Risk{})
        .safe_height;
  }
  bool becomes_safe(const Block& block, Duration limit) {
    return world.run_until([&] { return safe_height() >= block.height; }, limit);
  }
  const Block& submitted_by(ClientHost& miner) {
    const Block& block = mine();
    miner.submit(block);
    return block;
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
  void sign_as_relay_0(const wire::Survey& survey, wire::SignedFinding& signed_finding,
                       uint8_t percent) const {
    wire::Finding finding = signed_finding.over(wire::root_of(survey.nonce, survey.branch));
    finding.relay = 0;
    finding.count.steps = {wire::Count::Step{0, percent}};
    finding.count.dark = percent;
    signed_finding = signed_by_relay_0(finding);
  }
  wire::SignedFinding signed_by_relay_0(const wire::Finding& finding) const {
    return wire::SignedFinding::of(wire::sign(finding, world.roster->chain, world.relay_keys[0]));
  }
  void give_all_to_pool(overview::Miners& page) const {
    for (overview::Claim& claim : page.claims)
      claim.pool = wire::mark_of(world.roster->pools[0].name);
  }
  Interference relay_0_says(uint8_t percent, size_t most_findings = 3) {
    return relay_0_alters([=, this](wire::Survey& survey) {
      survey.findings.resize(std::min(survey.findings.size(), most_findings));
      if (!survey.findings.empty()) sign_as_relay_0(survey, survey.findings[0], percent);
    });
  }

  ClientHost& large = world.add_client({.pool_key = 1});
  ClientHost& server = world.add_client({.serves_mbit = 200});
  Forger forger{world};
  client::RiskWatch watch{{}, {}};
};

TEST_F(DarkMining, ItRisesWithin30SecondsDoesNotFadeAndEndsByItself) {
  auto cut = cut_off(large);
  EXPECT_TRUE(becomes_dark(75, 24s));
  for (int i = 0; i < 20; ++i) {
    pool.submit(mine());
    EXPECT_TRUE(stays(75, 1s));
  }
  EXPECT_EQ(safe_height(), world.blocks.find(large.tip()->hash)->height);
  cut.lift();
  EXPECT_TRUE(becomes_dark(0, 6s));
  EXPECT_TRUE(becomes_safe(*pool.tip(), overview::Mining::kReturn + 2s));
}

TEST_F(DarkMining, ABlockIsSafeWithinSecondsUnlessItComesAfterACut) {
  EXPECT_TRUE(becomes_safe(submitted_by(pool), 4s));
  const auto cut = cut_off(large);
  EXPECT_FALSE(becomes_safe(submitted_by(pool), 60s));
}

TEST_F(DarkMining, NoReplayOfAPoolsDatagramsMakesALaterBlockSafe) {
  const Recording sent = record(world, only(large.host()), relays());
  world.run_for(3s);
  const std::vector<Packet> kept(sent->begin(), sent->end());
  const auto deaf = apply({cut(relays() | only(server.host()), only(large.host()))});
  const Block& block = submitted_by(pool);
  for (int i = 0; i < 10; ++i) {
    for (const Packet& packet : kept) world.network.inject(packet, 1ms);
    EXPECT_FALSE(becomes_safe(block, 3s));
  }
}

TEST_F(DarkMining, APoolWithASmallShareGainsNoneByClaimingOthersBlocks) {
  for (int i = 0; i < 16; ++i) {
    const Block& block = submitted_by(i % 8 == 0 ? server : large);
    ASSERT_TRUE(world.run_until([&] { return pool.holds(block); }, 1s));
    pool.submit(block);
    world.run_for(1s);
  }
  const auto cut = cut_off(pool);
  EXPECT_TRUE(becomes_dark(5, 24s)) << "it has one block of twenty";
  EXPECT_TRUE(becomes_safe(submitted_by(large), 4s));
}

TEST_F(DarkMining, BlocksThatComeByANeighbourOrByOneRelayCountAtEveryRelay) {
  auto stranded = strand(large);
  auto narrowed = separate(only(pool.host()), (relays() & ~only(4)) | only(server.host()));
  world.run_for(10s);
  for (ClientHost* miner : {&large, &large, &large, &large, &large, &pool})
    ASSERT_TRUE(becomes_safe(submitted_by(*miner), 6s));
  const auto cut = cut_off(large);
  EXPECT_TRUE(becomes_dark(80, 24s));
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
  EXPECT_TRUE(becomes_dark(75, 30s));
  EXPECT_EQ(safe_height() + 1, pool.tip()->height);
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
                give_all_to_pool(*page);
                return forger.reseal(packet, wire::Type::miners, encoded(*page));
              }},
             {only(1), relays() | world.client_hosts(), Harm::none, [&](Packet& packet) {
                const auto survey = sealed_message<wire::Survey>(packet).value_or(wire::Survey());
                for (const wire::SignedFinding& finding : survey.findings) {
                  if (finding.relay == 1 && finding.count.dark != wire::Count::kUnknown)
                    signed_by_1.insert(finding.count.dark);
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
  wire::Forks said{wire::Fork{0, UINT32_MAX}};
  const auto lie = relay_0_alters([&](wire::Survey& survey) {
    if (survey.findings.empty()) return;
    wire::Finding finding = survey.findings[0].over(wire::root_of(survey.nonce, survey.branch));
    finding.forks = said;
    survey.findings[0] = signed_by_relay_0(finding);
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
  EXPECT_TRUE(becomes_safe(submitted_by(large), 4s));
  raises.lift();
  const auto hides = relay_0_says(0);
  const auto cut = cut_off(large);
  EXPECT_TRUE(becomes_dark(80, 24s));
  EXPECT_FALSE(becomes_safe(submitted_by(pool), 30s));
  EXPECT_EQ(dark(), 80);
}

TEST_F(DarkMining, NorByLeavingOutItsPeersFindings) {
  const auto captive = separate(only(node.host()) | only(server.host()), relays() & ~only(0));
  for (const size_t most_findings : {1, 2}) {
    const auto lie = relay_0_says(100, most_findings);
    EXPECT_FALSE(world.run_until([&] { return dark() > 0; }, 20s));
    EXPECT_EQ(dark(), std::nullopt);
  }
  const auto thrice = relay_0_alters([&](wire::Survey& survey) {
    for (wire::SignedFinding& each : survey.findings) sign_as_relay_0(survey, each, 100);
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

TEST_F(DarkMining, SoIsOneThatDisputesThem) {
  for (wire::RelayId relay = 1; relay < 5; ++relay)
    world.network.link(node.host(), relay).delay = 50ms;
  const auto lie = relay_0_says(100, 2);
  world.run_for(10s);
  for (int i = 0; i < 20; ++i) EXPECT_TRUE(becomes_safe(submitted_by(large), 10s));
}

TEST_F(DarkMining, AFindingThatCannotBeVerifiedIsLeftOut) {
  const auto captive = separate(only(node.host()), (relays() & ~only(0)) | only(server.host()));
  const auto spoils = relay_0_alters([](wire::Survey& survey) {
    if (!survey.findings.empty()) survey.findings[0].signature.back() ^= 1;
  });
  world.run_for(15s);
  EXPECT_TRUE(becomes_safe(submitted_by(large), 4s));
}

TEST_F(DarkMining, ARelayCannotPretendToHearAPool) {
  wire::Lives lives;
  const auto pretends = apply({{only(0), relays(), Harm::none, [&](Packet& packet) {
                                  if (wire::type_of(packet.bytes) != wire::Type::news) return true;
                                  return forger.reseal(packet, wire::Type::lives, encoded(lives));
                                }}});
  const auto cut = cut_off(large);
  const Block& block = submitted_by(pool);
  for (int second = 0; second < 25; ++second) {
    lives.lives = {{wire::mark_of(world.roster->pools[1].name)}};
    const wire::Life life{block.hash, wire::site_mark_of("")};
    copy_bytes(wire::sign(life, world.roster->chain, world.relay_keys[0]), lives.lives[0].life);
    EXPECT_FALSE(becomes_safe(block, 1s));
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
};

TEST_P(EmptiedRelays, TheOnlyRecordLeftIsEnough) {
  const auto cut = cut_off(large);
  empty_all_but_0();
  EXPECT_FALSE(becomes_safe(submitted_by(pool), 60s));
  EXPECT_EQ(dark(), 75);
}

TEST_P(EmptiedRelays, NorDoesItHideAPoolIfItLies) {
  const auto cut = cut_off(large);
  const auto lies = apply({{only(0), relays(), Harm::none, [&](Packet& packet) {
                              auto page = sealed_message<overview::Miners>(packet);
                              if (!page) return true;
                              give_all_to_pool(*page);
                              return forger.reseal(packet, wire::Type::miners, encoded(*page));
                            }}});
  const auto hides = relay_0_says(0);
  empty_all_but_0();
  EXPECT_FALSE(becomes_safe(submitted_by(pool), 60s));
}

TEST_P(EmptiedRelays, OneAfterAnotherHoldNobody) {
  for (RelayHost& relay : world.relays) {
    relay.harm_disk(DiskFault::empty);
    relay.start();
    EXPECT_TRUE(stays(0, 30s));
  }
  const auto cut = cut_off(large);
  world.run_for(25s);
  EXPECT_EQ(dark(), 75);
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

TEST_F(DarkMiningOfThreeRelays, ALiarBesideAnEmptiedOneHoldsNobody) {
  const auto lies = apply({{only(0), only(1), Harm::none, [&](Packet& packet) {
                              auto page = sealed_message<overview::Miners>(packet);
                              if (!page) return true;
                              give_all_to_pool(*page);
                              return forger.reseal(packet, wire::Type::miners, encoded(*page));
                            }}});
  const auto holds = relay_0_says(100);
  world.relay(1).harm_disk(DiskFault::empty);
  world.relay(1).start();
  world.run_for(10s);
  EXPECT_TRUE(becomes_safe(submitted_by(large), 4s));
}

class DarkMiningOfTwoRelays : public DarkMining {
 protected:
  DarkMiningOfTwoRelays() : DarkMining(2) {}
};

TEST_F(DarkMiningOfTwoRelays, OneAloneVouchesForNothing) {
  world.relay(1).kill();
  EXPECT_FALSE(becomes_safe(submitted_by(large), 30s));
  EXPECT_EQ(dark(), std::nullopt);
}

TEST_F(DarkMiningOfTwoRelays, ItIsUnknownWhileTheyDisagree) {
  const auto lie = relay_0_says(100);
  EXPECT_FALSE(world.run_until([&] { return dark() > 0; }, 20s));
  EXPECT_EQ(dark(), std::nullopt);
}

}  // namespace
}  // namespace tessera::sim
