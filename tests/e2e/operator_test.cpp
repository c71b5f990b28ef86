// The operator's commands and pages.
#include <regex>

#include "config/roster_file.h"
#include "e2e/network.h"
#include "monitor/http.h"
#include "settings/relay_config.h"
#include "support/paths.h"

namespace tessera::e2e {
namespace {

using testing::HasSubstr;

class Operator : public Network {
 protected:
  monitor::Response get(const std::string& target) const {
    return monitor::ask(*settings::load_relay_config(files_.relay_file(0)).monitor,
                        {.target = target});
  }
};

TEST_F(Operator, BuildsARosterAndChecksItsSettings) {
  std::filesystem::create_directories(files_.relay_dir(0));
  const std::string key_file = files_.relay_dir(0) / "relay.key";
  const std::string key = first_line(run({"tessera-relay", "keygen", key_file}).out);
  EXPECT_THAT(run({"tessera-relay", "keygen", key_file}), Exits(2, "never overwritten"));
  EXPECT_THAT(run({"tessera-relay", "pubkey", key_file}), Exits(0, key));
  const std::string to_full_disk =
      TESSERA_BIN_DIR "/tessera-relay pubkey " + key_file + " >/dev/full";
  EXPECT_EQ(std::system(to_full_disk.c_str()), W_EXITCODE(2, 0));

  EXPECT_THAT(edit_roster("new", {"--chain", "regtest"}), Succeeds());
  EXPECT_THAT(edit_roster("new", {}), Exits(2, "exists already"));
  const Command relay{"--relay",        "0",        "--key", key, "--mesh-address",
                      "192.0.2.1:8401", "--address"};
  EXPECT_THAT(edit_roster("add-relay", relay + Command{"192.0.2.1"}), Exits(2, "address and port"));
  EXPECT_THAT(edit_roster("add-relay",
                          relay + Command{"192.0.2.1:8400", "--address", "[2001:db8::1]:8400"}),
              Succeeds());
  EXPECT_EQ(config::load_roster(files_.roster_file())->relays.at(0).addresses.size(), 2);
  EXPECT_THAT(edit_roster("add-pool", {"--pool", "a", "--key", key}), Exits(2, "repeats the key"));
  EXPECT_THAT(edit_roster("remove", {}), Exits(2, "--relay"));
  EXPECT_THAT(edit_roster("remove", {"--relay", "010"}), Exits(2, "no relay 10"));

  scratch_.write("net/relay-0/relay.toml",
                 "\xEF\xBB\xBFid = 0\r\nroster = '../roster.toml'\r\nkeys = "
                 "'relay.key'\r\nuplink_mbits = 10\r\n");
  for (const char* verb : {"check", "run"}) {
    EXPECT_THAT(operate(verb, 0), Exits(2, "relay.toml:4: unknown key \"uplink_mbits\""));
  }
  replace_in(files_.relay_file(0), "mbits", "mbit");
  EXPECT_THAT(operate("check", 0), Exits(0, "is sound"));
  EXPECT_THAT(operate("status", 0), Exits(3, "not running"));
}

TEST_F(Operator, ARelayIsHealthyWhenItRunsAndReadyWhenItHasResynced) {
  create(2);
  start(0);
  ASSERT_TRUE(eventually([&] { return !status(0).empty(); }));
  EXPECT_EQ(get("/healthz").status, 200);
  EXPECT_EQ(get("/readyz").status, 503);
  EXPECT_THAT(operate("status", 0, {"--wait", "1"}), Exits(1, "silent"));
  // No pool subscribes at a silent relay, so that time is not held against it.
  EXPECT_EQ(status(0)["pools"][0]["silent_s"].get<int>(), 0);
  start(1);
  EXPECT_THAT(operate("status", 1, {"--wait", "60"}), Exits(0, "peer 0"));
  ASSERT_TRUE(becomes_ready(0));
  EXPECT_EQ(get("/readyz").status, 200);
  // Anyone may be let in to read metrics, so that port must change nothing.
  EXPECT_EQ(get("/reload").status, 404);
  EXPECT_EQ(get("/snapshot").status, 404);
}

TEST_F(Operator, EveryMetricThatAnAlertOrTheDashboardUsesExists) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  const miner::Mined tip = extend();
  ASSERT_TRUE(advertises(0, tip.hash));
  const Follower pool(files_.roster_file(), {"--key", files_.pool_key_file(0)});
  ASSERT_TRUE(eventually([&] { return !status(0)["pools"][0]["rtt_s"].is_null(); }));
  const std::string metrics = get("/metrics").body;
  EXPECT_THAT(metrics, HasSubstr(fmt::format("\ntessera_relay_tip_height {}\n", tip.height)));

  const std::string rules =
      read_text(TESSERA_SOURCE_DIR "/packaging/alerts.yml") +
      Json::parse(read_text(TESSERA_SOURCE_DIR "/packaging/dashboard.json")).dump();
  const std::regex name("tessera_(relay|network)_\\w+");
  const std::set<std::string> used(std::sregex_token_iterator(rules.begin(), rules.end(), name),
                                   {});
  EXPECT_GT(used.size(), 10);
  for (const std::string& metric : used) {
    if (metric == "tessera_network_incident_as_clients") continue;  // It takes an incident.
    EXPECT_THAT(metrics, testing::ContainsRegex("\n" + metric + "[ {]"));
  }
}

TEST_F(Operator, StatusNamesPoolsAndPeersWithAnotherRoster) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  const std::string name = files_.roster->pools.at(0).name;
  EXPECT_THAT(operate("status", 0), Exits(0, fmt::format("{:?}: not heard in", name)));
  extend(2, 3000, {"--key", files_.pool_key_file(0), "--relay", "0"});
  const Json now = status(0);
  EXPECT_EQ(now["pools"][0]["blocks"], 2);
  EXPECT_TRUE(now["pools"][0]["ever_heard"]);
  EXPECT_EQ(now["store"]["lowest_block"], 1);
  EXPECT_GT(now["disk"]["data_bytes"], 6000);
  EXPECT_GT(now["last_block_s"]["validate"], 0);
  EXPECT_EQ(now["peers"][0]["version"], now["version"]);
  EXPECT_EQ(now["peers"][0]["roster"], now["roster"]["digest"]);

  EXPECT_THAT(edit_roster("remove", {"--pool", name}), Succeeds());
  EXPECT_THAT(operate("reload", 1), Succeeds());
  EXPECT_TRUE(eventually(
      [&] { return operate("status", 0).out.find("with another roster") != std::string::npos; }));
}

TEST_F(Operator, ARejectedBlockIsLoggedWithItsSenderHoweverBusyTheLogIs) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  std::vector<miner::Mined> mined;
  while (mined.size() < 30) mined.push_back(miner_->mine({.bytes = 3000}));
  mined.push_back(miner_->mine({.bytes = 3000, .flaw = miner::Flaw::bad_signature}));
  std::vector<ByteView> blocks(mined.size());
  std::ranges::transform(mined, blocks.begin(), &miner::Mined::bytes);
  EXPECT_EQ(submit(blocks, {"--key", files_.pool_key_file(0), "--relay", "0"}).code, 1);
  const std::string line = fmt::format("rejected block {} from pool {:?} at ",
                                       mined.back().hash.hex(), files_.roster->pools.at(0).name);
  EXPECT_TRUE(eventually([&] { return relays_.at(0).err().find(line) != std::string::npos; }));
}

TEST_F(Operator, StatusShowsWhatARelayOfAnotherVersionSays) {
  create(2);
  const monitor::Server older(settings::control_socket_of(files_.relay_file(0)),
                              [](const monitor::Request&, const monitor::Reply& reply) {
                                reply({.body = R"({"version": "0.1.0", "advertising": true})"});
                              });
  EXPECT_THAT(operate("status", 0), Exits(0, "0.1.0"));
}

}  // namespace
}  // namespace tessera::e2e
