// `follow` and `submit` as their users run them, against real relays.
#include <fcntl.h>
#include <sys/stat.h>

#include "client_cli/rig.h"
#include "runner/runner.h"
#include "support/paths.h"

namespace tessera::e2e {
namespace {

bool turns(const Process& follower, std::string_view state) {
  return eventually([&] { return last(follower, "status", "state") == state; });
}

class Commands : public Rig {
 protected:
  void start_with_prefix() {
    start_relays();
    ASSERT_THAT(submit_all(miner.prefix()), Succeeds());
  }

  miner::Miner miner = small_miner();
};

TEST_F(Commands, ALateFollowerWritesEveryBlockAndRunsItsHook) {
  start_with_prefix();
  const std::string hook =
      R"sh(test -s "$TESSERA_BLOCK" && echo "$TESSERA_HEIGHT $TESSERA_HASH")sh";
  Process follower(client("follow", {"--blocks", scratch_ / "blocks", "--on-tip", hook}));
  ASSERT_TRUE(reaches(follower, miner.tip().hex()));
  const miner::Mined mined = miner.mine({.bytes = 300'000});
  ASSERT_THAT(submit({mined.bytes}, {"--key", files_.pool_key_file()}), Succeeds());
  ASSERT_TRUE(reaches(follower, mined.hash.hex()));

  EXPECT_EQ(last(follower, "tip", "work"), mined.work.hex());
  EXPECT_EQ(read_file(runner::block_file(scratch_ / "blocks", mined.hash)), mined.bytes);
  for (const auto& block : miner.prefix()) {
    EXPECT_TRUE(exists(runner::block_file(scratch_ / "blocks", block->hash())));
  }
  const std::string line = fmt::format("{} {}\n", mined.height, mined.hash.hex());
  EXPECT_TRUE(eventually([&] { return follower.err().ends_with(line); }));
  EXPECT_EQ(follower.stop().code, 0);
}

TEST_F(Commands, AKilledFollowerResumesAndMissesNoBlock) {
  start_with_prefix();
  const Command command = client(
      "follow", {"--state", scratch_ / "state", "--blocks", scratch_ / "blocks", "--history", "0"});
  const ledger::Hash old_tip = miner.tip();
  ASSERT_TRUE(reaches(Process(command), old_tip.hex()));
  const auto missed = mine_chain(miner, 20);
  ASSERT_THAT(submit_all(missed), Succeeds());

  const Process follower(command);
  ASSERT_TRUE(reaches(follower, miner.tip().hex()));
  EXPECT_EQ(follower.events("tip")[0]["hash"], old_tip.hex());
  for (const auto& block : missed) {
    const auto file = runner::block_file(scratch_ / "blocks", block->hash());
    EXPECT_TRUE(eventually([&] { return exists(file); }));
  }
}

TEST_F(Commands, AHeaderComesFirstAndHooksDoNotWaitForAnUnreadOutput) {
  start_with_prefix();
  const Process follower(client("follow", {"--headers"}));
  const Process bridge(
      client("bridge", {"--listen", "0", "--on-header", "echo at $TESSERA_HEIGHT"}));
  // Its output is a full pipe that nobody reads.
  const std::string script =
      R"(mkfifo "$0"; exec 3<>"$0"; head -c 65536 /dev/zero >&3; exec "$@" >&3)";
  Command unread = client("follow", {"--on-newest-tip", "echo at $TESSERA_HEIGHT"});
  unread[0] = TESSERA_BIN_DIR "/tessera-client";
  Process stalled(Command{foreign("/bin/sh"), "-c", script, scratch_ / "pipe"} + unread);
  ASSERT_TRUE(reaches(follower, miner.tip().hex()));
  const miner::Mined mined = miner.mine({.bytes = 300'000});
  ASSERT_THAT(submit({mined.bytes}), Succeeds());
  ASSERT_TRUE(reaches(follower, mined.hash.hex()));

  EXPECT_EQ(follower.events("header").back(), (Json{{"event", "header"},
                                                    {"hash", mined.hash.hex()},
                                                    {"height", mined.height},
                                                    {"work", mined.work.hex()},
                                                    {"parent", mined.header.parent.hex()},
                                                    {"header", to_hex(bytes_of(mined.header))}}));
  EXPECT_LT(follower.out().rfind(R"("event":"header")"), follower.out().rfind(R"("event":"tip")"));
  const std::string line = fmt::format("at {}\n", mined.height);
  EXPECT_TRUE(eventually([&] { return bridge.err().find("\n" + line) != std::string::npos; }));
  EXPECT_TRUE(eventually([&] { return stalled.err().ends_with(line); }));
  EXPECT_EQ(stalled.stop().code, 0);
}

TEST_F(Commands, ItStartsOnTheAddressesThatTheHostHas) {
  start_relays();
  const Process follower(client("follow", {"--bind", "192.0.2.9", "--bind", "127.0.0.1"}));
  EXPECT_TRUE(turns(follower, "fresh"));
  EXPECT_TRUE(eventually([&] { return follower.err().find("192.0.2.9") != std::string::npos; }));
  EXPECT_THAT(run(client("follow", {"--bind", "192.0.2.9"})), Exits(2, "192.0.2.9"));
}

TEST_F(Commands, ACutOffFollowerSaysSoAndRecovers) {
  start_relays();
  const Process follower(
      client("follow", {"--announcements", "--on-stale", R"(echo "it is $TESSERA_STATE")"}));
  ASSERT_TRUE(turns(follower, "fresh"));
  EXPECT_EQ(last(follower, "announce", "hash"), kRegtest.genesis.hash().hex());
  stop_relays();
  ASSERT_TRUE(turns(follower, "stale"));
  // The hook's line and the client's hint come in either order.
  const auto told = testing::MatchesRegex("(.*\n)?it is stale\n(hint: [^\n]*\n)?");
  EXPECT_TRUE(eventually([&] { return testing::Value(follower.err(), told); }));
  start_relays();
  EXPECT_TRUE(turns(follower, "fresh"));
}

TEST_F(Commands, AReloadWhileItStartsWaitsUntilItRuns) {
  create(2, "", kRegtest);
  for (const Command& verb : {Command{"follow"}, Command{"bridge", "--listen", "0"}}) {
    // It cannot have started before it has read the key from this pipe.
    const std::string pipe = scratch_ / verb[0];
    ASSERT_EQ(mkfifo(pipe.c_str(), 0600), 0);
    Process starting(Command{"tessera-client"} + verb +
                     Command{"--roster", files_.roster_file(), "--key", pipe});
    {
      const Descriptor writer(open(pipe.c_str(), O_WRONLY));
      // The reload reads the key again.
      std::filesystem::remove(pipe);
      copy_file(files_.pool_key_file(), pipe);
      starting.signal(SIGHUP);
      const std::string key = read_text(files_.pool_key_file());
      ASSERT_EQ(write(writer.get(), key.data(), key.size()), std::ssize(key));
    }
    EXPECT_TRUE(eventually([&] {
      return !starting.running() || starting.err().find("read again") != std::string::npos;
    }));
    EXPECT_THAT(starting.stop(), Succeeds());
  }
}

TEST_F(Commands, SubmitChecksEveryFileBeforeItSendsAny) {
  start_with_prefix();
  const ledger::Hash tip = miner.tip();
  const std::string good = block_file(miner.mine().bytes);
  const auto flawed = [&](miner::Flaw flaw) {
    return block_file(miner.mine({.parent = tip, .bytes = 2000, .flaw = flaw}).bytes);
  };
  EXPECT_THAT(run(client("submit", {good, scratch_ / "absent"})), Exits(2, "absent"));
  EXPECT_THAT(run(client("submit", {good, files_.roster_file()})), Exits(2, "roster.toml"));
  EXPECT_THAT(run(client("submit", {good, flawed(miner::Flaw::no_work)})),
              Exits(1, "proof of work"));
  EXPECT_THAT(run(client("submit", {flawed(miner::Flaw::bad_signature)})), Exits(1, "signature"));
  EXPECT_TRUE(reaches(Process(client("follow")), tip.hex()));
}

TEST_F(Commands, SubmitSendsNoRivalAfterARejectedBlock) {
  start_with_prefix();
  const ledger::Hash tip = miner.tip();
  const miner::Mined bad =
      miner.mine({.parent = tip, .bytes = 2000, .flaw = miner::Flaw::bad_signature});
  const miner::Mined good = miner.mine({.parent = tip});
  EXPECT_THAT(run(client("submit", {block_file(bad.bytes), block_file(good.bytes)})),
              Exits(1, "0 of them may have been sent"));
  EXPECT_TRUE(reaches(Process(client("follow")), tip.hex()));
}

TEST_F(Commands, SubmitFailsIfItsOutputIsLost) {
  start_with_prefix();
  Command command = client("submit", {block_file(miner.mine().bytes)});
  command[0] = TESSERA_BIN_DIR "/tessera-client";
  EXPECT_THAT(run(Command{foreign("/bin/sh"), "-c", R"(exec "$@" >/dev/full)", "sh"} + command),
              Exits(2, "standard output"));
}

TEST_F(Commands, OneRelayAloneTakesEveryBlockButSavesNone) {
  start_with_prefix();
  // Until then its disk is new, and it would rightly wait for its peer.
  ASSERT_TRUE(becomes_ready(0));
  crash(1);
  const auto blocks = mine_chain(miner, 5);
  EXPECT_THAT(submit_all(blocks, {"--relay", "1", "--timeout", "0.5"}),
              Exits(3, "no relay answered"));
  EXPECT_THAT(submit_all(blocks, {"--relay", "0", "--timeout", "3"}), Exits(3, "only relay 0"));
  EXPECT_TRUE(reaches(Process(client("follow")), miner.tip().hex()));
}

TEST_F(Commands, BadArgumentsAreNamed) {
  create(2, "", kRegtest);
  const std::string block = block_file(miner.mine().bytes);
  const std::string relay_key = files_.relay_dir(0) / "relay.key";
  EXPECT_THAT(run(client("submit", {"--relay", "2", block})), Exits(2, "no such relay"));
  EXPECT_THAT(run(client("submit", {"--timeout", "-1", block})), Exits(2, "--timeout"));
  EXPECT_THAT(run(client("submit", {"--key", relay_key, block})), Exits(2, "belongs to no pool"));
  EXPECT_THAT(run(client("follow", {"--bind", "here"})), Exits(2, "--bind"));
  EXPECT_THAT(run(client("follow", {"--blocks", block})), Exits(2, "cannot make the directory"));
  EXPECT_THAT(run(client("follow", {"--zmq", "here"})), Exits(2, "--zmq"));
  EXPECT_THAT(run(client("bridge", {"--connect", "node"})), Exits(2, "--connect"));
  EXPECT_THAT(run(client("bridge", {"--node-rpc", "8332"})), Exits(2, "--node-rpc must look like"));
  EXPECT_THAT(run(client("bridge", {"--node-rpc", "http://127.0.0.1:1", "--node-rpc-credentials",
                                    block + "/cookie"})),
              Exits(2, "readable by a group"));
  EXPECT_THAT(run(client("follow", {"--blokcs"})), Exits(2, "--blokcs"));
  EXPECT_THAT(run(client("bridge", {"--listen", "0", "--rpc", "0.0.0.0:0"})),
              Exits(2, "--rpc-credentials"));
}

}  // namespace
}  // namespace tessera::e2e
