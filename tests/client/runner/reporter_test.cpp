#include "runner/reporter.h"

#include <future>

#include "runner/chains.h"

namespace tessera::runner {
namespace {

class ReporterTest : public testing::Test, public client::Listener {
 protected:
  void on_tip(const ledger::Entry& entry) override { at_tip(entry); }

  void report(Reporter& reporter, const ledger::BlockPtr& block) {
    tree.add(block->header(), WallTime::max());
    const ledger::Entry& entry = *tree.find(block->hash());
    reporter.on_header(entry);
    reporter.on_block(block, entry);
    reporter.on_tip(entry);
    reporter.flush();
  }

  Scratch scratch;
  std::vector<ledger::BlockPtr> chain = small_miner().prefix();
  ledger::HeaderTree tree{kRegtest};
  State state{scratch / "state", {.chain = kRegtest}};
  std::function<void(const ledger::Entry&)> at_tip;
};

TEST_F(ReporterTest, TheBlockAndTheTipAreOnDiskBeforeTheListenerHearsAndItDelaysNobody) {
  std::promise<void> all_reported;
  size_t tips = 0;
  at_tip = [&](const ledger::Entry& entry) {
    if (tips == 0) all_reported.get_future().wait();
    EXPECT_TRUE(std::ranges::equal(read_file(block_file(scratch / "blocks", entry.hash)),
                                   chain[tips++]->bytes()));
    // What a restart at this moment would find.
    write_file(scratch / "copy", read_file(scratch / "state/headers"));
    const HeaderLog log(scratch / "copy", kRegtest, ledger::Anchor::genesis(kRegtest));
    EXPECT_GE(log.content().tip->work, entry.work);
  };
  Reporter reporter(&state, scratch / "blocks", *this, Runner::Delivery::after_disk, {});
  for (size_t i = 0; i < 5; ++i) report(reporter, chain[i]);
  all_reported.set_value();
  reporter.finish();
  EXPECT_EQ(tips, 5);
}

TEST_F(ReporterTest, AFailedWriteEndsTheRunAndItsTipIsNeverReported) {
  at_tip = [](const ledger::Entry&) { ADD_FAILURE(); };
  bool failed = false;
  Reporter reporter(&state, scratch / "blocks", *this, Runner::Delivery::after_disk,
                    [&] { failed = true; });
  create_directories(block_file(scratch / "blocks", chain[0]->hash()) / "in the way");
  report(reporter, chain[0]);
  report(reporter, chain[1]);
  EXPECT_THAT([&] { reporter.finish(); },
              testing::ThrowsMessage<std::system_error>(testing::HasSubstr("cannot write")));
  EXPECT_TRUE(failed);
}

TEST(Worker, PostWaitsAtTheLimit) {
  std::atomic<int> done = 0;
  Worker worker(10);
  const auto slow = [&] {
    std::this_thread::sleep_for(20ms);
    ++done;
  };
  worker.post(slow, 10);
  worker.post(slow, 10);
  EXPECT_GE(done, 1);
  worker.drain();
  EXPECT_EQ(done, 2);
}

}  // namespace
}  // namespace tessera::runner
