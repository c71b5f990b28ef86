#include "runner/submit_queue.h"

#include "runner/chains.h"

namespace tessera::runner {
namespace {

using State = client::SubmitResult::State;

class SubmitQueueTest : public testing::Test {
 protected:
  ledger::BlockPtr next() {
    const auto submission = queue.next(now);
    return submission ? submission->block : nullptr;
  }

  // Returns how many submitters are told.
  size_t end(size_t block, State state = State::timed_out) {
    return queue.ended({chain[block]->hash(), state}, now).size();
  }

  Instant now{1h};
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
  end(2, State::saved);
  EXPECT_EQ(next(), chain[4]);
}

TEST_F(SubmitQueueTest, AnEndlessTimeoutLiesInTheFuture) {
  queue.push(0, {chain[0], {.timeout = Duration::max()}});
  const Duration timeout = queue.next(now).value().options.timeout;
  EXPECT_GT(timeout, std::chrono::years(1));
  EXPECT_LT(timeout, Instant::max() - now);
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
  EXPECT_EQ(end(0, State::saved), 2);
  EXPECT_EQ(next(), chain[2]);
}

TEST_F(SubmitQueueTest, ALaterSubmitterHasItsWholeTimeUnlessTheBlockIsJudgedOrWithdrawn) {
  for (const size_t i : {0, 1, 2}) queue.push(0, {chain[i]});
  while (next()) continue;
  now += 50s;
  for (const size_t i : {0, 1, 2}) queue.push(1, {chain[i]});
  EXPECT_EQ(next(), nullptr);
  now += 10s;
  EXPECT_EQ(end(0), 1);
  EXPECT_EQ(end(1, State::rejected), 2);
  queue.withdraw(chain[2]->hash());
  EXPECT_EQ(end(2), 2);
  EXPECT_EQ(queue.next(now).value().options.timeout, 50s);
  EXPECT_EQ(next(), nullptr);
}

TEST_F(SubmitQueueTest, OneThatTakesOverGoesOnItsOwnTermsAndTheEarlierOneGoesOnAfterIt) {
  queue.push(0, {chain[0]});
  EXPECT_EQ(next(), chain[0]);
  queue.push(1, {chain[0], {.first = {2}, .timeout = 3s}, nullptr, true});
  EXPECT_TRUE(queue.next(now).value().takes_over);
  EXPECT_EQ(end(0), 0);
  const SubmitQueue::Submission own = queue.next(now).value();
  EXPECT_FALSE(own.takes_over);
  EXPECT_EQ(own.options.first, std::vector<wire::RelayId>{2});
  now += own.options.timeout;
  EXPECT_EQ(end(0), 1);
  EXPECT_EQ(queue.next(now).value().options.timeout, 57s);
}

}  // namespace
}  // namespace tessera::runner
