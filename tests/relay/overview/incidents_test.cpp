#include <random>

#include "base/files.h"
#include "overview/network.h"
#include "overview/views/watchlist.h"
#include "support/scratch.h"

namespace tessera::overview {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class Incidence : public testing::Test, public Network {
 protected:
  Incidence() {
    add_nodes(1000);
    run(15s);
  }
  void stop(Member& member) {
    member.route = Said::leaving;
    report(member);
    member.route.reset();
  }
};

TEST_F(Incidence, AHijackShowsWholeAtEveryRelayAndEndsWithIt) {
  const int64_t began_ms = now.time_since_epoch() / 1ms;
  set_route(0, 200, Said::neighbours);
  set_route(200, 100, Said::one_way);
  set_route(300, 100, std::nullopt);
  for (int second = 0; second < 22 && incidents().empty(); ++second) run(1s);
  ASSERT_THAT(incidents(), SizeIs(1));
  EXPECT_EQ(incidents()[0]["nodes"], 400);
  run(10min);
  for (wire::RelayId id = 0; id < kRelays; ++id) {
    ASSERT_THAT(incidents(id), SizeIs(1));
    const Json incident = incidents(id)[0];
    EXPECT_NEAR(incident["since_ms"], began_ms, 2000);
    EXPECT_EQ(incident["until_ms"], nullptr);
    std::map<std::string, int> by_route;
    for (const Json& each : incident["networks"])
      by_route[each["route"]] += each["nodes"].get<int>();
    EXPECT_EQ(by_route,
              (std::map<std::string, int>{{"neighbours", 200}, {"one_way", 100}, {"none", 100}}));
  }
  set_route(0, 400, Said::relay);
  run(10s);
  EXPECT_NE(incidents()[0]["until_ms"], nullptr);
  EXPECT_EQ(incidents()[0]["nodes"], 400);
  EXPECT_THAT(relays[0]->take_changes(), SizeIs(2));
}

TEST_F(Incidence, WhoLeftJustBeforeIsNoVictim) {
  set_route(500, 10, std::nullopt, 50);
  run(20s);
  set_route(0, 400, std::nullopt);
  run(25s);
  EXPECT_EQ(incidents()[0]["nodes"], 400);
}

TEST_F(Incidence, ThoseThatLeftMeanwhileDoNotKeepItOpen) {
  set_route(0, 800, Said::neighbours);
  run(1min);
  set_route(0, 800, Said::relay);
  set_route(0, 80, std::nullopt, 10);
  run(30s);
  ASSERT_THAT(incidents(), SizeIs(1));
  EXPECT_NE(incidents()[0]["until_ms"], nullptr);
}

TEST_F(Incidence, ItLastsWhileOneAsStaysCutOff) {
  set_route(0, 800, std::nullopt);
  run(1min);
  set_route(0, 750, Said::relay);
  run(10min);
  ASSERT_THAT(incidents(), SizeIs(1));
  EXPECT_EQ(incidents()[0]["until_ms"], nullptr);
  EXPECT_EQ(incidents()[0]["nodes"], 50);
}

TEST_F(Incidence, ChurnRaisesNone) {
  std::mt19937 random(1);
  for (int second = 0; second < 600; second += 2) {  // The whole network in half an hour.
    members.erase(members.begin() + static_cast<int>(random() % members.size()));
    const uint64_t as = random() % 20;
    add(network(as, random() % 200));
    run(2s);
  }
  EXPECT_THAT(incidents(), IsEmpty());
  EXPECT_LT(relays[0]->census().size(), 1050);
}

TEST_F(Incidence, ClientsThatCrashAndRestartOrSayThatTheyLeaveRaiseNone) {
  for (size_t i = 0; i < 300; ++i) {
    members[i].route = Said::leaving;
    report(members[i]);
  }
  set_route(0, 600, std::nullopt);
  run(5s);
  for (size_t i = 300; i < 600; ++i) report(add(members[i].network));
  run(1min);
  EXPECT_THAT(incidents(), IsEmpty());
  EXPECT_EQ(relays[0]->census().size(), 700);
}

TEST_F(Incidence, RelaysThatRestartOrAreSplitRaiseNone) {
  sides = {0, 0, 1, 1};
  run(2min);
  relays[1].reset();
  run(1min);
  start(1);
  sides = {};
  for (wire::RelayId id = 0; id < kRelays; ++id) {
    const Record kept = record(id, Overview::Part::all);
    relays.at(id).reset();
    run(25s);
    start(id);
    relays.at(id)->merge(kept);
    run(3s);
  }
  run(1min);
  for (wire::RelayId id = 0; id < kRelays; ++id) EXPECT_THAT(incidents(id), IsEmpty());
}

TEST_F(Incidence, WhoeverStopsWhileRelaysAreDownIsNoVictim) {
  for (const wire::RelayId down : {1, 4}) {
    Member& pool = add(network(52), "south");
    run(10s);
    std::vector<Record> kept;
    for (wire::RelayId id = 0; id < down; ++id) {
      kept.push_back(record(id, Overview::Part::all));
      relays.at(id).reset();
    }
    stop(pool);
    run(20s);
    for (wire::RelayId id = 0; id < down; ++id) {
      start(id);
      relays.at(id)->merge(kept[id]);
    }
    run(3s);
    relays[0]->merge(record(1, Overview::Part::all));
    run(1min);
    EXPECT_THAT(incidents(), IsEmpty());
  }
}

TEST_F(Incidence, ARelayThatLosesItsNetworkRaisesNone) {
  sides = {1, 0, 0, 0};
  unreachable = relays[0].get();
  run(1min);
  sides = {};
  unreachable = nullptr;
  run(1min);
  EXPECT_THAT(incidents(), IsEmpty());
}

TEST_F(Incidence, ARelayThatRestartsAsAHijackBeginsTakesItsPeersWord) {
  set_route(0, 400, std::nullopt);
  start(1);
  run(3s);
  relays[1]->merge(record(0, Overview::Part::all));
  run(19s);
  ASSERT_THAT(incidents(1), SizeIs(1));
  EXPECT_EQ(incidents(1)[0]["nodes"], 400);
}

TEST_F(Incidence, ARollingRestartHidesNoHijack) {
  set_route(0, 400, std::nullopt);
  for (wire::RelayId id = 0; id < kRelays; ++id) {
    start(id);
    run(2s);
    relays.at(id)->merge(record((id + 1) % kRelays, Overview::Part::all));
    run(1s);
  }
  run(10s);
  for (wire::RelayId id = 0; id < kRelays; ++id) EXPECT_EQ(incidents(id).at(0)["nodes"], 400);
}

TEST_F(Incidence, AShortRestartOfAllRelaysHidesNoHijackAndALongOneSaysWhomItLeavesOut) {
  for (const Duration down : {20s, 1s}) {
    set_route(0, 400, Said::relay);
    run(1min);
    set_route(0, 400, std::nullopt);
    run(3s);
    mine("");
    std::vector<Record> kept;
    for (wire::RelayId id = 0; id < kRelays; ++id) {
      kept.push_back(record(id, Overview::Part::all));
      relays.at(id).reset();
    }
    run(down);
    for (wire::RelayId id = 0; id < kRelays; ++id) {
      start(id);
      relays.at(id)->merge(kept[id]);
    }
    run(20s);
    for (wire::RelayId id = 0; id < kRelays; ++id) {
      const Json report = report_of(record(id), 1h);
      EXPECT_EQ(report["clients_left_out"], down == 1s ? 0 : 400);
      EXPECT_THAT(report["incidents"], SizeIs(down == 1s ? 1 : 0));
    }
  }
  EXPECT_EQ(incidents().at(0)["nodes"], 400);
}

TEST_F(Incidence, WhoeverStopsInOneRelaysShortRestartIsNoVictim) {
  for (wire::RelayId id = 0; id < kRelays; ++id) {
    Member& pool = add(network(52), "south");
    run(10s);
    report(pool);
    run(5s);
    const Record kept = record(id, Overview::Part::all);
    relays.at(id).reset();
    stop(pool);
    run(6s);
    start(id);
    relays.at(id)->merge(kept);
    run(5s);
    relays.at(id)->merge(record((id + 1) % kRelays, Overview::Part::all));
    run(1min);
    EXPECT_THAT(incidents(id), IsEmpty());
  }
}

TEST_F(Incidence, APoolWhoseStandbyGoesOnIsNoVictim) {
  Member& old = add(network(52), "south");
  add(network(52), "south");
  run(2min);
  old.route.reset();
  run(1min);
  EXPECT_THAT(incidents(), IsEmpty());
}

TEST_F(Incidence, TheChainsPastHidesNoLargePool) {
  relays[0]->set_pool_percent({{"south", 40}});
  Member& south = add(network(52), "south");
  for (int i = 0; i < 3000; ++i) mine("");
  run(10s);
  south.route.reset();
  run(30s);
  EXPECT_NEAR(incidents().at(0)["mining_percent"], 40, 2);
}

TEST_F(Incidence, ARestartOfItsVictimDoesNotEndItButAStopDoes) {
  Member& pool = add(network(52), "south");
  run(10s);
  pool.route = Said::neighbours;
  run(5min);
  stop(pool);
  run(30s);
  Member& heir = add(network(52), "south");
  heir.route = Said::neighbours;
  run(5min);
  ASSERT_THAT(incidents(), SizeIs(1));
  EXPECT_THAT(relays[0]->take_changes(), SizeIs(1));
  stop(heir);
  run(61s);
  EXPECT_NE(incidents()[0]["until_ms"], nullptr);
}

TEST_F(Incidence, OnePoolThatCannotSayThatItStopsIsNoGroundsButTwoAre) {
  for (const size_t pools : {1, 2}) {
    for (uint64_t i = 0; i < pools; ++i)
      relays[0]->on_report({.tag = ~i}, network(52 + i), i == 0 ? "north" : "south", now);
    run(2min);
    EXPECT_THAT(incidents(), SizeIs(pools - 1));
  }
}

TEST_F(Incidence, ADeadRelayHidesNone) {
  relays[3].reset();
  run(10s);
  set_route(0, 400, std::nullopt);
  run(22s);
  ASSERT_THAT(incidents(), SizeIs(1));
  EXPECT_EQ(incidents()[0]["nodes"], 400);
}

TEST_F(Incidence, ItSurvivesARestartOfAllRelaysAndAnEmptyDisk) {
  set_route(0, 400, std::nullopt);
  run(25s);
  const Json before = incidents();
  const Record kept = record(0, Overview::Part::all);
  for (auto& relay : relays) relay.reset();
  run(10min);
  for (wire::RelayId id = 0; id < kRelays; ++id) start(id);
  relays[0]->merge(kept);
  run(2s);
  relays[1]->merge(record(0, Overview::Part::all));
  run(2min);
  relays[1]->merge(record(0, Overview::Part::all));
  EXPECT_EQ(incidents(0), before);
  EXPECT_EQ(incidents(1), before);
}

TEST_F(Incidence, ARelayThatWasDownLearnsOfItsEnd) {
  set_route(0, 400, std::nullopt);
  run(25s);
  const Record kept = record(1, Overview::Part::all);
  relays[1].reset();
  set_route(0, 400, Said::relay);
  run(5min);
  start(1);
  relays[1]->merge(kept);
  relays[1]->merge(record(0, Overview::Part::all));
  run(1min);
  ASSERT_THAT(incidents(1), SizeIs(1));
  EXPECT_EQ(incidents(1)[0]["until_ms"], incidents(0)[0]["until_ms"]);
}

TEST_F(Incidence, OneAsNeitherInventsAnIncidentElsewhereNorHidesOne) {
  for (size_t i = 0; i < 20'000; ++i) add(network(99, i % 256));
  run(10s);
  set_route(1000, 10'000, std::nullopt, 2);
  set_route(0, 10, std::nullopt, 100);  // churn
  run(70s);
  ASSERT_THAT(incidents(), SizeIs(1));
  const Json invented = incidents()[0];
  for (const Json& each : invented["networks"])
    EXPECT_THAT(each["prefix"].get<std::string>(), testing::StartsWith("10.99."));

  set_route(1, 60, std::nullopt, 16);
  run(22s);
  ASSERT_THAT(incidents(), SizeIs(2));
  EXPECT_EQ(incidents()[0]["nodes"], 60);
}

TEST_F(Incidence, ANetworkCountsForABoundedNumber) {
  for (size_t i = 0; i < 5000; ++i) add(network(99));
  run(10s);
  EXPECT_EQ(relays[0]->census().size(), 1000 + Census::kMostPerNetwork);
}

TEST_F(Incidence, RepeatedReportsHideNothing) {
  set_route(0, 50, std::nullopt);
  for (int second = 0; second < 22; ++second) {
    for (size_t i = 0; i < 50; ++i)
      relays[0]->on_report({members[i].tag, 1}, members[i].network, "", now);
    run(1s);
  }
  EXPECT_THAT(incidents(), SizeIs(1));
}

TEST_F(Incidence, PoolsWeighByTheirBlocksAndSitesCountApart) {
  Member& fra = add(network(50), "north", "fra");
  add(network(51), "north", "nyc");
  Member& south = add(network(52), "south");
  for (int i = 0; i < 10; ++i) mine(i < 6 ? "north" : i < 7 ? "south" : "<b>west</b>");
  run(10s);
  fra.route.reset();
  south.route = Said::one_way;
  run(10s);
  for (int i = 0; i < 50; ++i) mine("<b>west</b>");
  run(15s);
  ASSERT_THAT(incidents(3), SizeIs(1));
  const Json incident = incidents(3)[0];
  EXPECT_EQ(incident["mining_percent"], 40);
  EXPECT_EQ(incident["silent_mining_percent"], 30);
  EXPECT_EQ(incident["pools"], Json::array({"north", "south"}));
  EXPECT_EQ(incident["sites"][0]["site"], "fra");
  EXPECT_EQ(incident["nodes"], 0);
}

TEST_F(Incidence, ScatteredNodesThatAreLostWithAPoolCount) {
  Member& pool = add(network(52), "south");
  run(10s);
  pool.route.reset();
  set_route(0, 19, std::nullopt, 50);
  run(5min);
  EXPECT_EQ(incidents()[0]["nodes"], 19);
}

TEST_F(Incidence, ASmallPoolThatFallsSilentIsChurn) {
  relays[0]->set_pool_percent({{"north", 60}, {"south", 2}});
  Member& south = add(network(52), "south");
  run(10s);
  south.route.reset();
  run(1min);
  EXPECT_THAT(incidents(0), IsEmpty());
  EXPECT_THAT(incidents(1), SizeIs(1));  // It takes the three pools to be alike.
}

TEST_F(Incidence, BlocksOfUnknownMinersCountInThePoolsShares) {
  Member& south = add(network(52), "south");
  for (int i = 0; i < 100; ++i) mine(i == 0 ? "south" : "");
  run(10s);
  south.route = Said::neighbours;
  run(30s);
  EXPECT_EQ(incidents().at(0)["mining_percent"], 1);
}

TEST_F(Incidence, MetricsNameOnlyTheWorstAses) {
  const Scratch scratch;
  std::string lines;
  for (int as = 0; as < 20; ++as) lines += fmt::format("10.{}.0.0 16 {}\n", as, 64500 + as);
  const std::array files{scratch / "pfx2as"};
  write_file(files[0], bytes_of_text(lines));
  relays[0]->set_map(std::make_shared<directory::AsMap>(directory::AsMap::read(files)));
  run(10s);
  set_route(0, 990, std::nullopt);
  run(25s);
  EXPECT_THAT(summary_of(*relays[0], now)["incident_ases"], SizeIs(kAsesShown));
}

TEST_F(Incidence, TheWatchlistAllowsEveryOriginOfAPrefix) {
  const Scratch scratch;
  const std::array files{scratch.write("pfx2as", "10.1.0.0 16 1_2,3\n10.1.0.0 16 4\n")};
  relays[0]->set_map(std::make_shared<directory::AsMap>(directory::AsMap::read(files)));
  run(10s);
  const std::string list = watchlist_of(record(0, Overview::Part::prefixes), 1);
  EXPECT_THAT(list, testing::HasSubstr("asn:\n    - 1\n    - 2\n    - 3\n    - 4\n  ignore"));
  EXPECT_EQ(list.rfind("'10.1.0.0/16'"), 0);
}

}  // namespace
}  // namespace tessera::overview
