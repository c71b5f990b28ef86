#include "transfer/tracker.h"

#include <gtest/gtest.h>

#include "transfer/fixtures.h"

namespace tessera::transfer {
namespace {

class Tracking : public testing::Test, protected Fetcher::Owner, protected Tracker::Owner {
  void on_download_ended(const Fetcher::Job& /*job*/, Instant /*now*/) override {}
  bool wants(const ledger::Entry& entry) const override { return entry.height > 0; }
};

// Behind full ports all clients stall at once, and their questions must not fill the ports further.
TEST_F(Tracking, AsksEverMoreRarelyAboutAStalledBlock) {
  const ledger::ChainParams chain = ledger::ChainParams::tessera();
  const PreparedBlock prepared(
      miner::Miner(chain, {.seed = 1, .block_bytes = 1000}).prefix().front());
  ledger::HeaderTree tree(chain);
  Assembler assembler(nullptr);
  Fetcher fetcher(assembler, *this, false);
  Tracker tracker(tree, fetcher, *this, false);
  Recorder out;
  const auto relay = std::make_shared<Source>(
      Source{wire::Channel{.outbox = &out}, std::make_shared<Link>(), true, PathEstimator(40ms)});
  tracker.set_relays({{0, {relay}}});
  tracker.advance({}, wall_now());
  tracker.on_holdings(0, {.tip = prepared.info(), .height = 1}, {}, {});

  const auto questions_between = [&](Duration from, Duration to) {
    for (Duration at = from; at < to; at += 10ms) tracker.advance(Instant{at}, wall_now());
    return out.take().size();
  };
  EXPECT_EQ(questions_between(0s, 1s), 1U);
  EXPECT_LE(questions_between(1s, 30s), 5U);
  EXPECT_GE(questions_between(30s, 60s), 2U);
}

}  // namespace
}  // namespace tessera::transfer
