// `follow` and `submit` as their users run them, against real relays.
#include "client_cli/rig.h"
#include "runner/runner.h"

namespace tessera {
namespace {

using testing::HasSubstr;

testing::AssertionResult reaches(const Child& follower, const ledger::Hash& tip) {
  if (eventually([&] { return follower.last("tip", "hash") == tip.hex(); })) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << follower.out() << follower.err();
}

bool turns(const Child& follower, std::string_view state) {
  return eventually([&] { return follower.last("status", "state") == state; });
}

void expect_exit(const Words& command, int code, const std::string& message) {
  Child child(command);
  EXPECT_EQ(child.wait(), code) << message;
  EXPECT_THAT(child.err(), HasSubstr(message));
}

class Commands : public testing::Test {
 protected:
  void start_with_prefix() {
    rig.start();
    ASSERT_TRUE(rig.submit(rig.save(miner.prefix())));
  }

  Rig rig{2};
  miner::Miner miner = small_miner();
};

TEST_F(Commands, ALateFollowerWritesEveryBlockAndRunsItsHook) {
  start_with_prefix();
  const std::string hook =
      R"sh(test -s "$TESSERA_BLOCK" && echo "$TESSERA_HEIGHT $TESSERA_HASH" | tee )sh" +
      rig.path("hook");
  Child follower(rig.client("follow", {"--blocks", rig.path("blocks"), "--on-tip", hook}));
  ASSERT_TRUE(reaches(follower, miner.tip()));
  const miner::Mined mined = miner.mine({.bytes = 300'000});
  ASSERT_TRUE(rig.submit({rig.save(mined.bytes)}, {"--key", rig.deployment().pool_key_file()}));
  ASSERT_TRUE(reaches(follower, mined.hash));

  EXPECT_EQ(follower.last("tip", "work"), mined.work.hex());
  EXPECT_EQ(read_file(runner::block_file(rig.path("blocks"), mined.hash)), mined.bytes);
  for (const auto& block : miner.prefix()) {
    EXPECT_TRUE(exists(runner::block_file(rig.path("blocks"), block->hash())));
  }
  const std::string line = fmt::format("{} {}\n", mined.height, mined.hash.hex());
  EXPECT_TRUE(eventually([&] { return follower.err().ends_with(line); }));
  EXPECT_EQ(follower.end(SIGTERM), 0);
}

TEST_F(Commands, AKilledFollowerResumesAndMissesNoBlock) {
  start_with_prefix();
  const Words command = rig.client(
      "follow", {"--state", rig.path("state"), "--blocks", rig.path("blocks"), "--history", "0"});
  const ledger::Hash old_tip = miner.tip();
  ASSERT_TRUE(reaches(Child(command), old_tip));
  const auto missed = mine_chain(miner, 20);
  ASSERT_TRUE(rig.submit(rig.save(missed)));

  const Child follower(command);
  ASSERT_TRUE(reaches(follower, miner.tip()));
  EXPECT_EQ(follower.events("tip")[0]["hash"], old_tip.hex());
  for (const auto& block : missed) {
    const auto file = runner::block_file(rig.path("blocks"), block->hash());
    EXPECT_TRUE(eventually([&] { return exists(file); }));
  }
}

TEST_F(Commands, ACutOffFollowerSaysSoAndRecovers) {
  rig.start();
  const Child follower(
      rig.client("follow", {"--announcements", "--on-stale", R"(echo "it is $TESSERA_STATE")"}));
  ASSERT_TRUE(turns(follower, "fresh"));
  EXPECT_EQ(follower.last("announce", "hash"), kRegtest.genesis.hash().hex());
  rig.stop();
  ASSERT_TRUE(turns(follower, "stale"));
  EXPECT_TRUE(eventually([&] { return follower.err().ends_with("it is stale\n"); }));
  rig.start();
  EXPECT_TRUE(turns(follower, "fresh"));
}

TEST_F(Commands, SubmitChecksEveryFileBeforeItSendsAny) {
  start_with_prefix();
  const ledger::Hash tip = miner.tip();
  const std::string good = rig.save(miner.mine().bytes);
  const auto flawed = [&](miner::Flaw flaw) {
    return rig.save(miner.mine({.parent = tip, .bytes = 2000, .flaw = flaw}).bytes);
  };
  expect_exit(rig.client("submit", {good, rig.path("absent")}), 2, "absent");
  expect_exit(rig.client("submit", {good, rig.deployment().roster_file()}), 2, "roster.toml");
  expect_exit(rig.client("submit", {good, flawed(miner::Flaw::no_work)}), 1, "proof of work");
  expect_exit(rig.client("submit", {flawed(miner::Flaw::bad_signature)}), 1, "signature");
  EXPECT_TRUE(reaches(Child(rig.client("follow")), tip));
}

TEST_F(Commands, OneRelayAloneTakesEveryBlockButSavesNone) {
  start_with_prefix();
  rig.stop(1);
  const Words files = rig.save(mine_chain(miner, 5));
  expect_exit(rig.client("submit", {"--relay", "1", "--timeout", "0.5"}, files), 3,
              "no relay answered");
  expect_exit(rig.client("submit", {"--relay", "0", "--timeout", "3"}, files), 3, "only relay 0");
  EXPECT_TRUE(reaches(Child(rig.client("follow")), miner.tip()));
}

TEST_F(Commands, BadArgumentsAreNamed) {
  const std::string block = rig.save(miner.mine().bytes);
  const std::string relay_key = rig.deployment().relay_dir(0) / "relay.key";
  expect_exit(rig.client("submit", {"--relay", "2", block}), 2, "no such relay");
  expect_exit(rig.client("submit", {"--timeout", "-1", block}), 2, "--timeout");
  expect_exit(rig.client("submit", {"--key", relay_key, block}), 2, "belongs to no pool");
  expect_exit(rig.client("follow", {"--bind", "here"}), 2, "--bind");
  expect_exit(rig.client("follow", {"--blocks", block}), 2, "cannot make the directory");
  expect_exit(rig.client("follow", {"--blokcs"}), 2, "--blokcs");
  expect_exit(rig.client("bridge", {"--listen", "0", "--rpc", "0.0.0.0:0"}), 2,
              "--rpc-credentials");
}

}  // namespace
}  // namespace tessera
