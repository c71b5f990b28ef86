// Open bugs that show only in large runs. Set TESSERA_FULL_SIZE to run them, one at a time, on 32
// idle cores.

#include <fmt/core.h>

#include <thread>

#include "e2e/process.h"
#include "lab_cli/results.h"
#include "support/known_bug.h"
#include "support/paths.h"

namespace tessera::e2e {
namespace {

class FullSize : public lab::ResultsTest {
 protected:
  void SetUp() override {
    if (secure_getenv("TESSERA_FULL_SIZE") == nullptr)
      GTEST_SKIP() << "TESSERA_FULL_SIZE is not set";
  }

  // The bug makes clients late, by 5 s at most. Every other promise must hold.
  void expect_late_clients(std::string_view bug, const std::string& scenario,
                           const Command& flags) {
    Command command{"tessera-lab", "run", TESSERA_SOURCE_DIR "/scenarios/" + scenario, "--out",
                    folder_ / "out"};
    command.insert(command.end(), flags.begin(), flags.end());
    // Process::wait() has too little patience.
    for (Process lab(command); lab.running();) std::this_thread::sleep_for(1s);
    const Json result = summary();
    fmt::print("longest wait: {} ms\n", result["client_wait_ms"].dump());
    ASSERT_THAT(result["void"], testing::IsEmpty());
    known_bug_in_real_time(
        bug, [&] { EXPECT_EQ(result["violations"], Json::array()); },
        [&] {
          for (const Json& violation : result["violations"])
            EXPECT_TRUE(violation["promise"] == "P2" || violation["promise"] == "P7") << violation;
          EXPECT_LE(result["client_wait_ms"], 10'000);
        });
  }
};

TEST_F(FullSize, AModestAmbushMakesNoAdmittedNodeLate) {
  expect_late_clients("deadline-1", "flood/ambush-modest.toml", {});
}

TEST_F(FullSize, CorruptServersMakeNobodyLate) {
  expect_late_clients("deadline-2", "world-attack-corrupt.toml", {});
}

TEST_F(FullSize, ABacklogThatUnevenPortsCanCarryArrivesInTime) {
  expect_late_clients("deadline-5", "load/hijack-end-uneven.toml", {});
}

// About one seed in fifty shows it, and which does changes with any change of timing.
TEST_F(FullSize, ABlockThatEntersByAPortThatDropsPacketsIsInTime) {
  Process sim({"tessera-sim", "--crowd", "slow-entry", "--port", "packets", "--seed", "124",
               "--count", "48", "--max-failures", "48", "--threads", "8"});
  while (sim.running()) std::this_thread::sleep_for(1s);
  const std::string out = sim.out();
  known_bug_in_real_time(
      "deadline-6", [&] { EXPECT_THAT(out, testing::HasSubstr("\n0 of 48 seeds failed")); },
      [&] {
        EXPECT_THAT(out, testing::ContainsRegex("\n[0-4] of 48 seeds failed"));
        EXPECT_THAT(out, testing::Not(testing::ContainsRegex("never=[1-9]|[1-9]0* with a wrong")));
      });
}

TEST_F(FullSize, TheLastClientsOfTwoLargeBlocksAreInTime) {
  expect_late_clients("deadline-57", "scale/twentieth-of-whole-network.toml", {"--virtual"});
}

}  // namespace
}  // namespace tessera::e2e
