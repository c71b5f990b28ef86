#include "runner/submit_queue.h"

#include "runner/chains.h"

namespace tessera::runner {
namespace {

class SubmitQueueTest : public testing::Test {
 protected:
  ledger::BlockPtr next() {
    const auto submission = queue.next();
    return submission ? submission->block : nullptr;
  }

  std::vector<ledger::BlockPtr> chain = small_miner().prefix();
  SubmitQueue queue;
};

TEST_F(SubmitQueueTest, ABlockWaitsForTheOneBeforeItInItsLaneOnly) {
  for (const size_t i : {0, 2, 4}) queue.push(0, {chain[i]});
  EXPECT_EQ(next(), chain[0]);
  EXPECT_EQ(next(), nullptr);
  queue.push(1, {chain[9]});
  EXPECT_EQ(next(), chain[9]);
  queue.delivered(chain[0]->hash());
  EXPECT_EQ(next(), chain[2]);
  EXPECT_EQ(next(), nullptr);
  queue.ended(chain[2]->hash());
  EXPECT_EQ(next(), chain[4]);
}

TEST_F(SubmitQueueTest, AChildStartsRightBehindItsParent) {
  for (const size_t i : {0, 1, 3}) queue.push(0, {chain[i]});
  EXPECT_EQ(next(), chain[0]);
  EXPECT_EQ(next(), chain[1]);
  EXPECT_EQ(next(), nullptr);
}

TEST_F(SubmitQueueTest, ABlockUnderWayIsShared) {
  queue.push(0, {chain[0]});
  queue.push(1, {chain[0]});
  queue.push(1, {chain[2]});
  EXPECT_EQ(next(), chain[0]);
  EXPECT_EQ(next(), nullptr);
  EXPECT_EQ(queue.ended(chain[0]->hash()).size(), 2);
  EXPECT_EQ(next(), chain[2]);
}

}  // namespace
}  // namespace tessera::runner
