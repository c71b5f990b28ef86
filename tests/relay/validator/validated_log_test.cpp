#include "validator/validated_log.h"

#include "runner/chains.h"

namespace tessera::validator {
namespace {

TEST(ValidatedLog, KeepsReplacedBlocksForGoodAndOthersForAWhile) {
  const Scratch scratch;
  const auto blocks = small_miner().prefix();
  const std::array<ledger::Height, 4> heights{7, 7, 7 + ValidatedLog::kHeights, 7};
  for (size_t i = 0; i < heights.size(); ++i)
    ValidatedLog(scratch / "log").add(*blocks[i], heights.at(i));
  ValidatedLog log(scratch / "log");
  for (size_t i = 0; i <= heights.size(); ++i)
    EXPECT_EQ(log.has(*blocks[i]), i == 0 || i == 2) << i;
}

TEST(ValidatedLog, GoesOnOnceItsFolderCanBeWritten) {
  const Scratch scratch;
  const auto blocks = small_miner().prefix();
  ValidatedLog log(scratch / "later/log");
  log.add(*blocks[0], 1);
  EXPECT_FALSE(log.has(*blocks[0]));
  create_directory(scratch / "later");
  log.add(*blocks[1], 2);
  EXPECT_TRUE(ValidatedLog(scratch / "later/log").has(*blocks[1]));
}

}  // namespace
}  // namespace tessera::validator
