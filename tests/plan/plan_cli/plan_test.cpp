// tessera-plan as its users call it.
#include <gmock/gmock.h>

#include <random>

#include "base/files.h"
#include "config/roster_file.h"
#include "plan_cli/output.h"
#include "plan_cli/shell.h"

namespace tessera::plan {
namespace {

using testing::HasSubstr;

class Plan : public testing::Test {
 protected:
  Plan() {
    // Three peered stubs and AS66 below AS1; two clients and AS66 below AS2.
    folder_.write("graph",
                  "1|2|0\n1|10|-1\n1|11|-1\n1|12|-1\n1|66|-1\n2|66|-1\n2|20|-1\n2|21|-1\n"
                  "10|11|0\n10|12|0\n11|12|0\n12|20|0\n");
    folder_.write("clients.csv", "asn,nodes\n20,3\n21,1\n999,2\n");
  }

  Json json(const std::string& arguments) const {
    const Finished finished = run_plan(folder_, arguments + " --json");
    EXPECT_EQ(finished.exit_code, 0) << finished.err;
    return Json::parse(finished.out);
  }
  void expect_refusal(const std::string& arguments, const std::string& cause) const {
    const Finished finished = run_plan(folder_, arguments);
    EXPECT_EQ(finished.exit_code, 2) << arguments;
    EXPECT_THAT(finished.err, HasSubstr(cause));
  }

  const std::string score_ = "score --topology graph --relays 10,AS12 --clients clients.csv";
  Scratch folder_;
};

TEST_F(Plan, HijackCountsAses) {
  const std::string attack = "hijack --topology graph --victim AS10 --attacker 66";
  EXPECT_EQ(json(attack), (Json{{"victim", 3}, {"attacker", 4}, {"tie", 1}, {"none", 0}}));
  EXPECT_EQ(json(attack + " --kind more-specific --pinned 11")["victim"], 2);
  EXPECT_EQ(json(attack + " --rov 1,2")["attacker"], 1);
  const Json traced = json(attack + " --from 21 --clients clients.csv");
  EXPECT_EQ(traced["out"]["path"], (Json{21, 2, 66}));
  EXPECT_EQ(traced["back"]["path"], (Json{10, 1, 66}));
  EXPECT_EQ(traced["clients_percent"]["attacker"], 100);
}

TEST_F(Plan, PlaceFindsTheMeshAndScoresItAsScoreDoes) {
  const Json placed =
      json("place --topology graph --clients clients.csv --relays 2 --exclude 11,20");
  EXPECT_EQ(placed["relays"], (Json{10, 12}));
  EXPECT_EQ(placed, json(score_));
  EXPECT_EQ(placed["direct_percent"], 75);
  EXPECT_EQ(placed["unknown_ases"], Json::parse(R"([{"asn": 999, "weight": 2.0}])"));
  EXPECT_THAT(run_plan(folder_, score_).out, HasSubstr("AS999 (2)"));
}

TEST_F(Plan, PlaceTakesHostsWithCustomersOnlyIfTheyPin) {
  const std::string place = "place --topology graph --clients clients.csv --relays 2 --only 1,2,21";
  expect_refusal(place, "AS1 has customers");
  expect_refusal(place + " --require 2", "--pinned");
  const Json placed = json(place + " --require 2 --pinned");
  EXPECT_EQ(placed["relays"], (Json{1, 2}));
  EXPECT_EQ(placed["hosts_with_customers"], (Json{1, 2}));
  const std::string row = "place --topology graph --clients clients.csv --relays 3 --only 11,12,20";
  expect_refusal(row, "2-connected");
  expect_refusal(row + " --pinned -k 2", "2-connected");
  EXPECT_EQ(json(row + " --pinned")["connectivity"], 1);
}

class PlanWithRoster : public Plan {
 protected:
  PlanWithRoster() {
    folder_.write("sites.csv",
                  "role,asn,prefix,router,peers_with\n"
                  "relay,64496,192.0.2.0/24 198.18.1.0/24,10.0.0.1,64497\n"
                  "relay,64496,2001:db8::/48,2001:db8:f::1,\n"
                  "relay,64497,198.51.100.0/24,10.0.0.2,\n"
                  "relay,64498,198.19.0.0/24,10.0.0.3,\n"
                  "pool,64500,203.0.112.0/23,10.0.0.4,\n");
  }
  // Each relay's address for clients, and that for the mesh.
  void write_roster(const std::vector<std::pair<std::string, std::string>>& relays) {
    wire::Roster roster{.chain = ledger::ChainParams::regtest()};
    for (const auto& [address, mesh] : relays) {
      roster.relays.push_back({static_cast<wire::RelayId>(roster.relays.size()),
                               {wire::SecretKey(wire::SecretKey::random_seed()).public_key()},
                               {wire::parse_endpoint(address + ":8400").value()},
                               {wire::parse_endpoint(mesh + ":8401").value()}});
    }
    folder_.write("roster.toml", config::to_text(roster));
  }

  const std::string routers_ = "routers --sites sites.csv --out pinned --roster roster.toml";
};

TEST_F(PlanWithRoster, RoutersWritesARoaOfEachPrefixAndNamesWhatIsNotPinned) {
  write_roster({{"[2001:db8::1]", "198.18.1.1"},
                {"198.51.100.1", "198.51.100.1"},
                {"198.19.0.1", "198.19.0.1"}});
  EXPECT_THAT(
      json(routers_)["notes"].get<std::vector<std::string>>(),
      testing::ElementsAre(HasSubstr("192.0.2.0/24 of AS64496 has no address"),
                           HasSubstr("203.0.112.0/23 gets no ROA"), HasSubstr("relays 0 and 2")));
  const Json roas = Json::parse(read_text(folder_ / "pinned/roas.json"))["roas"];
  EXPECT_EQ(roas.size(), 5);
  EXPECT_THAT(roas, testing::Contains(
                        Json{{"asn", 64496}, {"prefix", "2001:db8::/48"}, {"maxLength", 48}}));
}

TEST_F(PlanWithRoster, RoutersWritesNothingForASheetThatLacksAnAddress) {
  write_roster({{"198.18.2.1", "192.0.2.1"}, {"198.51.100.1", "203.0.113.1"}});
  expect_refusal(routers_, "relay 0's address 198.18.2.1:8400");
  expect_refusal(routers_, "relay 1's mesh address 203.0.113.1:8401");
  EXPECT_FALSE(exists(folder_ / "pinned"));
}

TEST_F(Plan, ReadsClientsAsSpreadsheetsSaveThem) {
  const Json expected = json(score_);
  for (const char* text :
       {"\uFEFFasn,nodes\r\n20,3\r\n21,1\r\n999,2\r\n",
        "Nodes, by AS;;\n;;\nASN;Nodes;\nAS20;3;\n;;\nas 21;1,0;\n999;2;",
        "sep=;\nnodes;AS number\n3;20\n1;21\n2;999\n", "asn\tnodes\r20\t2\r21\t1\r20\t1\r999\t2\r",
        "\"name\",\"asn\",\"nodes\"\n\"a, \"\"b\"\"\",20,3\n#1,21,1\n# note\n,999,2\n",
        "20,3\n21,1\n999,2\n"}) {
    folder_.write("clients.csv", text);
    EXPECT_EQ(json(score_), expected) << text;
  }
}

TEST_F(Plan, NamesTheLineItCannotRead) {
  for (const char* row : {"20,x", "20,-1", "20,", "20,nan", "20,1,146", "20,\"1,146\"", "20,1.146",
                          "Total,9", "#N/A,9", "20.5,1", "20,\"1\n21,1"}) {
    folder_.write("clients.csv", fmt::format("Title\r\nasn,nodes\r\n\r\n{}\r\n21,1\r\n", row));
    expect_refusal(score_, "clients.csv: line 4");
  }
  folder_.write("clients.csv", "name,asn,nodes\nA,20,1\nB,21,1\nTotal,41,2\n");
  expect_refusal(score_, "line 4: this looks like the sum");
  folder_.write("clients.csv", "network,size\n20,1\n");
  expect_refusal(score_, "\"asn\" column");
  folder_.write("clients.csv", "asn,nodes\n999,1\n20,0\n");
  expect_refusal(score_, "no row has both");
}

TEST_F(Plan, CountsNoGrandTotalAndOverlooksNoUnheadedWeights) {
  folder_.write("clients.csv", "who,asn,nodes\nA,20,1\nB,21,1\nGrand Total:,41,2\n");
  expect_refusal(score_, "line 4: this looks like the sum");
  folder_.write("clients.csv", "asn,\n20,9\n21,1\n");
  expect_refusal(score_, "column 2 holds numbers");
  folder_.write("clients.csv", ",asn\n0,20\n1,21\n");
  EXPECT_EQ(json(score_)["direct_percent"], 50);
}

TEST_F(Plan, JudgesANumberByItsWholeColumn) {
  const auto write = [&](const char* first, const char* second) {
    folder_.write("clients.csv", fmt::format("asn\thashrate\n20\t{}\n21\t{}\n", first, second));
  };
  for (const char* other : {"320,5", "320"}) {
    write("1.146", other);
    expect_refusal(score_, "two ways");
  }
  write("0.3", "12%");
  expect_refusal(score_, "a percent sign");
  for (const auto& [first, second] :
       {std::pair("1.125", "0.375"), std::pair("3.375", "1.125"), std::pair("1,125%", "0,375%")}) {
    write(first, second);
    EXPECT_EQ(json(score_)["direct_percent"], 75) << first;
  }
}

TEST_F(Plan, CountsNoTotalInAnyLanguage) {
  for (const char* text : {"name,asn,nodes\nA,20,3\nB,21,1\nSumme,41,4\n", "asn\n20\n21\n41\n"}) {
    folder_.write("clients.csv", text);
    expect_refusal(score_, "line 4: this looks like the sum");
  }
  folder_.write("clients.csv", "asn,nodes\n20,3\n21,1\n41,1\n");
  EXPECT_EQ(json(score_)["direct_percent"], 75);
}

TEST_F(Plan, WeighsByTheChosenColumn) {
  folder_.write("clients.csv", "asn,nodes,Hash power (%)\n20,1,90%\n21,1,10%\n");
  EXPECT_EQ(json(score_)["direct_percent"], 50);
  EXPECT_EQ(json(score_ + " --weight hash_power")["direct_percent"], 90);
  expect_refusal(score_ + " --weight size", "no column \"size\"");
}

TEST_F(Plan, GuessesNoWeights) {
  folder_.write("clients.csv", "asn,rank\n20,9\n21,1\n");
  expect_refusal(score_, "name it with --weight");
  folder_.write("clients.csv", "asn,own24\n20,1\n21,0\n");
  expect_refusal(score_, "is it meant");
  folder_.write("clients.csv", "asn,country,note\n20,DE,\n21,FR,new\n");
  EXPECT_EQ(json(score_)["direct_percent"], 50);
  folder_.write("clients.csv", "asn,weight\n20,9\n21,1\n");
  EXPECT_EQ(json(score_)["direct_percent"], 90);
}

TEST_F(Plan, RefusesAMisspeltColumnAndNamesOtherUnusedOnes) {
  for (const char* column : {"own_ass", "own24", "hash_precent"}) {
    folder_.write("clients.csv", fmt::format("asn,nodes,{}\n20,1,1\n", column));
    expect_refusal(score_, fmt::format("line 1: there is a column \"{}\"; is it meant", column));
  }
  for (const char* column : {"peer_with", "peers"}) {
    folder_.write("sites.csv",
                  fmt::format("role,asn,prefix,router,{}\nrelay,10,192.0.2.0/24,10.0.0.1", column));
    expect_refusal("routers --sites sites.csv --out pinned", "meant to be \"peers_with\"");
  }
  folder_.write("clients.csv", "asn,hash_percent,notes\n20,1,x\n");
  const Finished finished = run_plan(folder_, score_);
  EXPECT_EQ(finished.exit_code, 0);
  EXPECT_THAT(finished.err, HasSubstr("not used: notes"));
}

TEST_F(Plan, RefusesSheetsPastTheLimits) {
  folder_.write("clients.csv", "asn,nodes\n" + std::string(2'000'001, ','));
  expect_refusal(score_, "clients.csv: it has over 2000000 cells");
  std::string wide = "asn" + std::string(2000, ',') + "\n";
  for (int row = 0; row < 2000; ++row) wide += "20\n";
  folder_.write("clients.csv", wide);
  expect_refusal(score_, "clients.csv: it has over 2000000 cells");
  std::filesystem::resize_file(folder_ / "clients.csv", 65 << 20);
  expect_refusal(score_, "clients.csv is too large");
  folder_.write("clients.csv", std::string(64 << 10, '\n') + "asn,nodes\n20,1\n");
  expect_refusal(score_, "clients.csv: no line names");
}

TEST_F(Plan, PlaceSaysWhyEachNamedHostFails) {
  const std::string place = "place --topology graph --clients clients.csv --relays 3 --only ";
  expect_refusal(place + "10,12,20,2", "AS2 has customers");
  expect_refusal(place + "10,12,20,2",
                 "AS10 peers with 1 of the possible hosts and needs 2; it does not peer with AS20");
  const Json placed = json(place + "10,11,12,21");
  ASSERT_EQ(placed["unusable_hosts"].size(), 1);
  EXPECT_EQ(placed["unusable_hosts"][0]["asn"], 21);
}

TEST_F(Plan, ScoresReachAndNamesWhereToServeFromNodesCountedByPrefix) {
  json("topology --ases 1000 --write graph");
  std::string census = "asn,family,length,nodes\n";
  for (int i = 0; i < 200; ++i) census += fmt::format("{},4,16,1\n", 4200000800 + i);
  // Half of the nodes. The attacker cannot afford the prefixes of three servers there.
  for (int i = 0; i < 100; ++i) census += "4200000700,6,32,2\n";
  folder_.write("clients.csv", census);
  const std::string both = " --topology graph --clients clients.csv --prefixes 4 --relays ";
  const Json scored = json("place" + both + "2 --exclude 4200000700");
  const std::string inputs =
      fmt::format("{}{},{}", both, scored["relays"][0].dump(), scored["relays"][1].dump());
  ASSERT_EQ(scored["reach"].size(), 4);
  EXPECT_LT(scored["reach"][0]["reach_percent"], scored["reach"][1]["reach_percent"]);
  EXPECT_EQ(scored["reach_percent"], scored["reach"][3]["reach_percent"]);
  EXPECT_EQ(scored["cut_off_mining_percent"], scored["reach"][3]["cut_off_mining_percent"]);
  const std::string advise = "advise --serving-percent 0 --prefixes-per-relay 1" + inputs;
  const Json alone = json(advise + " --servers 0")["reach_by_aim"];
  const Json advice = json(advise);
  int added = 0;
  for (const Json& network : advice["serving_networks"])
    added += network["added_servers"].get<int>();
  EXPECT_EQ(added, 36);
  ASSERT_EQ(advice["reach_by_aim"].size(), 3);
  EXPECT_EQ(alone[1]["aim"], "nodes");
  EXPECT_GT(advice["reach_by_aim"][1]["reach_percent"], alone[1]["reach_percent"]);
  EXPECT_LT(advice["reach_by_aim"][2]["with_hidden_addresses"]["cut_off_mining_percent"],
            advice["reach_by_aim"][2]["cut_off_mining_percent"]);
  const Json best = advice["serving_networks"][0];
  EXPECT_EQ(best["asn"], 4200000700);
  EXPECT_GT(best["regained_percent"], 1);  // Any other network holds 0.25%.
  folder_.write("clients.csv", "asn,family,length,nodes\n4200000700,4,33,1\n");
  expect_refusal("score" + inputs, "line 2: column \"length\"");
}

TEST_F(Plan, AdvisesEachPool) {
  folder_.write("pools.csv",
                "name,asn,hash_percent,own_as\nA,10,50,no\nB,20,30,yes\nC\x1B[2J,21,20,\n");
  const std::string advise = "advise --topology graph --relays 10,11,12 --pools pools.csv";
  const Json advice = json(advise);
  EXPECT_EQ(advice["exposed_percent"], 50);
  EXPECT_EQ(advice["pools"][0]["advice"], "none");
  EXPECT_EQ(advice["pools"][1]["advice"], "peering");
  EXPECT_EQ(advice["pools"][1]["hosts"], (Json{12, 10}));
  EXPECT_EQ(advice["pools"][2]["advice"], "second_address");
  EXPECT_EQ(json(advise + " --no-renting")["pools"][2]["advice"], "hidden_address");
  EXPECT_EQ(advice["hidden_address_networks"][0]["asn"], 1);
  const std::string text = run_plan(folder_, advise).out;
  EXPECT_THAT(text, testing::StartsWith("Any second line protects a pool."));
  EXPECT_THAT(text, testing::Not(HasSubstr("\x1B")));
}

TEST_F(Plan, CapacityGivesTheFloors) {
  const Json floors = json("capacity");
  EXPECT_NEAR(floors["by_relays_up"][0]["time_to_all_s"], 2.3, 0.05);
  EXPECT_NEAR(floors["by_relays_up"][7]["time_to_all_s"], 18.5, 0.3);
  EXPECT_EQ(floors["fewest_relays"], 4);
  EXPECT_EQ(json("capacity --known-tx-percent 90")["fewest_relays"], 1);
  EXPECT_THAT(run_plan(folder_, "capacity --known-tx-percent 90").out,
              HasSubstr("at least 1 relay must be up"));
  EXPECT_EQ(floors["framing_bytes"], 66);
  const Json ipv6 = json("capacity --ipv6-percent 100");
  EXPECT_EQ(ipv6["framing_bytes"], 86);
  EXPECT_GT(ipv6["gbit_per_block"], floors["gbit_per_block"]);
  // 4,305 neighbours at 200 Mbit/s beside 80 Gbit/s of ports, less the replies to polls.
  const Json idle = json("capacity --known-tx-percent 100");
  const double of_a_client = 2 * (1 + 7.0 / 3) + 3.0 / 30;  // polls and notices
  EXPECT_NEAR(idle["mean_packets_per_s_per_relay"], 14350 * of_a_client / 8 + 7 * 2 / 0.15, 1e-6);
  const double polls_gbit = 8 * idle["mean_mbit_per_relay"].get<double>() / 1000;
  EXPECT_NEAR(json("capacity --serving-percent 30")["by_relays_up"][0]["time_to_all_s"],
              floors["gbit_per_block"].get<double>() / (80 - polls_gbit + 861), 1e-9);
}

TEST_F(Plan, ThePortThatCapacityCallsEnoughIsJustEnoughByAllItsOtherFigures) {
  std::mt19937_64 random(1);
  const auto one_of = [&](std::vector<double> values) { return values[random() % values.size()]; };
  for (int round = 0; round < 40; ++round) {
    const double deadline = one_of({0.5, 5, 60});
    const double interval = one_of({1, 30, 600});
    const double relays = one_of({1, 3, 8, 64});
    const std::string network = fmt::format(
        "capacity --clients {} --relays {} --block-bytes {} --deadline-s {} --interval-s {} "
        "--known-tx-percent {} --serving-percent {}",
        one_of({1, 300, 14350, 1e6}), relays, one_of({80, 1.5e6, 32e6}), deadline, interval,
        one_of({0, 98, 100}), one_of({0, 3, 100}));
    SCOPED_TRACE(network);
    const Json first = json(network);
    const double mbit = std::max(0.002, first["by_relays_up"][0]["port_mbit_needed"].get<double>());
    const double packets = first["by_relays_up"][0]["port_packets_per_s_needed"];
    EXPECT_GE(mbit, first["mean_mbit_per_relay"]);
    EXPECT_GE(packets, first["mean_packets_per_s_per_relay"]);
    EXPECT_GT(relays * mbit * interval, 1000 * first["gbit_per_block"].get<double>());
    const auto with = [&](double port_mbit, double port_packets) {
      return json(fmt::format("{} --port-mbit {} --port-packets-per-s {}", network, port_mbit,
                              port_packets));
    };
    if (std::max(mbit, packets) > 0.99e9) continue;  // Past what the options take.
    const Json enough = with(mbit * 1.001, packets * 1.001);
    EXPECT_EQ(enough["by_relays_up"][0]["meets_deadline"], true);
    EXPECT_LE(enough["by_relays_up"][0]["time_to_all_s"], deadline);
    EXPECT_LE(enough["fewest_relays"], relays);
    EXPECT_EQ(with(1e9, packets * 0.99)["by_relays_up"][0]["meets_deadline"], false);
    if (mbit == 0.002) continue;
    const Json short_of_bits = with(mbit * 0.99, 1e9);
    EXPECT_EQ(short_of_bits["by_relays_up"][0]["meets_deadline"], false);
    EXPECT_EQ(short_of_bits["largest_crowd"], 0);
    EXPECT_TRUE(short_of_bits["fewest_relays"].is_null() ||
                short_of_bits["fewest_relays"] > relays);
  }
}

// As the simulator's crowds. Blocks of 200 datagrams alone take 90% of these ports.
TEST_F(Plan, SmallDatagramsOverloadAPortThatHasRoomForTheBlocks) {
  const auto keeps_up = [&](double load) {
    return json(
        fmt::format("capacity --clients 287 --block-bytes 236000 --port-packets-per-s 2500 "
                    "--interval-s {}",
                    287.0 * 200 / 8 / 2500 / load))["by_relays_up"][0]["keeps_up"];
  };
  EXPECT_EQ(keeps_up(0.9), false);
  EXPECT_EQ(keeps_up(0.7), true);
}

// The runs are in journal/many-clients.md.
TEST_F(Plan, CapacityExpectsMeasuredRunsWithinAQuarter) {
  const std::map<std::string, double> seconds{
      {"", 3.3},
      {"--clients 143500 --known-tx-percent 97.2 --no-forecasts", 2.2},
      {"--clients 143500 --known-tx-percent 97.2", 0.58},
      {"--serving-percent 30", 1.2}};
  for (const auto& [flags, measured] : seconds) {
    EXPECT_NEAR(json("capacity " + flags)["by_relays_up"][0]["expected_s"], measured, measured / 4)
        << flags;
  }
}

TEST_F(Plan, CapacityCountsTheVolunteersDailyBudgets) {
  const std::string network =
      "capacity --clients 71000 --block-bytes 4000000 --known-tx-percent 62 --serving-percent 11";
  const Json usual = json(network);
  EXPECT_EQ(usual["budgets_suffice"], false);
  EXPECT_EQ(usual["by_relays_up"][0]["meets_deadline"], false);
  const double needed = usual["serve_gb_per_day_needed"];
  const auto with = [&](double gb) {
    return json(fmt::format("{} --serve-gb-per-day {}", network, gb));
  };
  EXPECT_EQ(with(needed)["budgets_suffice"], true);
  EXPECT_EQ(with(needed)["by_relays_up"][0]["meets_deadline"], true);
  EXPECT_EQ(with(needed - 0.2)["budgets_suffice"], false);
  EXPECT_EQ(json("capacity --known-tx-percent 86 --serving-percent 30")["budgets_suffice"], true);
  EXPECT_EQ(json("capacity")["budgets_suffice"], nullptr);
}

TEST_F(Plan, FrontsShareTheLoadOfTheirRelay) {
  const auto wide =
      json("capacity --port-mbit 4000 --port-packets-per-s 200000")["by_relays_up"][0];
  const auto four = json(
      "capacity --port-mbit 1000 --port-packets-per-s 50000 --fronts-per-relay 4")["by_relays_up"]
                                                                                  [0];
  EXPECT_EQ(four["time_to_all_s"], wide["time_to_all_s"]);
  for (const char* need : {"port_mbit_needed", "port_packets_per_s_needed"})
    EXPECT_DOUBLE_EQ(four[need], wide[need].get<double>() / 4);
}

TEST_F(Plan, TheLargestCrowdJustFillsThePorts) {
  const int crowd = json("capacity")["largest_crowd"];
  const auto met_with = [&](int more) {
    return json(
        fmt::format("capacity --clients {}", 14350 + more))["by_relays_up"][0]["meets_deadline"];
  };
  EXPECT_EQ(met_with(crowd), true);
  EXPECT_EQ(met_with(crowd + 1), false);
  EXPECT_EQ(json("capacity --relays 3")["largest_crowd"], 0);
}

TEST_F(Plan, TheSavedSyntheticGraphIsTheBuiltInOne) {
  json("topology --ases 1000 --seed 5 --write saved");
  const Json both = json("topology --ases 1000 --seed 5 --topology saved");
  EXPECT_EQ(both["given"], both["synthetic"]);
}

TEST_F(Plan, CompareShowsThreeCases) {
  const Json three = json("compare --nodes 500 --pools 20");
  EXPECT_GT(three["safe"]["cut_off_mining_percent"], 0);
  EXPECT_EQ(three["advised"]["cut_off_mining_percent"], 0);
}

TEST_F(Plan, RoutersPinsOnlyTheNamedPeeringsAndWritesNothingOnBadInput) {
  const std::string sites =
      "role,asn,prefix,router,peers_with\n"
      "relay,10,192.0.2.0/24,10.0.0.10\nrelay,11,198.51.100.0/24,10.0.0.11\n";
  const std::string routers = "routers --sites sites.csv --out pinned";
  for (const char* row : {"relay,12,10.1.0.0/16,10.0.0.12", "pool,20,10.1.0.1/16,10.0.0.20",
                          "pool,20,10.1.0.0/16,fd00::20", "pool,20,10.1.0.0/16,10.0.0.20; }",
                          "pool,20,10.1.0.0/16,10.0.0.20,13", "pool,11,10.1.0.0/16,10.0.0.20"}) {
    folder_.write("sites.csv", sites + row);
    expect_refusal(routers, "sites.csv: line 4");
    EXPECT_FALSE(std::filesystem::exists(folder_ / "pinned"));
  }
  folder_.write("sites.csv", sites + "pool,20,10.1.0.0/16,10.0.0.20,AS11");
  const Json files = json(routers)["files"];
  EXPECT_EQ(files[0]["pinned"], (Json{11}));
  EXPECT_EQ(files[1]["pinned"], (Json{10, 20}));
}

TEST_F(Plan, RoutersRefusesAddressesThatCannotCarryASession) {
  for (const char* row :
       {"2001:db8::/48,fe80::1", "2001:db8::/48,fe80::1%lo",
        "2001:db8::/48,::", "2001:db8::/48,ff02::1", "2001:db8::/48,::ffff:10.0.0.1",
        "::/48,fd00::1", "192.0.2.0/24,0.0.0.0", "192.0.2.0/24,224.0.0.5", "192.0.2.0/24,",
        ",10.0.0.1", "192.0.2.0/24,10.0.0.1/", "192.0.2.0/24,10.0.0.1/0",
        "192.0.2.0/24,10.0.0.1/32", "192.0.2.0/24,10.0.0.1/24x", "2001:db8::/48,fd00::1/24"}) {
    folder_.write("sites.csv", fmt::format("role,asn,prefix,router\nrelay,10,{}\n", row));
    expect_refusal("routers --sites sites.csv --out pinned", "sites.csv: line 2");
  }
  folder_.write("sites.csv", "role,asn,prefix,router\nrelay,0,192.0.2.0/24,10.0.0.1\n");
  expect_refusal("routers --sites sites.csv --out pinned", "other than 0");
  folder_.write("sites.csv", "role,asn,prefix,router\nrelay,10,192.0.2.1/24,10.0.0.1\n");
  expect_refusal("routers --sites sites.csv --out pinned", "as in 192.0.2.0/24");
}

TEST_F(Plan, RoutersMeetsEachNeighbourOnItsLinkInFilesThatBirdLoads) {
  // AS10 names AS11's link, and has two more. AS12 is on both of those, and the pool on the last.
  folder_.write(
      "sites.csv",
      "role,asn,prefix,router,peers_with\n"
      "relay,10,192.0.2.0/24 192.0.3.0/24,172.16.0.1,11\nrelay,10,,10.9.1.1\nrelay,10,,10.9.2.1\n"
      "relay,11,198.51.100.0/24,10.9.1.9,10\nrelay,12,203.0.113.0/24,10.9.1.2\n"
      "relay,12,,10.9.2.2\npool,4294967295,10.20.0.1/32,10.9.2.3,AS 10\n"
      "relay,10,2001:db8:10::/48,fd00::10\n");
  const Json files = json("routers --sites sites.csv --out pinned")["files"];
  for (const Json& file : files) {
    folder_.write("bird.conf",
                  fmt::format("router id 192.0.2.1;\ninclude {};\n", file["path"].dump()));
    const Finished loaded = run_in(folder_, "PATH=$PATH:/usr/sbin bird -p -c ./bird.conf");
    EXPECT_EQ(loaded.exit_code, 0) << loaded.err;
  }
  const Finished ends =
      run_in(folder_, "awk '/^  (local|neighbor) / { printf $2 \" \" }' pinned/AS10.conf");
  EXPECT_EQ(ends.out, "172.16.0.1 10.9.1.9 10.9.1.1 10.9.1.2 10.9.2.1 10.9.2.2 10.9.2.1 10.9.2.3 ");
  // Ends that share no link must not make it reject all that lies between them.
  EXPECT_EQ(run_in(folder_, "grep -o '[0-9./]*{16,32}' pinned/AS10.conf | xargs").out,
            "10.9.1.0/30{16,32} 10.9.1.9/32{16,32} 10.9.2.0/30{16,32} 172.16.0.1/32{16,32}\n");
}

TEST_F(Plan, RefusesBadArguments) {
  expect_refusal("hijack --topology graph --victim 10 --attacker 5", "--attacker: AS5 is not in");
  expect_refusal("hijack --topology graph --victim 10 --attacker 10", "the same AS");
  expect_refusal("hijack --topology missing --victim 10 --attacker 66", "missing");
  expect_refusal("place --topology graph --clients clients.csv --relays 0", "--relays");
  expect_refusal("place --topology graph --clients clients.csv --relays 4", "found no 4 ASes");
  expect_refusal("score --topology graph --clients clients.csv --relays 10,10", "twice");
  expect_refusal("capacity --port-mbit nan", "--port-mbit");
}

}  // namespace
}  // namespace tessera::plan
