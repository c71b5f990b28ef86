// What the programs say when the roster is wrong, and `tessera-client status`.
#include <regex>
#include <set>

#include "client_cli/rig.h"
#include "config/key_file.h"
#include "config/roster_file.h"
#include "monitor/http.h"
#include "support/paths.h"

namespace tessera::e2e {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class Status : public Rig {
 protected:
  void SetUp() override {
    start_relays();
    ASSERT_THAT(submit_all(miner.prefix()), Succeeds());
  }

  static wire::PublicKey new_key() {
    return wire::SecretKey(wire::SecretKey::random_seed()).public_key();
  }
  // A command with a roster of its own.
  Command with_roster(const std::string& verb, const std::function<void(wire::Roster&)>& change) {
    wire::Roster roster = *files_.roster;
    change(roster);
    const auto file = scratch_.write(fmt::format("{}.toml", rosters_++), config::to_text(roster));
    return {"tessera-client", verb, "--roster", file};
  }
  static bool says(const Process& follower, std::string_view state, std::string_view reason) {
    return eventually([&] {
      const std::vector<Json> lines = follower.events("status");
      return !lines.empty() && lines.back().at("state") == state &&
             lines.back().value("reason", "") == reason;
    });
  }
  Finished ask(const Command& more = {}) const {
    return run(Command{"tessera-client", "status", "--state", scratch_ / "state"} + more);
  }

  miner::Miner miner = small_miner();

 private:
  int rosters_ = 0;
};

TEST_F(Status, AWrongRosterIsNamed) {
  const auto other_keys = [](wire::Roster& roster) {
    for (wire::RosterRelay& relay : roster.relays) relay.keys.current = new_key();
  };
  const Command hook{"--on-stale", "echo because $TESSERA_REASON"};
  const Process keys(with_roster("follow", other_keys));
  const Process pool(with_roster("follow", other_keys) + Command{"--key", files_.pool_key_file()});
  const Process bridge(with_roster("bridge", other_keys) +
                       Command{"--listen", "0", "--metrics", "0"});
  const Process numbers(with_roster(
      "follow", [](wire::Roster& roster) { std::swap(roster.relays[0].id, roster.relays[1].id); }));
  const Process chain(
      with_roster("follow",
                  [](wire::Roster& roster) { roster.chain = ledger::ChainParams::tessera(); }) +
      hook);
  Process trial(with_roster("status", other_keys));

  for (const Process* each : {&keys, &pool, &numbers})
    EXPECT_TRUE(says(*each, "stale", "wrong_keys")) << each->out();
  EXPECT_TRUE(says(chain, "stale", "other_chain")) << chain.out();
  EXPECT_TRUE(eventually([&] { return chain.err().find("because ") != std::string::npos; }));
  EXPECT_TRUE(eventually(
      [&] { return bridge.err().find("status: stale (wrong_keys)") != std::string::npos; }));
  const std::string log = bridge.err();
  const std::string_view lead = "serving metrics on ";
  const auto address = wire::parse_endpoint(first_line(log.substr(log.find(lead) + lead.size())));
  EXPECT_THAT(monitor::ask(*address, {.target = "/ready"}).body, HasSubstr("wrong_keys"));
  EXPECT_THAT(monitor::ask(*address, {.target = "/metrics"}).body,
              HasSubstr("tessera_bridge_status_reason{reason=\"wrong_keys\"} 1"));
  EXPECT_THAT(trial.wait(), Exits(1, "relay: 1\n  reason: wrong_keys"));
}

TEST_F(Status, APoolThatTheRelaysLackFollowsAsANodeUntilTheyHaveIt) {
  const std::string key_file = scratch_ / "new.key";
  const std::string key = first_line(run({"tessera-relay", "keygen", key_file}).out);
  const auto add_pool = [&](wire::Roster& roster) {
    roster.pools.push_back({"new", {config::load_key(key_file).public_key()}});
  };
  const Process pool(with_roster("follow", add_pool) +
                     Command{"--key", key_file, "--state", scratch_ / "state"});
  EXPECT_TRUE(says(pool, "fresh", "unknown_pool_key")) << pool.out();
  EXPECT_TRUE(eventually([&] { return pool.out().find("relays 0, 1: ") != std::string::npos; }));
  const miner::Mined mined = miner.mine({.bytes = 100'000});
  EXPECT_THAT(
      run(with_roster("submit", add_pool) + Command{"--key", key_file, block_file(mined.bytes)}),
      Succeeds());
  EXPECT_TRUE(reaches(pool, mined.hash.hex()));
  EXPECT_THAT(ask().out, HasSubstr("served as: node"));
  EXPECT_TRUE(eventually([&] { return last(pool, "trouble", "kind") == "key"; }));

  ASSERT_THAT(edit_roster("add-pool", {"--pool", "new", "--key", key}), Succeeds());
  reload_all();
  EXPECT_TRUE(says(pool, "fresh", "")) << pool.out();
  EXPECT_TRUE(eventually([&] { return ask().out.find("served as: node") == std::string::npos; }));
  EXPECT_THAT(ask().out, HasSubstr("served as: pool"));
  EXPECT_TRUE(eventually([&] { return last(pool, "trouble", "ended") == true; }));

  ASSERT_THAT(edit_roster("remove", {"--pool", "new"}), Succeeds());
  reload_all();
  EXPECT_TRUE(eventually([&] { return last(pool, "trouble", "ended") == false; }));
}

TEST_F(Status, ABridgeSumsUpItsBlocksAndHasEveryMetricOfItsAlerts) {
  const Process bridge(client(
      "bridge", {"--state", scratch_ / "state", "--listen", "0", "--rpc", "0", "--metrics", "0"}));
  ASSERT_TRUE(eventually(
      [&] { return bridge.err().find("tip " + miner.tip().hex()) != std::string::npos; }));
  const auto address_after = [&](std::string_view lead) {
    const std::string log = bridge.err();
    return *wire::parse_endpoint(first_line(log.substr(log.find(lead) + lead.size())));
  };
  const ledger::Hash fork = miner.tip();
  for (const miner::Mined& mined : {miner.mine(), miner.mine({.parent = fork, .bytes = 2000})}) {
    const Json call{{"method", "submitblock"}, {"params", {to_hex(mined.bytes)}}};
    monitor::ask(address_after("taking submitblock on "), {"POST", "/", call.dump()});
    ASSERT_TRUE(eventually(
        [&] { return bridge.err().find(mined.hash.hex() + " has ") != std::string::npos; }));
  }
  const Json report = Json::parse(ask({"--json"}).out);
  EXPECT_EQ(report["route"], "relay");
  EXPECT_EQ(report["blocks"]["by_way"]["relay"], 1);
  EXPECT_EQ(report["own_blocks"]["recent"][0]["outcome"], "lost");
  EXPECT_EQ(report["own_blocks"]["recent"][1]["outcome"], "won");
  EXPECT_GT(report["sent_bytes"], 2000);
  EXPECT_THAT(ask().out, HasSubstr("the pool's blocks won: 1\n  lost: 1\n"));

  const std::string metrics =
      monitor::ask(address_after("serving metrics on "), {.target = "/metrics"}).body;
  EXPECT_THAT(metrics, HasSubstr("tessera_bridge_route{via=\"relay\"} 1"));
  const std::string rules = read_text(TESSERA_SOURCE_DIR "/packaging/bridge-alerts.yml");
  const std::regex name("tessera_bridge_\\w+");
  const std::set<std::string> used(std::sregex_token_iterator(rules.begin(), rules.end(), name),
                                   {});
  EXPECT_GT(used.size(), 3);
  for (const std::string& metric : used)
    EXPECT_THAT(metrics, ContainsRegex("\n" + metric + "[ {]"));
}

TEST_F(Status, ShowsARunningClientsRelaysPathsAndNeighbours) {
  EXPECT_THAT(ask(), Exits(3, "no `follow` or `bridge` answers"));
  EXPECT_THAT(run({"tessera-client", "status"}), Exits(2, "--state"));
  const std::string unused = to_string(files_.roster->relays[0].mesh_addresses.front());
  Process follower(client("follow", {"--state", scratch_ / "state", "--neighbour", unused}));
  ASSERT_TRUE(eventually([&] {
    const Finished shown = ask();
    return shown.code == 0 && shown.out.find(miner.tip().hex()) != std::string::npos;
  }));

  crash(1);
  Json report;
  ASSERT_TRUE(eventually([&] {
    report = Json::parse(ask({"--json"}).out);
    return report["relays"][0]["reachable"] == true && report["relays"][1]["reason"] == "no_answer";
  }));
  EXPECT_EQ(report["relays"][0]["height"], miner.prefix().size());
  const std::string text = ask().out;
  EXPECT_THAT(text, HasSubstr("path: " + to_string(files_.roster->relays[0].addresses.front())));
  EXPECT_THAT(text, ContainsRegex("\\(in use\\)\n    latest answer: [0-9.]+ s ago\n    round"));
  EXPECT_THAT(text, HasSubstr("neighbour: " + unused + "\n  known from: --neighbour"));

  crash(0);
  EXPECT_TRUE(says(follower, "stale", "no_answer"));
  EXPECT_TRUE(eventually([&] { return ask().code == 1; }));
  follower.kill_group();
  EXPECT_EQ(ask().code, 3);

  // A bridge takes over the directory, with the socket that was left in it.
  start_relays();
  const Process bridge(client("bridge", {"--state", scratch_ / "state", "--listen", "0"}));
  EXPECT_TRUE(eventually([&] { return ask().code == 0; }));
}

}  // namespace
}  // namespace tessera::e2e
