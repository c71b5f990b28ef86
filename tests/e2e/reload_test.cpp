// Changing the roster and the keys of relays that keep running.
#include "e2e/network.h"

namespace tessera::e2e {
namespace {

namespace fs = std::filesystem;

class Reload : public Network {
 protected:
  static std::string keygen(const fs::path& file) {
    return first_line(run({"tessera-relay", "keygen", file}).out);
  }
  fs::path copy_of_roster(std::string_view name) const {
    return scratch_.write(name, read_text(files_.roster_file()));
  }
  Json peers_heard(size_t relay) const {
    Json now = status(relay);
    Json heard = Json::array();
    for (const Json& peer : now["peers"]) {
      if (peer.at("heard")) heard.push_back(peer.at("relay"));
    }
    return heard;
  }
  void expect_no_restart() const {
    for (const auto& [relay, process] : relays_) {
      EXPECT_EQ(status(relay)["restarts"], (Json{{"fast", 0}, {"front", 0}, {"slow", 0}}));
    }
  }
};

TEST_F(Reload, AddsAndRemovesRelays) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  const Follower on_old_roster(files_.roster_file());
  ASSERT_THAT(edit_roster("add-relay", prepare_relay(5)), Succeeds());
  reload_all();
  start(5);
  EXPECT_TRUE(advertises(5, miner_->tip()));
  EXPECT_TRUE(on_old_roster.reaches(extend(1, 3000, {"--relay", "5"})));

  // Relay 0 runs on, with a roster that still lists it.
  ASSERT_THAT(edit_roster("remove", {"--relay", "0"}), Succeeds());
  EXPECT_THAT(operate("reload", 0), Exits(2, "lists no such relay"));
  for (const size_t relay : {1, 5}) EXPECT_THAT(operate("reload", relay), Succeeds());
  EXPECT_TRUE(eventually([&] { return peers_heard(0).empty(); }));
  EXPECT_TRUE(on_old_roster.reaches(extend()));
  EXPECT_EQ(peers_heard(1), Json::array({5}));
  expect_no_restart();
}

TEST_F(Reload, TakingADeadPeerOffTheRosterEndsTheWaitForIt) {
  create(3);
  start(0);
  start(1);
  ASSERT_TRUE(eventually([&] { return peers_heard(0).size() == 1 && peers_heard(1).size() == 1; }));
  EXPECT_THAT(operate("status", 0), Exits(1, "silent: "));
  ASSERT_THAT(edit_roster("remove", {"--relay", "2"}), Succeeds());
  reload_all();
  EXPECT_TRUE(becomes_ready(0));
}

TEST_F(Reload, AddsAndRemovesPools) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  const fs::path key = scratch_ / "new-pool.key";
  ASSERT_THAT(edit_roster("add-pool", {"--pool", "new", "--key", keygen(key)}), Succeeds());
  reload_all();
  const Follower pool(files_.roster_file(), {"--key", key});
  const auto subscribed_pools = [&] { return status(0)["clients"]["pool"]; };
  EXPECT_TRUE(eventually([&] { return subscribed_pools() == 1; }));

  // The first pool goes, so the new one's index changes.
  ASSERT_THAT(edit_roster("remove", {"--pool", "pool-0"}), Succeeds());
  reload_all();
  EXPECT_TRUE(pool.reaches(extend(1, 3000, {"--key", key})));

  ASSERT_THAT(edit_roster("remove", {"--pool", "new"}), Succeeds());
  reload_all();
  EXPECT_TRUE(eventually([&] { return subscribed_pools() == 0; }));
  expect_no_restart();
}

TEST_F(Reload, AFailedOneKeepsTheOldSettingsEvenForARestartedSlowPath) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  const fs::path sound = copy_of_roster("sound.toml");
  const Follower follower(sound);
  replace_in(files_.roster_file(), "mesh_addresses", "mesh_adresses");
  EXPECT_THAT(operate("reload", 0),
              Exits(2, "roster.toml:10: unknown key \"relay.mesh_adresses\""));
  EXPECT_TRUE(eventually([&] { return status(0)["failed_reloads"] == 1; }));
  relays_.at(0).signal(SIGHUP);
  EXPECT_TRUE(eventually([&] { return status(0)["failed_reloads"] == 2; }));

  kill(status(0).at("slow_pid"), SIGKILL);
  EXPECT_TRUE(eventually([&] { return status(0)["restarts"]["slow"] == 1; }));
  fs::copy_file(sound, files_.roster_file(), fs::copy_options::overwrite_existing);
  EXPECT_TRUE(follower.hears_from(0, extend().hash));
  EXPECT_THAT(operate("reload", 0), Succeeds());
}

TEST_F(Reload, RefusesWhateverWouldStopTheNextStart) {
  create(2,
         "prefix_to_as = 'map'\n[validator]\nurl = 'http://127.0.0.1:9'\ncredentials_file = "
         "'cookie'\n");
  const auto write = [&](const std::string& name, std::string_view text) {
    scratch_.write("net/relay-0/" + name, text);
  };
  write("map", "192.0.2.0 24 64500\n");
  write("cookie", "user:password");
  const std::string ipv4 = to_string(files_.roster->relays[0].mesh_addresses[0]);
  ASSERT_THAT(edit_roster("move", {"--relay", "0", "--mesh-address", ipv4}), Succeeds());
  start(0);
  ASSERT_TRUE(eventually([&] { return !status(0).empty(); }));
  const auto refused = [&](const fs::path& file, std::string_view sound, std::string_view faulty,
                           const std::string& why) {
    replace_in(file, sound, faulty);
    for (const char* verb : {"reload", "check", "run"}) {
      EXPECT_THAT(operate(verb, 0), Exits(2, why)) << verb;
    }
    replace_in(file, faulty, sound);
    EXPECT_THAT(operate("reload", 0), Succeeds());
  };
  refused(files_.relay_dir(0) / "map", "64500", "many", "map: line 1");
  refused(files_.relay_file(0), "'map'", "'missing'", "missing");
  refused(files_.relay_dir(0) / "cookie", "user:", "user;", "USER:PASSWORD");
  refused(files_.roster_file(), to_string(files_.roster->relays[1].mesh_addresses[0]), "[::1]:8401",
          "of the same family");
}

TEST_F(Reload, EveryKeyChangesUnderLoadWhileClientsKeepTheOldRoster) {
  constexpr size_t kRelays = 3;
  ASSERT_NO_FATAL_FAILURE(bring_up(kRelays));
  for (size_t relay = 0; relay < kRelays; ++relay) {
    const std::string next = keygen(files_.relay_dir(relay) / "next.key");
    replace_in(files_.relay_file(relay), "\"relay.key\"", "\"relay.key\", \"next.key\"");
    ASSERT_THAT(edit_roster("next-key", {"--relay", std::to_string(relay), "--key", next}),
                Succeeds());
  }
  reload_all();
  const fs::path old_roster = copy_of_roster("old.toml");
  const Follower node(old_roster);
  const Follower pool(old_roster, {"--key", files_.pool_key_file()});

  // Every step happens while a pool on the old roster submits blocks.
  miner::Mined last;
  const auto under_load = [&](const std::function<void()>& step) {
    Command command{"tessera-client", "submit", "--roster",
                    old_roster,       "--key",  files_.pool_key_file()};
    for (int i = 0; i < 8; ++i) {
      last = miner_->mine({.bytes = 20'000});
      command.push_back(block_file(last.bytes));
    }
    Process submitter(command);
    step();
    EXPECT_THAT(submitter.wait(), Succeeds());
    EXPECT_TRUE(node.reaches(last));
    EXPECT_TRUE(pool.reaches(last));
  };
  for (size_t relay = 0; relay < kRelays; ++relay) {
    ASSERT_THAT(edit_roster("promote", {"--relay", std::to_string(relay)}), Succeeds());
    under_load([&] { reload_all(); });
    replace_in(files_.relay_file(relay), "\"relay.key\", ", "");
    under_load([&] { reload_all(); });
  }

  const Follower newcomer(old_roster);
  under_load([] {});
  for (size_t relay = 0; relay < kRelays; ++relay) {
    for (const Follower* client : {&node, &pool, &newcomer}) {
      EXPECT_TRUE(client->hears_from(relay, last.hash));
    }
  }
  expect_no_restart();
}

}  // namespace
}  // namespace tessera::e2e
