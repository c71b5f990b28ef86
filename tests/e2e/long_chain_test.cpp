// What a follower tells of a chain that it does not read whole.
#include "miner/long_chain.h"

#include <thread>

#include "config/roster_file.h"
#include "e2e/network.h"
#include "runner/runner.h"
#include "runner/state.h"
#include "support/paths.h"
#include "wire/checkpoint.h"

namespace tessera::e2e {
namespace {

using testing::ElementsAre;

class LongChain : public Network {
 protected:
  Command follow() const {
    return {"tessera-client", "follow",           "--roster",      files_.roster_file(),
            "--state",        scratch_ / "state", "--block-events"};
  }
  ledger::Height stored_root() const {
    return runner::State(scratch_ / "state", *config::load_roster(files_.roster_file()))
        .headers()
        ->root()
        ->height;
  }
  // The votes follow the blocks by a round trip or two.
  bool certifies_the_last_checkpoint(size_t relay, const miner::Mined& tip) const {
    const auto file = files_.relay_dir(relay) / "data/certificate";
    return eventually([&] {
      return exists(file) && Reader(read_file(file)).get<ledger::Anchor>().height ==
                                 wire::checkpoint_height(tip.height);
    });
  }
  static bool reports(const Process& follower, std::string_view event, const ledger::Hash& block) {
    return eventually([&] {
      const std::vector<Json> events = follower.events(event);
      return !events.empty() && events.back().at("hash") == block.hex();
    });
  }
};

TEST_F(LongChain, ANewFollowerStartsAtACheckpointWithTheTrueHeightAndWork) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2, "", miner::long_chain_params()));
  const miner::Mined tip = extend(700, 0);
  for (const size_t relay : {0, 1}) ASSERT_TRUE(advertises(relay, tip.hash));
  for (const size_t relay : {0, 1}) ASSERT_TRUE(certifies_the_last_checkpoint(relay, tip));
  const auto line = [](std::string_view event, const miner::Mined& block) {
    return Json{{"event", event},
                {"hash", block.hash.hex()},
                {"height", block.height},
                {"work", block.work.hex()}};
  };

  Process follower(follow());
  ASSERT_TRUE(reports(follower, "tip", tip.hash));
  const miner::Mined next = extend();
  ASSERT_TRUE(reports(follower, "tip", next.hash));
  EXPECT_THAT(follower.events("tip"), ElementsAre(line("tip", tip), line("tip", next)));
  ASSERT_THAT(follower.stop(), Succeeds());
  EXPECT_GT(stored_root(), 500);
}

TEST_F(LongChain, RelaysSignTheCheckpointAgainWithTheirNewKeys) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2, "", miner::long_chain_params()));
  const miner::Mined tip = extend(700, 0);
  for (const size_t relay : {0, 1}) {
    ASSERT_TRUE(advertises(relay, tip.hash));
    const std::string next =
        first_line(run({"tessera-relay", "keygen", files_.relay_dir(relay) / "next.key"}).out);
    replace_in(files_.relay_file(relay), "\"relay.key\"", "\"relay.key\", \"next.key\"");
    ASSERT_THAT(edit_roster("next-key", {"--relay", std::to_string(relay), "--key", next}),
                Succeeds());
    reload_all();
    ASSERT_THAT(edit_roster("promote", {"--relay", std::to_string(relay)}), Succeeds());
    reload_all();
  }
  // The votes take a round trip or two, during which a new client reads the whole chain.
  EXPECT_TRUE(eventually([&] {
    std::filesystem::remove_all(scratch_ / "state");
    Process follower(follow());
    return reports(follower, "tip", tip.hash) && follower.stop().code == 0 && stored_root() > 500;
  }));
}

TEST_F(LongChain, TheCertificateOutlastsARestartOfAllWhenNoMajorityComesBack) {
  ASSERT_NO_FATAL_FAILURE(bring_up(4, "", miner::long_chain_params()));
  const miner::Mined tip = extend(700, 0);
  for (const size_t relay : {0, 1}) ASSERT_TRUE(advertises(relay, tip.hash));
  ASSERT_TRUE(certifies_the_last_checkpoint(0, tip));
  for (const size_t relay : {0, 1, 2, 3}) crash(relay);
  for (const size_t relay : {0, 1}) start(relay);
  for (const size_t relay : {0, 1}) ASSERT_TRUE(advertises(relay, tip.hash));
  Process follower(follow());
  ASSERT_TRUE(reports(follower, "tip", tip.hash));
  ASSERT_THAT(follower.stop(), Succeeds());
  EXPECT_GT(stored_root(), 500);
}

TEST_F(LongChain, AClaimThatTheSecondReleaseStoredIsNeverPrinted) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2, "", ledger::ChainParams::regtest()));
  copy(std::filesystem::path(TESSERA_SOURCE_DIR) / "tests/edge/runner/release-0.2.0/provisional",
       scratch_ / "state");
  const miner::Mined tip = extend();
  for (const size_t relay : {0, 1}) ASSERT_TRUE(advertises(relay, tip.hash));
  for (const size_t blocks : {1, 0}) {
    Process follower(follow());
    ASSERT_TRUE(reports(follower, "tip", tip.hash));
    ASSERT_THAT(follower.stop(), Succeeds());
    EXPECT_EQ(follower.events("tip").size(), 1);
    EXPECT_EQ(follower.events("block").size(), blocks);
  }
}

TEST_F(LongChain, AFollowerThatWasAwayReportsTheGapAndDeliversAllAboveIt) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2, "retain_blocks = 100\n", miner::long_chain_params()));
  const miner::Mined last_seen = extend();
  for (const size_t relay : {0, 1}) ASSERT_TRUE(advertises(relay, last_seen.hash));
  {
    Process before(follow());
    ASSERT_TRUE(reports(before, "tip", last_seen.hash));
    ASSERT_THAT(before.stop(), Succeeds());
  }
  extend(350, 0);
  ASSERT_NO_FATAL_FAILURE(restart_pruned({0, 1}));
  const int height = status(0)["tip"]["height"];
  const auto lowest_at = [&](size_t relay) -> int {
    return status(relay)["store"]["lowest_block"];
  };
  const int lowest = std::min(lowest_at(0), lowest_at(1));

  const Process follower(follow());
  ASSERT_TRUE(eventually([&] {
    return !follower.events("gap").empty() &&
           std::ssize(follower.events("block")) > height - lowest;
  }));
  EXPECT_THAT(follower.events("gap"), ElementsAre(Json{{"event", "gap"},
                                                       {"from_height", last_seen.height + 1},
                                                       {"to_height", lowest - 1}}));
  std::multiset<int> expected;
  std::multiset<int> delivered;
  for (int each = lowest; each <= height; ++each) expected.insert(each);
  for (const Json& block : follower.events("block"))
    delivered.insert(block.at("height").get<int>());
  EXPECT_EQ(delivered, expected);
}

// It dawdles over the tips, so that the trees which they are of are long replaced.
struct SlowListener final : client::Listener {
  void on_tip(const ledger::Entry& entry) override {
    std::this_thread::sleep_for(5ms);
    EXPECT_EQ(entry.parent->hash, entry.header.parent);
    height = entry.height;
  }
  void on_forgotten(const std::shared_ptr<const ledger::HeaderTree>& old) override {
    forgotten.push_back(old);
  }

  std::atomic<ledger::Height> height = 0;
  std::vector<std::weak_ptr<const ledger::HeaderTree>> forgotten;
};

TEST_F(LongChain, ARunnerFreesOldHeadersOnceItsListenerIsDoneAndItsStateFollows) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2, "", miner::long_chain_params()));
  const runner::Options options{.roster = config::load_roster(files_.roster_file()),
                                .state = scratch_ / "state",
                                .kept_heights = 20};
  SlowListener listener;
  ledger::Height height = 0;
  {
    runner::Runner runner(options, listener);
    std::thread running([&] { runner.run(); });
    for (int round = 0; round < 6; ++round) {
      height = extend(25, 0).height;
      EXPECT_TRUE(eventually([&] { return listener.height == height; }));
    }
    runner.stop();
    running.join();
    EXPECT_GE(listener.forgotten.size(), 3);
    for (const auto& tree : listener.forgotten) EXPECT_TRUE(tree.expired());
  }
  const runner::Runner again(options, listener);
  EXPECT_THAT(height - again.root().height, testing::AllOf(testing::Ge(20), testing::Le(70)));
}

// It asks for its first block again whenever that comes.
struct Refetcher final : client::Listener {
  void on_block(const ledger::BlockPtr& /*block*/, const ledger::Entry& entry) override {
    if (!first) first = entry.hash;
    if (entry.hash != first) return;
    runner->fetch(entry.hash, [this] { unknown = true; });
    ++fetches;
  }

  runner::Runner* runner = nullptr;
  std::optional<ledger::Hash> first;
  std::atomic<size_t> fetches = 0;
  std::atomic<bool> unknown = false;
};

TEST_F(LongChain, AFetchIsAnsweredThoughItsHeaderIsForgottenMeanwhile) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2, "", miner::long_chain_params()));
  Refetcher listener;
  runner::Runner runner({.roster = config::load_roster(files_.roster_file()), .kept_heights = 20},
                        listener, runner::Runner::Delivery::at_once);
  listener.runner = &runner;
  extend(1, 0);
  std::thread running([&] { runner.run(); });
  EXPECT_TRUE(eventually([&] { return listener.fetches > 1; }));
  extend(50, 0);
  EXPECT_TRUE(eventually([&] { return listener.unknown.load(); }));
  runner.stop();
  running.join();
}

}  // namespace
}  // namespace tessera::e2e
