// The operator's commands and pages.
#include <regex>

#include "config/roster_file.h"
#include "e2e/network.h"
#include "monitor/http.h"
#include "settings/relay_config.h"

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
  start(1);
  ASSERT_TRUE(becomes_ready(0));
  EXPECT_EQ(get("/readyz").status, 200);
  EXPECT_THAT(operate("status", 0), Exits(0, "peer 1"));
  // Anyone may be let in to read metrics, so that port must change nothing.
  EXPECT_EQ(get("/reload").status, 404);
  EXPECT_EQ(get("/snapshot").status, 404);
}

TEST_F(Operator, EveryMetricThatAnAlertUsesExists) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  const miner::Mined tip = extend();
  ASSERT_TRUE(advertises(0, tip.hash));
  const std::string metrics = get("/metrics").body;
  EXPECT_THAT(metrics, HasSubstr(fmt::format("\ntessera_relay_tip_height {}\n", tip.height)));

  const std::string rules = read_text(TESSERA_SOURCE_DIR "/packaging/alerts.yml");
  const std::regex name("tessera_relay_\\w+");
  const std::set<std::string> used(std::sregex_token_iterator(rules.begin(), rules.end(), name),
                                   {});
  EXPECT_GT(used.size(), 10);
  for (const std::string& metric : used) EXPECT_THAT(metrics, HasSubstr("# TYPE " + metric + " "));
}

}  // namespace
}  // namespace tessera::e2e
