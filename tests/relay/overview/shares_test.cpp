// A pool's share of the mining power, which is a range.
#include "base/durable.h"
#include "overview/network.h"
#include "support/paths.h"

namespace tessera::overview {
namespace {

class Shares : public testing::Test, public Network {
 protected:
  Shares() {
    add_nodes(100);
    run(15s);
  }
};

TEST_F(Shares, APoolThatClaimsNothingStillRaisesAnIncident) {
  Member& south = add(network(52), "south");
  for (int i = 0; i < 100; ++i) mine(i < 30 ? "south" : "", false);
  run(10s);
  south.route.reset();
  run(1min);
  for (wire::RelayId id = 0; id < kRelays; ++id) {
    const Json incident = incidents(id).at(0);
    EXPECT_EQ(incident["silent_mining_percent"], 30);
    EXPECT_EQ(incident["least_silent_mining_percent"], 0);
  }
}

TEST_F(Shares, TheChainsPastFromBeforeAnyPoolJoinedDoesNotCount) {
  for (int i = 0; i < 101; ++i) mine("", false);
  run(10s);
  Member& south = add(network(52), "south");
  run(10s);
  for (int i = 0; i < 10; ++i) mine(i < 6 ? "south" : "north");
  run(10s);
  south.route.reset();
  run(1min);
  EXPECT_EQ(incidents().at(0)["silent_mining_percent"], 60);
}

TEST_F(Shares, BothEndsOutlastARestart) {
  Member& south = add(network(52), "south");
  for (int i = 0; i < 100; ++i) mine(i < 30 ? "south" : "north", i % 3 == 0);
  run(10s);
  const Record stored = record(0, Overview::Part::all);
  start(0);
  relays[0]->merge(stored);
  run(10s);
  south.route = Said::neighbours;
  run(1min);
  const Json incident = incidents().at(0);
  for (const Json& each : {incident, incident["sites"][0]}) {
    EXPECT_EQ(each["least_mining_percent"], 10);
    EXPECT_EQ(each["mining_percent"], 30);
  }
}

TEST_F(Shares, ABlockThatOnePoolClaimsDoesNotCountForAnotherThatBroughtIt) {
  const Member& north = add(network(53), "north");
  Member& south = add(network(52), "south");
  run(10s);
  const ledger::Hash block = mine("south", false);
  mine("south");
  members.at(members.size() - 2).blocks.emplace_back(block, now - 50ms);
  run(10s);
  EXPECT_EQ(block_of(record(), block).value()["pool"], north.pool);
  south.route = Said::neighbours;
  run(30s);
  EXPECT_EQ(incidents().at(0)["mining_percent"], 50);
}

TEST_F(Shares, TheUpperEndHasEveryBlockThatThePoolMayHaveMined) {
  Member& south = add(network(52), "south");
  Member& west = add(network(54), "<b>west</b>");
  // South gives its 40 only to its node: north's node brings 10 first, and neighbours 20.
  for (int i = 0; i < 40; ++i) mine(i < 10 ? "south" : i < 20 ? "north" : "", false);
  for (int i = 0; i < 60; ++i) mine(i < 5 ? west.pool : "north");
  run(10s);
  south.route.reset();
  west.route.reset();
  run(1min);
  Json incident = incidents().at(0);
  for (const std::string figure :
       {"mining_percent", "silent_mining_percent", "worst_mining_percent"}) {
    EXPECT_EQ(incident["least_" + figure], 5);
    EXPECT_EQ(incident[figure], 15);
    EXPECT_EQ(incident["most_" + figure], 45);
  }
  EXPECT_EQ(incident["sites"][0]["most_mining_percent"], 40);
}

TEST(Record, OfRelease050OpensWhole) {
  const auto folder =
      std::filesystem::path(TESSERA_SOURCE_DIR) / "tests/relay/overview/release-0.5.0";
  const Record old = parse_record(read_file(folder / "record")).value();
  EXPECT_EQ(old.clients.size(), 14);
  EXPECT_EQ(old.sites.size(), 2);
  for (const Record& record : {old, parse_record(to_bytes(old)).value()}) {
    const Json found = Json{{"incidents", incidents_of(record)}, {"report", report_of(record, 1h)}};
    const Json fields = found.flatten();
    const Json expected = Json::parse(read_file(folder / "findings.json")).flatten();
    for (const auto& [name, value] : expected.items()) EXPECT_EQ(fields.at(name), value) << name;
    EXPECT_EQ(found["incidents"][0]["least_mining_percent"], 25);
  }
}

}  // namespace
}  // namespace tessera::overview
