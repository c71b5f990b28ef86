// The yardstick must measure what it says.
#include "sim/lines.h"

#include <gmock/gmock.h>

namespace tessera::sim {
namespace {

TEST(Yardstick, ACleanLineTakesAboutItsFloorAndOneCopy) {
  for (const bool upload : {false, true}) {
    const LineResult result = run_line({.upload = upload, .way = {.mbit = 10}});
    EXPECT_NEAR(to_seconds(result.line.floor()), 1.3, 0.02);
    for (const Duration took : result.took) EXPECT_NEAR(to_seconds(took), 1.35, 0.1) << upload;
    EXPECT_NEAR(result.copies, 1.1, 0.1) << upload;
  }
}

TEST(Yardstick, EachFaultCostsTime) {
  const auto took = [](const WayShape& way) { return run_line({.blocks = 1, .way = way}).worst(); };
  const Duration clean = took({.mbit = 20});
  EXPECT_GT(took({.mbit = 20, .loss = 0.1, .loss_run = 4}), clean + 50ms);
  EXPECT_GT(took({.mbit = 20, .reordering = 80ms}), clean + 50ms);
  EXPECT_GT(took({.mbit = 20, .growth = 400ms}), clean + 300ms);
  EXPECT_GT(took({.mbit = 20, .rival = true}), clean + 50ms);
}

TEST(Yardstick, ASeedGivesTheSameRunEachTime) {
  EXPECT_EQ(summary(run_line(LineCase::draw(8))), summary(run_line(LineCase::draw(8))));
}

}  // namespace
}  // namespace tessera::sim
