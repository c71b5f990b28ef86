// Whose prefixes an incident names.
#include "overview/network.h"
#include "overview/views/document.h"

namespace tessera::overview {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t kEveryRelay = (1 << Network::kRelays) - 1;

class Blaming : public testing::Test, public Network {
 protected:
  Blaming() {
    give_addresses();
    add_nodes(1000);
    run(15s);
  }
  // Those members' calls arrive at the relays in `reached`.
  void run_with_calls(size_t first, size_t count, uint64_t reached, Duration time = 28s) {
    for (; time > 0s; time -= wire::kReportPeriod) {
      for (size_t i = first; i < first + count; ++i) {
        for (wire::RelayId id = 0; id < kRelays; ++id) {
          if ((reached >> id & 1) != 0) relays[0]->on_call({members[i].tag, kEveryRelay}, id, now);
        }
      }
      run(wire::kReportPeriod);
    }
  }
  Json incident() const { return incidents().at(0); }
  std::vector<std::string> named(const Json& lost) const {
    std::vector<std::string> prefixes;
    const Json its = incident();
    for (const Json& each : its["relay_prefixes"]) {
      if (each["lost"] == lost) prefixes.push_back(each["prefix"]);
    }
    return prefixes;
  }

  const std::vector<std::string> all{"198.18.0.0/24", "198.18.1.0/24", "198.18.2.0/24",
                                     "198.18.3.0/24"};
};

TEST_F(Blaming, SilenceHasNoKnownCauseAndLeavesTheRelaysPrefixesInDoubt) {
  set_route(0, 100, std::nullopt);
  run(28s);
  EXPECT_EQ(incident()["cause"], "unknown");
  EXPECT_EQ(incident()["clients_of_unknown_cause"], 100);
  EXPECT_EQ(named(nullptr), all);
  EXPECT_THAT(for_terminal(describe_incidents(incidents())), HasSubstr("198.18.3.0/24"));
}

TEST_F(Blaming, AMoveThatEndsTheHijackLeavesItsPrefixesOnRecord) {
  set_route(0, 100, std::nullopt);
  run(28s);
  give_addresses(19);
  set_route(100, 10, std::nullopt);
  run(28s);
  set_route(0, 110, Said::relay);
  run(28s);
  ASSERT_NE(incident()["until_ms"], nullptr);
  EXPECT_EQ(named(nullptr), all);
}

TEST_F(Blaming, AnIncidentThatBeginsJustBeforeAStopIsToldOnceAfterIt) {
  set_route(0, 100, std::nullopt);
  run(28s);
  for (const size_t due : {1, 0}) {
    const Record stored = record(0, Overview::Part::all);
    start(0);
    relays[0]->merge(stored);
    run(5s);
    EXPECT_EQ(relays[0]->take_changes().size(), due);
  }
}

TEST_F(Blaming, OneWayPathsShowThatTheRelaysPrefixesAreLost) {
  set_route(0, 100, Said::one_way);
  run(28s);
  EXPECT_EQ(incident()["cause"], "relay_prefixes");
  EXPECT_EQ(named(true), all);
}

TEST_F(Blaming, CallsThatArriveShowThatTheClientsPrefixesAreLostAlsoAfterTheEnd) {
  set_route(0, 100, std::nullopt);
  run_with_calls(0, 100, kEveryRelay);
  EXPECT_EQ(incident()["cause"], "client_prefixes");
  set_route(0, 100, Said::relay);
  run(30s);
  ASSERT_FALSE(incident()["until_ms"].is_null());
  EXPECT_EQ(incident()["cause"], "client_prefixes");
  EXPECT_EQ(incident()["networks"][0]["cause"], "client_prefixes");
  EXPECT_THAT(incident()["relay_prefixes"], IsEmpty());
}

TEST_F(Blaming, ARelayThatNoCallReachesIsNamedTooUnlessItIsDown) {
  relays[3].reset();
  run(15s);
  set_route(0, 100, Said::neighbours);
  run_with_calls(0, 100, 0b0011);
  EXPECT_EQ(incident()["cause"], "both");
  EXPECT_THAT(named(true), ElementsAre("198.18.2.0/24"));
  EXPECT_THAT(named(nullptr), IsEmpty());
}

TEST_F(Blaming, OneLiarNeitherClearsTheRelaysNorAccusesThem) {
  Member& liar = add(network(0, 200));
  run(15s);
  set_route(0, 12, std::nullopt);
  liar.route = Said::neighbours;
  run_with_calls(1000, 1, kEveryRelay);
  ASSERT_EQ(incident()["nodes"], 13);
  EXPECT_EQ(incident()["cause"], "unknown");
  EXPECT_EQ(named(nullptr), all);

  liar.route = members[0].route = Said::one_way;
  run_with_calls(1, 11, kEveryRelay);
  EXPECT_EQ(incident()["cause"], "client_prefixes");
  EXPECT_THAT(incident()["relay_prefixes"], IsEmpty());
}

TEST_F(Blaming, AReportSaysHowManySilentClientsItLeavesOutAlsoAfterARestart) {
  members[0].route.reset();
  members[500].route = Said::leaving;
  report(members[500]);
  members[500].route.reset();
  run(1s);
  mine("north");
  run(60s);
  ASSERT_THAT(incidents(), IsEmpty());
  const Record kept = record(0, Overview::Part::all);
  start(0);
  relays[0]->merge(kept);
  const Json told = report_of(record(), 1h);
  EXPECT_EQ(told["clients_left_out"], 1);
  EXPECT_THAT(for_terminal(describe_report(told)), HasSubstr("P2 leaves out 1 client "));

  members[0].route = Said::relay;
  run(10s);
  EXPECT_EQ(report_of(record(), 1h)["clients_left_out"], 0);
}

}  // namespace
}  // namespace tessera::overview
