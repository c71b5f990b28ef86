// The library as another project meets it: installed, found by CMake, and linked into the example.
#include "client_cli/rig.h"
#include "support/paths.h"

namespace tessera::e2e {
namespace {

using InstalledLibrary = Rig;

TEST_F(InstalledLibrary, BuildsTheExampleWhichFollowsRealRelays) {
  for (const Command& step : std::vector<Command>{
           {foreign(TESSERA_CMAKE), "--install", TESSERA_BUILD_DIR, "--component", "library",
            "--prefix", scratch_ / "usr"},
           {foreign(TESSERA_CMAKE), "-G", "Ninja", "-S",
            std::string(TESSERA_SOURCE_DIR) + "/examples/wait_for_height", "-B", scratch_ / "build",
            "-DCMAKE_PREFIX_PATH=" + (scratch_ / "usr").string(),
            std::string("-DCMAKE_CXX_COMPILER=") + TESSERA_COMPILER,
            std::string("-DCMAKE_CXX_FLAGS=") + TESSERA_FLAGS},
           {foreign(TESSERA_CMAKE), "--build", scratch_ / "build"}}) {
    ASSERT_THAT(run(step), Succeeds());
  }

  start_relays();
  miner::Miner miner = small_miner();
  const miner::Mined last = miner.mine({.bytes = 5000});
  ASSERT_THAT(submit_all(miner.prefix()), Succeeds());
  ASSERT_THAT(submit({last.bytes}), Succeeds());
  Process example({foreign(scratch_ / "build/wait_for_height"), files_.roster_file(),
                   std::to_string(last.height)});
  EXPECT_THAT(example.wait(), Succeeds());
  EXPECT_EQ(example.out(),
            fmt::format("block {} at height {} has {} transactions\n", last.hash.hex(), last.height,
                        last.block->transactions().size()));
}

}  // namespace
}  // namespace tessera::e2e
