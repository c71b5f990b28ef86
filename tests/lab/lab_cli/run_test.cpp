// Small runs of the real programs. They need root or user namespaces.

#include <fstream>

#include "e2e/process.h"
#include "lab_cli/process.h"
#include "lab_cli/results.h"

namespace tessera::e2e {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kSmall =
    "relays = 2\nnodes = 3\npools = 1\nblock = [{at_s = 0, bytes = 20000}]\n";

class Lab : public lab::ResultsTest {
 protected:
  Command command(std::string_view scenario) const {
    return {"tessera-lab", "run", folder_.write("test.toml", scenario), "--out", folder_ / "out"};
  }
  bool names_folder(pid_t process) const {
    std::string line;
    std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", process)), line);
    return line.find(folder_ / "") != std::string::npos;
  }
  size_t processes_left() const {
    return std::ranges::count_if(lab::list_processes(), [&](const lab::ProcessInfo& process) {
      return names_folder(process.pid);
    });
  }
};

TEST_F(Lab, DeliversOverTheScenariosLinksAndReportsIt) {
  ASSERT_THAT(run(command(R"(relays = 2
      nodes = 20
      pools = 1
      network = {mesh_rtt_ms = 300}
      client_class = [{name = "<b>far</b>", share = 1, relays = [1], rtt_ms = 100, loss_percent = 1}]
      pool_class = [{count = 1, relays = [0]}]
      block = [{at_s = 0, bytes = 50000}])")),
              Exits(0, "Every promise held"));
  EXPECT_EQ(summary()["clients"], 21);
  EXPECT_EQ(summary()["process_clients"], 16);
  EXPECT_GE(summary()["mesh_ms"], 150);
  EXPECT_GE(summary()["time_to_all_ms"], 200);
  EXPECT_GE(summary()["bytes_per_client"], 45000);
  EXPECT_GT(summary()["fast_path_resident_bytes"], 0);
  EXPECT_GE(summary()["sends_per_client"], 1);
  EXPECT_GE(summary()["swarm"]["sends_by_type"]["poll"], 21);
  EXPECT_GE(summary()["sends_per_client_by_type"]["poll"], 1);
  EXPECT_EQ(summary()["floor_ms"], 200);
  const Json slowest = summary()["time_went"]["blocks"][0]["slowest"][0];
  EXPECT_GE(slowest["mesh_ms"].get<double>() + slowest["validation_ms"].get<double>(), 150);
  EXPECT_GE(slowest["notice_ms"], 50);
  EXPECT_THAT(slowest["events"].dump(), testing::AllOf(HasSubstr("data ("), HasSubstr("relay 1")));
  EXPECT_EQ(records({{"event", "have"}}).size(), 21U);
  EXPECT_EQ(records({{"event", "saved"}}).at(0)["relays"], Json({0, 1}));
  EXPECT_THAT(read_text(folder_ / "out/report.html"),
              testing::AllOf(HasSubstr("far"), Not(HasSubstr("<b>far"))));
  EXPECT_THAT(files(),
              testing::ElementsAre("history.jsonl", "logs", "report.html", "summary.json"));
}

TEST_F(Lab, APortThatIsTooSmallBreaksAPromise) {
  // 4 clients need 32 Mbit, and the port carries 10 in the 5 s.
  EXPECT_THAT(run(command("relays = 1\nnodes = 4\npools = 1\nrelay_uplink_mbit = 2\nblock = [{at_s "
                          "= 0, bytes = 1000000}]")),
              Exits(1, "was late at a client"));
  EXPECT_EQ(summary()["promises_held"], false);
}

// Four nodes need 1,020 datagrams, which the relay believes that it can send in 10 ms.
TEST_F(Lab, APortCarriesWhatItCanWhateverTheRelayBelieves) {
  for (const char* limit : {"relay_port_mbit = 8", "relay_port_packets_per_s = 700"}) {
    run(
        command(fmt::format("relays = 1\nnodes = 4\npools = 1\nrelay_uplink_mbit = 1000\n{}\n"
                            "block = [{{at_s = 0, bytes = 300000}}]",
                            limit)));
    EXPECT_GE(summary()["announce_to_all_ms"], 1000) << limit;
    EXPECT_THAT(records({{"event", "have"}}), Not(testing::IsEmpty())) << limit;
  }
}

// The pool's upload is 1,270 datagrams, in about 25 trains.
TEST_F(Lab, ALimitOnPacketsCountsEachDatagramOnItsWayIn) {
  run(command(
      "relays = 1\nnodes = 1\npools = 1\nrelay_port_packets_per_s = 800\nblock = [{at_s = 0}]"));
  EXPECT_GE(first_s({{"event", "given"}}), 1.2);
}

TEST_F(Lab, ClientsOfOneSiteKeepTheirPromisesWhileItsFrontsFail) {
  ASSERT_THAT(run(command(R"(relays = 2
      fronts_per_relay = 4
      nodes = 60
      pools = 1
      client_class = [{name = "one-site", share = 1, relays = [0], rtt_ms = 20}]
      blocks = {count = 3, bytes = 100000, interval_s = 4}
      event = [{at_s = 3.9, do = "kill", relays = [0], fronts = [0]},
               {at_s = 3.9, do = "pause", relays = [0], fronts = [1]},
               {at_s = 7.9, do = "cut-feed", relays = [0], fronts = [2]}])")),
              Exits(0, "reach 100%"));
  EXPECT_EQ(summary()["no_relay_path_clients"], 0);
}

TEST_F(Lab, ASiteWhoseFrontsHaveAllFailedIsOutOfReach) {
  ASSERT_THAT(run(command(R"(relays = 2
      fronts_per_relay = 3
      nodes = 20
      pools = 1
      client_class = [{name = "one-site", share = 1, relays = [0], rtt_ms = 20}]
      block = [{at_s = 2, bytes = 100000}]
      event = [{at_s = 0, do = "cut-feed", relays = [0], fronts = [0, 1]},
               {at_s = 0, do = "kill", relays = [0], fronts = [2]}])")),
              Exits(0, "reach"));
  EXPECT_EQ(summary()["no_relay_path_clients"], 20);
  EXPECT_LT(summary()["reach_percent"], 5);
}

TEST_F(Lab, ClientsThatLoseTheirRelayCarryOnThroughNeighbours) {
  ASSERT_THAT(run(command(R"(relays = 3
      nodes = 24
      network = {prefixes_per_relay = 2, silent_servers = 3}
      client_class = [{name = "near", share = 0.5, serving_percent = 100, rtt_ms = 20, uplink_mbit = 50},
                      {name = "far", share = 0.5, relays = [2], rtt_ms = 400}]
      pool_class = [{count = 1, relays = [2], rtt_ms = 20}]
      block = [{at_s = 2, bytes = 100000}]
      event = [{at_s = 0, do = "kill", relays = [2]}, {at_s = 0, do = "rogue", share = 0.2, kind = "corrupt"}])")),
              Exits(0, "reach 100%"));
  EXPECT_EQ(summary()["no_relay_path_clients"], 13);
  EXPECT_EQ(summary()["cut_off_clients"], 0);
  EXPECT_EQ(summary()["blocks_via_neighbours"], 1);
  EXPECT_EQ(summary()["blocks"][0]["reached_by_hops"], Json({10, 13}));
  EXPECT_GE(summary()["neighbour_bytes_per_client"], 12 * 100'000 / 25);
  // The two classes are a round trip of 210 ms apart.
  EXPECT_GE(summary()["blocks"][0]["have_ms_by_class"]["far"]["min"], 105);
  EXPECT_EQ(records({{"event", "rogue"}}).size(), 2U);
  EXPECT_EQ(summary()["process_clients"], 16);
}

TEST_F(Lab, APartThatCrashesFailsTheRun) {
  Process lab(command(kSmall));
  ASSERT_TRUE(eventually([&] { return lab.out().find("reached") != std::string::npos; }));
  for (const lab::ProcessInfo& process : lab::list_processes()) {
    if (process.name == "tessera-fast" && names_folder(process.group)) kill(process.pid, SIGKILL);
  }
  EXPECT_THAT(lab.wait(), Exits(1, "A relay crashed"));
  EXPECT_EQ(records({{"event", "crash"}}).size(), 2U);
}

TEST_F(Lab, FaultsReallyHappenAndPromisesHold) {
  ASSERT_THAT(run(command(R"(relays = 4
      nodes = 4
      pools = 1
      client_class = [{name = "cut", share = 0.25}, {name = "rest", share = 0.75}]
      block = [{at_s = 0, bytes = 9000}, {at_s = 2, bytes = 9000}]
      event = [
        {at_s = 1, for_s = 2, do = "kill", relays = [0], disk = "empty"},
        {at_s = 1, for_s = 2, do = "pause", relays = [1], part = "slow"},
        {at_s = 1, for_s = 3, do = "partition", sides = [[2], [0, 1, 3]]},
        {at_s = 1, do = "clock", relays = [3], skew_s = 1000},
        {at_s = 1, for_s = 5.5, do = "cut", class = "cut", mode = "replay"},
        {at_s = 1, do = "rebind", share = 1},
        {at_s = 0, for_s = 3, do = "poison", kind = "mixed", per_s = 5},
        {at_s = 5, do = "fork", depth = 4}])")),
              Exits(0, "Every promise held"));
  const Json first = records({{"event", "submit"}}).at(0)["block"];
  const Json second = records({{"event", "submit"}}).at(1)["block"];
  EXPECT_EQ(records({{"event", "given"}, {"relay", 0}, {"block", first}}).size(), 2U);
  EXPECT_GE(first_s({{"event", "held"}, {"relay", 1}, {"block", second}}), 3);
  EXPECT_GE(first_s({{"event", "have"}, {"client", 0}, {"block", second}}), 6.5);
  EXPECT_THAT(records({{"event", "status"}, {"client", 0}, {"state", "stale"}}),
              Not(testing::IsEmpty()));
  const auto last_time_ms = [&](int relay) {
    return records({{"event", "announce"}, {"relay", relay}}).back()["time_ms"].get<double>();
  };
  EXPECT_NEAR(last_time_ms(3) - last_time_ms(2), 1'000'000, 20'000);
  EXPECT_EQ(summary()["blocks"].size(), 6U);
  EXPECT_GT(summary()["poison_blocks"], 0);
}

TEST_F(Lab, APartitionAndAKilledPartKeepABlockAway) {
  ASSERT_THAT(run(command(R"(relays = 3
      nodes = 1
      pools = 1
      client_class = [{relays = [2]}]
      pool_class = [{count = 1, relays = [0]}]
      block = [{at_s = 0.5, bytes = 9000}]
      event = [{at_s = 0, for_s = 2, do = "partition", sides = [[0, 2], [1]], one_way = true},
               {at_s = 0, for_s = 3, do = "kill", relays = [2], part = "slow"}])")),
              Succeeds());
  EXPECT_GE(first_s({{"event", "held"}, {"relay", 1}}), 2);
  EXPECT_GE(first_s({{"event", "have"}, {"client", 0}}), 3);
  EXPECT_EQ(summary()["cut_off_clients"], 1);
}

TEST_F(Lab, LeavesNothingBehindWhenInterruptedOrKilled) {
  for (const int signal : {SIGINT, SIGKILL}) {
    Process lab(command(kSmall));
    ASSERT_TRUE(eventually([&] { return lab.out().find("reached") != std::string::npos; }));
    EXPECT_GE(processes_left(), 6U);
    lab.signal_group(signal);
    EXPECT_EQ(lab.wait().code, 128 + signal);
    if (signal == SIGKILL) eventually([&] { return processes_left() == 0; });
    EXPECT_EQ(processes_left(), 0U);
    EXPECT_THAT(files(), testing::ElementsAre("logs"));
  }
}

TEST_F(Lab, RefusesBadInput) {
  EXPECT_THAT(run(command("relays = 2\nnodez = 3\n")), Exits(2, "test.toml:2"));
  EXPECT_THAT(run({"tessera-lab", "run", folder_ / "absent.toml", "--out", folder_ / "out"}),
              Exits(2, "absent.toml"));
  EXPECT_THAT(run({"tessera-lab", "init", "--dir", folder_ / "d", "--relays", "0"}),
              Exits(2, "--relays"));
}

TEST_F(Lab, UpServesUntilInterruptedAndKeepsItsFolder) {
  const Command up{"tessera-lab", "up", "--dir", folder_ / "d", "--relays", "2"};
  std::string roster;
  for (const int signal : {SIGINT, SIGKILL}) {
    Process relays(up);
    ASSERT_TRUE(eventually([&] { return relays.out().find("Ctrl-C") != std::string::npos; }));
    if (signal == SIGINT) roster = read_text(folder_ / "d/roster.toml");
    Process follower({"tessera-client", "follow", "--roster", folder_ / "d/roster.toml"});
    EXPECT_TRUE(eventually([&] { return follower.out().find("fresh") != std::string::npos; }));
    follower.stop();
    EXPECT_EQ(relays.stop(signal).code, signal == SIGINT ? 0 : 128 + signal);
    EXPECT_TRUE(eventually([&] { return processes_left() == 0; }));
  }
  EXPECT_EQ(read_text(folder_ / "d/roster.toml"), roster);
  EXPECT_THAT(run({"tessera-lab", "init", "--dir", folder_ / "d", "--relays", "2"}),
              Exits(2, "exists"));
}

TEST_F(Lab, AHistoryCanBeJudgedAgain) {
  ASSERT_THAT(run(command(kSmall)), Succeeds());
  std::filesystem::rename(folder_ / "out", folder_ / "first");
  Command check{
      "tessera-lab", "check",        folder_ / "test.toml", folder_ / "first/history.jsonl",
      "--out",       folder_ / "out"};
  // No summary may speak for results that could not be written.
  std::filesystem::create_directories(folder_ / "out/report.html");
  EXPECT_THAT(run(check), Exits(2, "report.html"));
  EXPECT_FALSE(files().contains("summary.json"));
  std::filesystem::remove(folder_ / "out/report.html");

  EXPECT_THAT(run(check), Exits(0, "Every promise held"));
  EXPECT_EQ(records({{"event", "have"}}).size(), 4U);

  // Had the nodes been cut off, they would have had to say so.
  check.insert(check.end(),
               {"--faults", folder_.write("faults.toml",
                                          R"(event = [{at_s = 1, do = "cut", class = "nodes"}])")});
  EXPECT_THAT(run(check), Exits(1, "did not say stale"));
}

}  // namespace
}  // namespace tessera::e2e
