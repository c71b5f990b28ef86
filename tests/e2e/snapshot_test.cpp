// Starting a new relay without the chain's history.
#include <fstream>

#include "config/roster_file.h"
#include "e2e/network.h"

namespace tessera::e2e {
namespace {

class Snapshot : public Network {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(bring_up(2));
    early_ = extend(3, 100'000);
    const miner::Mined tip = extend(10);
    ASSERT_TRUE(advertises(0, tip.hash));
    ASSERT_THAT(operate("snapshot", 0, {"--depth", "5", "--update-roster"}),
                Exits(0, fmt::format("at height {};", tip.height - 5)));
  }
  void join(std::string_view settings = "retain_blocks = 100\n") {
    ASSERT_THAT(edit_roster("add-relay", prepare_relay(2)), Succeeds());
    std::ofstream(files_.relay_file(2), std::ios::app) << settings;
    reload_all();
    start(2);
  }
  bool logs(std::string_view text) const {
    return eventually([&] { return relays_.at(2).err().find(text) != std::string::npos; });
  }

  miner::Mined early_;
};

TEST_F(Snapshot, ANewRelayStartsFromItAndValidatesOnTop) {
  join();
  EXPECT_TRUE(advertises(2, miner_->tip()));
  EXPECT_TRUE(logs("from relay 0's snapshot"));
  EXPECT_THAT(relays_.at(2).err(), testing::Not(testing::HasSubstr(early_.hash.hex())));
  const miner::Mined flawed = miner_->mine({.bytes = 3000, .flaw = miner::Flaw::missing_input});
  EXPECT_THAT(submit({flawed.bytes}, {"--relay", "2"}), Exits(1, "an input is unknown"));

  crash(2);
  start(2);
  const miner::Mined block = extend(1, 100'000, {"--relay", "2"});
  EXPECT_TRUE(advertises(2, block.hash));
  crash(0);
  crash(1);
  EXPECT_TRUE(Follower(files_.roster_file()).reaches(block));
}

TEST_F(Snapshot, IsPassedOverByARelayThatKeepsEveryBlock) {
  join("");
  EXPECT_TRUE(advertises(2, miner_->tip()));
  EXPECT_EQ(status(2)["store"]["lowest_block"], 1);
}

using Retention = Network;

TEST_F(Retention, ARelayThatKeepsEveryBlockWaitsForThePeerThatMayHaveThem) {
  ASSERT_NO_FATAL_FAILURE(bring_up(3, "retain_blocks = 100\n"));
  for (const size_t relay : {1, 2}) {
    crash(relay);
    replace_in(files_.relay_file(relay), "retain_blocks = 100", "");
    start(relay);
  }
  extend(350, 1000);
  ASSERT_NO_FATAL_FAILURE(extend_until_pruned({0}));
  ASSERT_TRUE(advertises(1, miner_->tip()));
  ASSERT_THAT(operate("snapshot", 0, {"--update-roster"}), Succeeds());
  crash(1);
  crash(2);
  std::filesystem::remove_all(files_.data_dir(2));
  start(2);
  EXPECT_TRUE(eventually([&] {
    return status(2).value("held_back_because", "").find("relay 1 is not heard") !=
           std::string::npos;
  }));
  start(1);
  EXPECT_TRUE(advertises(2, miner_->tip()));
  EXPECT_EQ(status(2)["store"]["lowest_block"], 1);
}

TEST_F(Retention, ARelayThatLostItsDiskRejoinsPeersThatDroppedOldBlocks) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2, "retain_blocks = 100\n"));
  const Follower witness(files_.roster_file());
  extend(350, 1000);
  ASSERT_NO_FATAL_FAILURE(extend_until_pruned({0}));
  const ledger::Hash tip = miner_->tip();
  ASSERT_TRUE(witness.hears_from(1, tip));
  ASSERT_THAT(operate("snapshot", 0, {"--update-roster"}), Succeeds());
  crash(1);
  std::filesystem::remove_all(files_.data_dir(1));
  start(1);
  EXPECT_TRUE(advertises(1, tip));
  const miner::Mined next = extend(1, 3000, {"--relay", "1"});
  EXPECT_TRUE(witness.reaches(next));
  EXPECT_TRUE(Follower(files_.roster_file()).reaches(next));
}

TEST_F(Retention, ARelayThatWasDownForLongerSaysSoAndRecoversOnceTheRosterNamesASnapshot) {
  ASSERT_NO_FATAL_FAILURE(bring_up(3, "retain_blocks = 100\n"));
  ASSERT_TRUE(advertises(2, extend(3).hash));
  crash(2);
  extend(350, 1000);
  ASSERT_NO_FATAL_FAILURE(extend_until_pruned({0, 1}));
  start(2);
  const auto says = [&](std::string_view words) {
    return eventually(
        [&] { return status(2).value("held_back_because", "").find(words) != std::string::npos; });
  };
  EXPECT_TRUE(says("its peers have pruned the blocks that it needs"));
  EXPECT_TRUE(says("name a recent snapshot in the roster"));

  ASSERT_THAT(operate("snapshot", 1, {"--depth", "20", "--update-roster"}), Succeeds());
  ASSERT_THAT(operate("reload", 2), Succeeds());
  EXPECT_TRUE(advertises(2, miner_->tip()));
  EXPECT_TRUE(advertises(2, extend(1, 3000, {"--relay", "2"}).hash));
  EXPECT_EQ(status(2)["held_back_because"], "");
}

TEST_F(Snapshot, ARelayThatIsBehindKeepsItsBlocksWhileAPeerCanContinueThem) {
  ASSERT_THAT(edit_roster("add-relay", prepare_relay(2)), Succeeds());
  reload_all();
  start(2);
  ASSERT_TRUE(advertises(2, miner_->tip()));
  crash(1);
  extend(30);
  ASSERT_THAT(operate("snapshot", 0, {"--depth", "1", "--update-roster"}), Succeeds());
  start(1);
  EXPECT_TRUE(advertises(1, miner_->tip()));
  EXPECT_EQ(status(1)["store"]["lowest_block"], 1);
}

using Scrub = Network;

TEST_F(Scrub, MendsABlockThatNobodyReads) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  const miner::Mined victim = extend(1, 20'000);
  ASSERT_TRUE(advertises(0, extend(10).hash));
  const std::filesystem::path log = files_.data_dir(0) / "blocks-00000001.log";
  const Bytes before = read_file(log);
  const auto place = std::ranges::search(before, victim.bytes).begin() - before.begin();
  std::fstream(log).seekp(place + 10'000) << "rot";

  EXPECT_TRUE(eventually([&] { return status(0)["store"]["scrub"]["faults_found"] == 1; }));
  EXPECT_TRUE(eventually([&] { return status(0)["store"]["damaged_blocks"] == 0; }));
  // Nothing is written behind damage, so the sound copy begins the next log.
  const Bytes next_log = read_file(files_.data_dir(0) / "blocks-00000002.log");
  EXPECT_FALSE(std::ranges::search(next_log, victim.bytes).empty());
  EXPECT_THAT(operate("status", 0), Exits(0, "faults 1, blocks still damaged 0"));
}

TEST_F(Retention, ALongRunIsSavedButNotOnceItsOldestBlocksAreDropped) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2, "retain_blocks = 100\n"));
  Command submit_all{"tessera-client", "submit", "--roster", files_.roster_file()};
  for (int i = 0; i < 350; ++i)
    submit_all.push_back(block_file(miner_->mine({.bytes = 1000}).bytes));
  ASSERT_THAT(run(submit_all), Succeeds());
  ASSERT_NO_FATAL_FAILURE(restart_pruned({0, 1}));
  ASSERT_THAT(operate("snapshot", 0, {"--depth", "340"}), Exits(2, "no block is held"));
  submit_all.insert(submit_all.end(), {"--timeout", "5"});
  EXPECT_THAT(run(submit_all), Exits(3, "keep none so old"));
}

TEST_F(Retention, FollowersThatAreNewOrWereAwayForLongerStillReachTheTip) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2, "retain_blocks = 100\n"));
  const Command with_state{"--state", scratch_ / "state"};
  ASSERT_TRUE(Follower(files_.roster_file(), with_state).reaches(extend()));
  extend(350, 1000);
  ASSERT_NO_FATAL_FAILURE(restart_pruned({0, 1}));
  const miner::Mined tip = last_extended_;  // from before the restart
  const Follower returned(files_.roster_file(), with_state);
  const Follower newcomer(files_.roster_file());
  EXPECT_TRUE(returned.reaches(tip));
  EXPECT_TRUE(newcomer.reaches(tip));
  const miner::Mined next = extend();
  for (const Follower* follower : {&returned, &newcomer}) {
    EXPECT_TRUE(follower->reaches(next));
    EXPECT_TRUE(follower->becomes("fresh"));
  }
}

TEST_F(Snapshot, IsTheSameOnEveryRelay) {
  const wire::RosterSnapshot named = config::load_roster(files_.roster_file())->snapshot.value();
  ASSERT_TRUE(advertises(1, miner_->tip()));
  EXPECT_THAT(operate("snapshot", 1, {"--block", named.anchor.header.hash().hex()}),
              Exits(0, config::to_text(named)));
  EXPECT_THAT(operate("snapshot", 1), Exits(2, "choose a smaller --depth"));
}

TEST_F(Snapshot, OneWithAnotherDigestIsRefusedAndTheChainIsReplayed) {
  wire::Roster roster = *config::load_roster(files_.roster_file());
  roster.snapshot->digest.bytes.back() ^= 1;
  config::save_roster(files_.roster_file(), roster);
  join();
  EXPECT_TRUE(logs("does not have the roster's digest"));
  EXPECT_TRUE(advertises(2, miner_->tip()));
}

}  // namespace
}  // namespace tessera::e2e
