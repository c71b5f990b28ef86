// The library as another project meets it: installed, found by CMake, and linked into the example.
#include "client_cli/rig.h"

namespace tessera {
namespace {

TEST(InstalledLibrary, BuildsTheExampleWhichFollowsRealRelays) {
  Rig rig(2);
  for (const Words& step :
       std::vector<Words>{{TESSERA_CMAKE, "--install", TESSERA_BUILD_DIR, "--component", "library",
                           "--prefix", rig.path("usr")},
                          {TESSERA_CMAKE, "-G", "Ninja", "-S",
                           std::string(TESSERA_SOURCE_DIR) + "/examples/wait_for_height", "-B",
                           rig.path("build"), "-DCMAKE_PREFIX_PATH=" + rig.path("usr"),
                           std::string("-DCMAKE_CXX_COMPILER=") + TESSERA_COMPILER,
                           std::string("-DCMAKE_CXX_FLAGS=") + TESSERA_FLAGS},
                          {TESSERA_CMAKE, "--build", rig.path("build")}}) {
    Child child(step);
    ASSERT_EQ(child.wait(), 0) << child.out() << child.err();
  }

  rig.start();
  miner::Miner miner = small_miner();
  const miner::Mined last = miner.mine({.bytes = 5000});
  ASSERT_TRUE(rig.submit(rig.save(miner.prefix())));
  ASSERT_TRUE(rig.submit({rig.save(last.bytes)}));
  Child example({rig.path("build/wait_for_height"), rig.deployment().roster_file(),
                 std::to_string(last.height)});
  EXPECT_EQ(example.wait(), 0) << example.err();
  EXPECT_EQ(example.out(),
            fmt::format("block {} at height {} has {} transactions\n", last.hash.hex(), last.height,
                        last.block->transactions().size()));
}

}  // namespace
}  // namespace tessera
