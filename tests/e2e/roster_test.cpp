// Signed rosters and moves, with relays and clients that keep running.
#include "config/kept_roster.h"
#include "config/roster_file.h"
#include "e2e/network.h"

namespace tessera::e2e {
namespace {

namespace fs = std::filesystem;

class SignedRoster : public Network {
 protected:
  std::string keygen(const std::string& name) const {
    return first_line(run({"tessera-relay", "keygen", scratch_ / name}).out);
  }
  void edit(const std::string& verb, const Command& more) const {
    ASSERT_THAT(edit_roster(verb, more), Succeeds());
  }
  void sign(const std::string& name) const { edit("sign", {"--key-file", scratch_ / name}); }
  fs::path copy_of_roster(std::string_view name) const {
    return scratch_.write(name, read_text(files_.roster_file()));
  }
  // Serial 1 is in force. Only relay 0 reads the file that the test edits.
  void bring_up_signed(size_t relays) {
    create(relays);
    first_signer_ = keygen("a");
    edit("add-signer", {"--key", first_signer_});
    sign("a");
    first_ = copy_of_roster("first.toml");
    for (size_t relay = 0; relay < relays; ++relay) {
      if (relay > 0) replace_in(files_.relay_file(relay), "../roster.toml", first_.string());
      start(relay);
    }
    for (size_t relay = 0; relay < relays; ++relay) ASSERT_TRUE(becomes_ready(relay));
    submit_prefix();
  }
  Command follow(const fs::path& roster) const {
    return {"tessera-client", "follow", "--roster", roster, "--announcements"};
  }
  bool relay_takes(size_t relay, int serial) const {
    return eventually([&] { return status(relay)["roster"]["serial"] == serial; });
  }
  static bool prints(const Process& client, std::string_view event, const Json& fields) {
    return eventually([&] { return has_printed(client, event, fields); });
  }
  static bool has_printed(const Process& client, std::string_view event, const Json& fields) {
    return std::ranges::any_of(client.events(event), [&](Json line) {
      const Json before = line;
      line.update(fields);
      return line == before;
    });
  }
  // Addresses that are free.
  Command new_place() {
    const Command spare = prepare_relay(9);
    fs::remove_all(files_.relay_dir(9));
    return {spare.begin() + 4, spare.end()};
  }

  std::string first_signer_;
  fs::path first_;
};

TEST_F(SignedRoster, IsKeptOnceADiskErrorHasPassed) {
  ASSERT_NO_FATAL_FAILURE(bring_up_signed(2));
  const fs::path kept = files_.data_dir(0) / config::kKeptRoster;
  const Bytes content = read_file(kept);
  fs::remove(kept);
  fs::create_directory(kept);
  kill(status(0)["slow_pid"], SIGKILL);
  ASSERT_TRUE(
      eventually([&] { return relays_.at(0).err().find("is not kept") != std::string::npos; }));
  fs::remove(kept);
  EXPECT_TRUE(eventually([&] { return config::read_kept(kept) == content; }));
}

TEST_F(SignedRoster, AKeyIsRefusedFromItsRemovalOnThoughItsThiefRunsOn) {
  ASSERT_NO_FATAL_FAILURE(bring_up_signed(4));
  const Command keeping = follow(first_) + Command{"--state", scratch_ / "state"};
  std::optional<Process> node(keeping);
  const Process pool(follow(first_) + Command{"--key", files_.pool_key_file()});
  const Process unsigned_node(
      follow(scratch_.write("plain.toml", edit_roster("unsigned", {}).out)));
  ASSERT_TRUE(prints(*node, "announce", {{"relay", 3}}));

  edit("remove", {"--relay", "3"});
  edit("add-pool", {"--pool", "new", "--key", keygen("new-pool")});
  sign("a");
  EXPECT_THAT(operate("reload", 0), Exits(0, "Serial 2 is signed"));
  EXPECT_TRUE(prints(*node, "roster", {{"serial", 2}}));
  EXPECT_THAT(run({"tessera-client", "status", "--state", scratch_ / "state"}).out,
              testing::HasSubstr("roster serial: 2"));
  EXPECT_TRUE(prints(pool, "roster", {{"serial", 2}}));
  ASSERT_TRUE(relay_takes(1, 2) && relay_takes(2, 2));
  EXPECT_EQ(status(2)["roster"]["pools"], 2);
  EXPECT_THAT(operate("reload", 2), Exits(0, "Serial 2 is in force"));

  EXPECT_TRUE(
      eventually([&] { return operate("status", 3).out.find("isolated") != std::string::npos; }));

  // It signs for a block of its own, which only a client without signers believes.
  const auto thief_mines = [&] {
    const miner::Mined block = miner_->mine({.bytes = 3000});
    wire::Roster alone = config::without_signing(*config::load_roster(first_));
    alone.relays = {alone.relays.back()};
    config::save_roster(scratch_ / "alone.toml", alone);
    run({"tessera-client", "submit", "--roster", scratch_ / "alone.toml", "--timeout", "1",
         block_file(block.bytes)});
    EXPECT_TRUE(prints(unsigned_node, "announce", {{"relay", 3}, {"hash", block.hash.hex()}}));
    ASSERT_THAT(submit({block.bytes}, {"--key", scratch_ / "new-pool"}), Succeeds());
    for (const Process* client : {&std::as_const(*node), &pool}) {
      EXPECT_TRUE(prints(*client, "tip", {{"hash", block.hash.hex()}}));
      EXPECT_FALSE(has_printed(*client, "announce", {{"relay", 3}, {"hash", block.hash.hex()}}));
    }
  };
  thief_mines();
  node->stop(SIGKILL);
  node.emplace(keeping);
  ASSERT_TRUE(prints(*node, "status", {{"state", "fresh"}}));
  node->signal(SIGHUP);  // Its file still lists the key.
  thief_mines();
  EXPECT_FALSE(has_printed(*node, "announce", {{"relay", 3}}));
  EXPECT_THAT(node->events("roster"), testing::IsEmpty());
}

TEST_F(SignedRoster, AClientBehindANeighbourCatchesUpOverChangesOfSigners) {
  ASSERT_NO_FATAL_FAILURE(bring_up_signed(2));
  edit("add-signer", {"--key", keygen("b")});
  edit("remove-signer", {"--key", first_signer_});
  sign("a");
  sign("b");
  edit("add-signer", {"--key", keygen("c")});
  edit("quorum", {"--signers", "2"});
  sign("b");
  sign("c");
  edit("next-key", {"--relay", "1", "--key", keygen("next")});
  sign("b");
  EXPECT_THAT(operate("reload", 0), Exits(0, "until 1 more"));
  EXPECT_TRUE(relay_takes(1, 3));
  sign("c");
  EXPECT_THAT(operate("reload", 0), Succeeds());

  const Command free = new_place();
  const Process server(follow(first_) + Command{"--serve", free[1]});
  wire::Roster cut_off = *config::load_roster(first_);
  cut_off.relays = {cut_off.relays.front()};
  cut_off.relays[0].addresses = {*wire::parse_endpoint(free[3])};
  config::save_roster(scratch_ / "cut-off.toml", cut_off);
  const Process client(follow(scratch_ / "cut-off.toml") + Command{"--neighbour", free[1]});
  EXPECT_TRUE(prints(client, "roster", {{"serial", 4}}));
  EXPECT_TRUE(prints(client, "tip", {{"hash", extend().hash.hex()}}));
}

TEST_F(SignedRoster, ARelayLearnsFromItsPeerThatItsNextKeyIsPromoted) {
  ASSERT_NO_FATAL_FAILURE(bring_up_signed(2));
  const Process node(follow(first_));
  const std::string next = keygen("next");
  replace_in(files_.relay_file(1), "\"relay.key\"", "\"relay.key\", \"../../next\"");
  ASSERT_THAT(operate("reload", 1), Succeeds());
  edit("next-key", {"--relay", "1", "--key", next});
  sign("a");
  ASSERT_THAT(operate("reload", 0), Succeeds());
  ASSERT_TRUE(relay_takes(1, 2));
  edit("promote", {"--relay", "1"});
  sign("a");
  ASSERT_THAT(operate("reload", 0), Succeeds());
  ASSERT_TRUE(relay_takes(1, 3));
  EXPECT_EQ(status(1)["key"], next);
  EXPECT_TRUE(prints(node, "announce", {{"relay", 1}, {"hash", extend().hash.hex()}}));
}

TEST_F(SignedRoster, EveryoneFollowsARelayThatMoves) {
  ASSERT_NO_FATAL_FAILURE(bring_up_signed(2));
  const Process node(follow(first_));
  // The second move closes the first addresses.
  for (const int serial : {2, 3}) {
    const Json former_pid = status(0)["slow_pid"];
    edit("move", Command{"--relay", "0"} + new_place());
    sign("a");
    EXPECT_THAT(operate("reload", 0), Succeeds());
    EXPECT_TRUE(relay_takes(1, serial));
    EXPECT_TRUE(prints(node, "roster", {{"serial", serial}}));
    ASSERT_TRUE(eventually([&] { return status(0).value("slow_pid", former_pid) != former_pid; }));
    EXPECT_EQ(status(0)["restarts"], (Json{{"fast", 0}, {"front", 0}, {"slow", 0}}));
    EXPECT_TRUE(prints(node, "announce", {{"relay", 0}, {"hash", extend().hash.hex()}}));
  }
}

TEST_F(SignedRoster, ARelayLearnsFromItsPeerThatItIsToMove) {
  ASSERT_NO_FATAL_FAILURE(bring_up_signed(2));
  const Process node(follow(first_));
  edit("move", Command{"--relay", "1"} + new_place());
  sign("a");
  ASSERT_THAT(operate("reload", 0), Succeeds());
  ASSERT_TRUE(relay_takes(1, 2));
  EXPECT_TRUE(prints(node, "announce", {{"relay", 1}, {"hash", extend().hash.hex()}}));
}

TEST_F(SignedRoster, AChangeToAnOlderFileIsNotMistakenForARevocation) {
  ASSERT_NO_FATAL_FAILURE(bring_up_signed(2));
  edit("add-pool", {"--pool", "new", "--key", keygen("new-pool")});
  sign("a");
  ASSERT_THAT(operate("reload", 0), Succeeds());
  fs::copy_file(first_, files_.roster_file(), fs::copy_options::overwrite_existing);
  edit("remove", {"--relay", "1"});
  sign("a");
  EXPECT_THAT(operate("reload", 0), Exits(2, "another serial 2 has been handed on"));
  edit("remove", {"--pool", "pool-0"});
  sign("a");
  for (const char* verb : {"reload", "check", "run"}) {
    EXPECT_THAT(operate(verb, 0), Exits(2, "another serial 2 has been handed on"));
  }
}

TEST_F(SignedRoster, AnUnsignedRemovalLastsUntilTheExportedRosterIsSigned) {
  ASSERT_NO_FATAL_FAILURE(bring_up_signed(2));
  const auto edit_second = [&](const Command& words) {
    ASSERT_THAT(run(Command{"tessera-relay", "roster"} + words + Command{"--roster", first_}),
                Succeeds());
  };
  const auto admits_only_the_new_pool = [&](size_t relay) {
    return eventually([&] {
      Json pools = status(relay)["pools"];
      return pools.size() == 1 && pools[0]["name"] == "new";
    });
  };
  edit_second({"remove", "--pool", "pool-0"});
  EXPECT_THAT(operate("reload", 1), Exits(0, "until its removal is signed"));
  edit("add-pool", {"--pool", "new", "--key", keygen("new-pool")});
  sign("a");
  ASSERT_THAT(operate("reload", 0), Succeeds());
  EXPECT_TRUE(admits_only_the_new_pool(1));
  crash(1);
  start(1);
  EXPECT_TRUE(admits_only_the_new_pool(1));
  edit_second({"add-pool", "--pool", "late", "--key", keygen("late")});
  EXPECT_THAT(operate("reload", 1), Exits(2, "changes to pool \"late\" would be ignored"));

  const Finished exported =
      run({"tessera-relay", "roster", "export", "--config", files_.relay_file(1)});
  fs::copy_file(files_.roster_file(), first_, fs::copy_options::overwrite_existing);
  EXPECT_THAT(operate("reload", 1), Exits(0, "\"pool-0\" is accepted again"));
  write_file(files_.roster_file(), bytes_of_text(exported.out));
  sign("a");
  EXPECT_THAT(operate("reload", 0), Exits(0, "Serial 3 is signed"));
  EXPECT_TRUE(admits_only_the_new_pool(0) && admits_only_the_new_pool(1));
}

TEST_F(SignedRoster, APrintedRosterKeepsTheServersOfItsFile) {
  ASSERT_NO_FATAL_FAILURE(bring_up_signed(2));
  const std::string server = "\n[[server]]\naddress = \"tcp://[::1]:8405\"\n";
  write_file(files_.roster_file(), bytes_of_text(read_text(files_.roster_file()) + server));
  ASSERT_THAT(operate("reload", 0), Succeeds());
  const Finished exported =
      run({"tessera-relay", "roster", "export", "--config", files_.relay_file(0)});
  EXPECT_THAT(exported.out, testing::HasSubstr(server));
  EXPECT_THAT(edit_roster("unsigned", {}).out, testing::HasSubstr(server));

  write_file(files_.roster_file(), bytes_of_text(exported.out));
  edit("add-pool", {"--pool", "new", "--key", keygen("new-pool")});
  sign("a");
  EXPECT_THAT(operate("reload", 0), Exits(0, "Serial 2 is signed"));
  EXPECT_THAT(read_text(files_.roster_file()), testing::HasSubstr(server));
}

TEST_F(SignedRoster, AfterANewStartTheStatusShowsWhoStillHasTheOldRoster) {
  ASSERT_NO_FATAL_FAILURE(bring_up_signed(2));
  const fs::path own = copy_of_roster("own.toml");
  const Process node(follow(own) + Command{"--state", scratch_ / "state"});
  edit("add-pool", {"--pool", "new", "--key", keygen("new-pool")});
  sign("a");
  ASSERT_THAT(operate("reload", 0), Succeeds());
  EXPECT_TRUE(eventually([&] { return status(0)["roster"]["clients"]["2"] == 1; }));

  const Json digest = status(0)["roster"]["digest"];
  write_file(files_.roster_file(), bytes_of_text(edit_roster("unsigned", {}).out));
  edit("add-signer", {"--key", first_signer_});
  sign("a");
  EXPECT_THAT(operate("reload", 0), Exits(0, "Serial 1 replaces them"));
  EXPECT_TRUE(eventually([&] { return status(0)["roster"]["clients"].contains("other"); }));
  EXPECT_NE(status(0)["roster"]["digest"], digest);
  fs::copy_file(files_.roster_file(), own, fs::copy_options::overwrite_existing);
  node.signal(SIGHUP);
  EXPECT_TRUE(prints(node, "roster", {{"serial", 1}}));
  EXPECT_TRUE(eventually([&] { return status(0)["roster"]["clients"]["1"] == 1; }));
  EXPECT_EQ(status(0)["roster"]["serial"], 1);
}

TEST_F(SignedRoster, AClientRefusesAtSighupWhatWouldStopItsNextStart) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  const fs::path own = copy_of_roster("own.toml");
  const Command command =
      follow(own) + Command{"--key", files_.pool_key_file(), "--bind", "127.0.0.1"};
  const Process pool(command);
  ASSERT_TRUE(prints(pool, "status", {{"state", "fresh"}}));
  const auto refuses = [&](const wire::Roster& roster, const std::string& why) {
    config::save_roster(own, roster);
    pool.signal(SIGHUP);
    EXPECT_TRUE(eventually([&] { return pool.err().find(why) != std::string::npos; })) << why;
    EXPECT_THAT(run(command), Exits(2, why));
  };
  wire::Roster roster = *files_.roster;
  roster.relays.resize(1);
  roster.relays[0].addresses = {*wire::parse_endpoint("[::1]:8400")};
  refuses(roster, "an address of the family");
  EXPECT_TRUE(prints(pool, "tip", {{"hash", extend().hash.hex()}}));
}

TEST_F(SignedRoster, ARelayWithAKeyThatNoEditionListsStaysSilentAndSaysWhy) {
  ASSERT_NO_FATAL_FAILURE(bring_up_signed(2));
  keygen("unlisted");
  replace_in(files_.relay_file(1), "relay.key", (scratch_ / "unlisted").string());
  EXPECT_THAT(operate("reload", 1), Exits(2, "must include the secret"));
  crash(1);
  EXPECT_THAT(operate("run", 1), Exits(2, "must include the secret"));
  fs::remove_all(files_.data_dir(1));
  for (int starts = 0; starts < 2; ++starts) {
    EXPECT_THAT(operate("check", 1), Exits(0, "must include the secret"));
    start(1);
    EXPECT_TRUE(eventually([&] {
      return operate("status", 1).out.find("silent: `keys` must include") != std::string::npos;
    }));
    crash(1);
  }
}

TEST_F(SignedRoster, AMoveToATakenAddressChangesNothing) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  const fs::path before = copy_of_roster("before.toml");
  const std::string taken = new_place()[1];
  const Process server(follow(before) + Command{"--serve", taken});
  ASSERT_TRUE(prints(server, "status", {{"state", "fresh"}}));
  edit("move", {"--relay", "0", "--address", taken});
  EXPECT_THAT(operate("check", 0), Exits(2, "in use"));
  EXPECT_THAT(operate("reload", 0), Exits(2, "refused"));
  fs::copy_file(before, files_.roster_file(), fs::copy_options::overwrite_existing);
  EXPECT_TRUE(prints(server, "announce", {{"relay", 0}, {"hash", extend().hash.hex()}}));
}

TEST_F(SignedRoster, SighupMakesAClientReadEvenAnUnsignedOneAgain) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  wire::Roster roster = *files_.roster;
  roster.relays.pop_back();
  const fs::path own = scratch_.write("own.toml", config::to_text(roster));
  const Process node(follow(own));
  ASSERT_TRUE(prints(node, "announce", {{"relay", 0}}));
  roster.chain.maturity += 1;
  config::save_roster(own, roster);
  node.signal(SIGHUP);
  EXPECT_TRUE(eventually([&] { return node.err().find("needs a restart") != std::string::npos; }));
  config::save_roster(own, *files_.roster);
  node.signal(SIGHUP);
  EXPECT_TRUE(prints(node, "announce", {{"relay", 1}, {"hash", extend().hash.hex()}}));
}

}  // namespace
}  // namespace tessera::e2e
