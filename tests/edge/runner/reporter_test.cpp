#include "runner/reporter.h"

#include <future>

#include "runner/chains.h"
#include "runner/memory_file.h"
#include "transfer/header_chains.h"

namespace tessera::runner {
namespace {

using enum client::Status;
using testing::ElementsAre;

class ReporterTest : public testing::Test, public client::Listener {
 protected:
  void on_tip(const ledger::Entry& entry) override { at_tip(entry); }
  void on_diagnosis(const client::Diagnosis& diagnosis) override { reason = diagnosis.reason; }
  void on_status(client::Status status) override {
    const std::scoped_lock lock(mutex);
    statuses.push_back(status);
    changed.notify_all();
  }
  std::vector<client::Status> wait_for_statuses(size_t count) {
    std::unique_lock lock(mutex);
    changed.wait_for(lock, 60s, [&] { return statuses.size() >= count; });
    return statuses;
  }
  // Makes the next write of the state wait for the disk, until the result is destroyed.
  std::shared_ptr<void> stall_disk() {
    create_directories(scratch / "state/memory/in the way");
    auto released = std::make_shared<std::promise<void>>();
    options.on_state_error = [this, done = released->get_future().share()](std::string_view) {
      stalled.set_value();
      done.wait();
    };
    return released;
  }

  void report(Reporter& reporter, const ledger::BlockPtr& block) {
    tree.add(block->header(), WallTime::max());
    const ledger::Entry& entry = *tree.find(block->hash());
    reporter.on_header(entry);
    reporter.on_block(block, entry);
    reporter.on_tip(entry);
    reporter.flush(now);
  }
  client::Deliveries stored_record() const {
    return decode_memory(read_file(scratch / "state/memory"), "memory").record;
  }

  Scratch scratch;
  std::vector<ledger::BlockPtr> chain = small_miner().prefix();
  ledger::HeaderTree tree{kRegtest};
  State state{scratch / "state", {.chain = kRegtest}};
  Options options{.blocks = scratch / "blocks"};
  std::function<void(const ledger::Entry&)> at_tip = [](const ledger::Entry&) {};
  Instant now{1h};
  std::promise<void> stalled;
  std::atomic<client::Reason> reason = client::Reason::none;
  std::mutex mutex;
  std::condition_variable changed;
  std::vector<client::Status> statuses;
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
  Reporter reporter(&state, options, *this, Runner::Delivery::after_disk, [] {});
  for (size_t i = 0; i < 5; ++i) report(reporter, chain[i]);
  all_reported.set_value();
  reporter.finish();
  EXPECT_EQ(tips, 5);
}

TEST_F(ReporterTest, ATipOnABranchThatTheStateHadLeftOutIsStoredWithIt) {
  const ledger::Entry* side = transfer::grow(tree, tree.root(), 5, 1);
  const ledger::Entry* first = transfer::grow(tree, tree.root(), 1200);
  for (uint32_t tag = 2; tag < HeaderLog::kKeptHeights; ++tag)
    transfer::grow(tree, tree.root(), 1, tag);
  Reporter reporter(&state, options, *this, Runner::Delivery::after_disk, [] {});
  reporter.replace_headers({tree, *first});
  for (int i = 0; i < 1200; ++i) reporter.on_header(*(side = transfer::grow(tree, side, 1, 1)));
  reporter.on_tip(*side);
  reporter.finish();
  const HeaderLog log(scratch / "state/headers", kRegtest, ledger::Anchor::genesis(kRegtest));
  EXPECT_EQ(log.content().tip->hash, side->hash);
}

TEST_F(ReporterTest, AForgottenTreeOutlastsTheNewsThatWaitsForTheFirstTip) {
  struct : client::Listener {
    void on_tip_announced(const ledger::Entry& /*entry*/) override { heard += "announced "; }
    void on_forgotten(const std::shared_ptr<const ledger::HeaderTree>& /*old*/) override {
      heard += "forgotten";
    }
    std::string heard;
  } listener;
  auto old = std::make_shared<ledger::HeaderTree>(kRegtest);
  const ledger::Entry* announced = transfer::grow(*old, old->root(), 2);
  Reporter reporter(&state, options, listener, Runner::Delivery::after_disk, [] {});
  reporter.await_tip(*announced->parent, now);
  reporter.on_tip_announced(*announced);
  reporter.on_forgotten(std::exchange(old, nullptr));
  report(reporter, chain[0]);
  reporter.finish();
  EXPECT_EQ(listener.heard, "announced forgotten");
}

TEST_F(ReporterTest, NoBlockCountsAsDeliveredUnlessTheListenersFileIsSynced) {
  options.sync_listener = [] { throw std::system_error(EIO, std::generic_category()); };
  Reporter reporter(&state, options, *this, Runner::Delivery::after_disk, [] {});
  report(reporter, chain[0]);
  reporter.remember({.record = client::Deliveries::up_to(tree, *tree.best())});
  EXPECT_THROW(reporter.finish(), std::system_error);
  EXPECT_FALSE(exists(scratch / "state/memory"));
}

TEST_F(ReporterTest, AFailedWriteEndsTheRunAndItsTipIsNeverReported) {
  at_tip = [](const ledger::Entry&) { ADD_FAILURE(); };
  bool failed = false;
  Reporter reporter(&state, options, *this, Runner::Delivery::after_disk, [&] { failed = true; });
  create_directories(block_file(scratch / "blocks", chain[0]->hash()) / "in the way");
  report(reporter, chain[0]);
  report(reporter, chain[1]);
  EXPECT_THAT([&] { reporter.finish(); },
              testing::ThrowsMessage<std::system_error>(testing::HasSubstr("cannot write")));
  EXPECT_TRUE(failed);
}

TEST_F(ReporterTest, BadNewsOvertakesASlowDiskAndFreshWaitsForItsTip) {
  auto stall = stall_disk();
  size_t tips = 0;
  at_tip = [&](const ledger::Entry&) { ++tips; };
  Reporter reporter(&state, options, *this, Runner::Delivery::after_disk, [] {});
  const auto turn = [&](client::Status status) {
    reporter.on_diagnosis({status});
    reporter.flush(now);
  };
  reporter.remember({.downlink_bytes_per_s = 1});
  turn(fresh);
  stalled.get_future().wait();
  report(reporter, chain[0]);
  turn(isolated);
  turn(fresh);
  EXPECT_THAT(wait_for_statuses(2), ElementsAre(fresh, isolated));
  reporter.flush(now += UserStatus::kOverdueAfter);
  EXPECT_THAT(wait_for_statuses(3), ElementsAre(fresh, isolated, stale));
  EXPECT_EQ(tips, 0);
  EXPECT_EQ(reason, client::Reason::slow_disk);

  stall.reset();
  while (wait_for_statuses(0).size() < 4) reporter.flush(now);
  EXPECT_EQ(tips, 1);
  EXPECT_THAT(statuses, ElementsAre(fresh, isolated, stale, fresh));
}

TEST_F(ReporterTest, AListenerThatHearsAtOnceNeverWaitsForTheState) {
  options.blocks.clear();
  auto stall = stall_disk();
  Reporter reporter(&state, options, *this, Runner::Delivery::at_once, [] { ADD_FAILURE(); });
  reporter.remember({.downlink_bytes_per_s = 1});
  reporter.flush(now);
  stalled.get_future().wait();
  report(reporter, chain[0]);
  for (size_t bytes = 0; bytes <= kMaxBacklogBytes; bytes += chain[0]->bytes().size()) {
    reporter.on_block(chain[0], *tree.best());
    reporter.flush(now);
  }
  reporter.on_diagnosis({fresh});
  reporter.flush(now + 1h);
  EXPECT_THAT(statuses, ElementsAre(fresh));
  stall.reset();
}

TEST_F(ReporterTest, AStateThatCouldNotBeWrittenIsWrittenLater) {
  const auto obstacle = scratch / "state/memory";
  create_directories(obstacle / "in the way");
  std::vector<std::string> causes;
  options.on_state_error = [&](std::string_view cause) {
    causes.emplace_back(cause);
    if (cause.empty()) return;
    remove_all(obstacle);
    stalled.set_value();
  };
  Reporter reporter(&state, options, *this, Runner::Delivery::at_once, [] { ADD_FAILURE(); });
  reporter.remember({.downlink_bytes_per_s = 1});
  reporter.flush(now);
  stalled.get_future().wait();
  reporter.remember({.downlink_bytes_per_s = 2});
  reporter.finish();
  EXPECT_THAT(causes, ElementsAre(testing::HasSubstr("memory"), ""));
  EXPECT_TRUE(is_regular_file(obstacle));
}

TEST_F(ReporterTest, BlocksDoNotCountAsDeliveredWhileTheListenerHasThemQueued) {
  options.listener_is_done = [] { return false; };
  Reporter reporter(&state, options, *this, Runner::Delivery::after_disk, [] {});
  report(reporter, chain[0]);
  reporter.remember({.record = client::Deliveries::up_to(tree, *tree.best())});
  reporter.finish();
  EXPECT_TRUE(exists(block_file(scratch / "blocks", chain[0]->hash())));
  EXPECT_FALSE(exists(scratch / "state/memory"));
}

TEST_F(ReporterTest, BlocksDoNotCountAsDeliveredIfAListenerThatHearsAtOnceThrows) {
  at_tip = [](const ledger::Entry&) { throw std::runtime_error("its database is down"); };
  Reporter reporter(&state, options, *this, Runner::Delivery::at_once, [] {});
  reporter.remember({.downlink_bytes_per_s = 1});
  EXPECT_THROW(report(reporter, chain[0]), std::runtime_error);
  reporter.finish();
  EXPECT_FALSE(exists(scratch / "state/memory"));
}

TEST_F(ReporterTest, ADebtThatGoesAheadOfTheListenerCountsNoBlockAsDelivered) {
  options.listener_is_done = [] { return false; };
  Reporter reporter(&state, options, *this, Runner::Delivery::after_disk, [] {});
  for (size_t i = 0; i < 3; ++i) report(reporter, chain[i]);
  client::Deliveries record = client::Deliveries::up_to(tree, *tree.best());
  record.add(*tree.best());
  reporter.begin_record({.record = record});
  reporter.finish();
  for (const ledger::Entry* entry : tree.entries_from(1))
    EXPECT_TRUE(stored_record().owes(tree, *entry)) << entry->height;
}

TEST_F(ReporterTest, AMemoryFromBeforeTheStartFellDoesNotRaiseItAgain) {
  Reporter reporter(&state, options, *this, Runner::Delivery::after_disk, [] {});
  reporter.remember({.record = client::Deliveries({.start = 60})});
  reporter.begin_record({.record = client::Deliveries({.start = 20})});
  reporter.finish();
  EXPECT_EQ(stored_record().values().start, 20);
}

TEST_F(ReporterTest, ReceivingWaitsAtTheBacklogsLimitAndSaysStaleFirst) {
  options.blocks.clear();
  auto stall = stall_disk();
  Reporter reporter(&state, options, *this, Runner::Delivery::after_disk, [] {});
  reporter.remember({.downlink_bytes_per_s = 1});
  reporter.flush(now);
  stalled.get_future().wait();
  report(reporter, chain[0]);
  for (size_t bytes = 0; bytes <= kMaxBacklogBytes; bytes += chain[0]->bytes().size()) {
    reporter.on_block(chain[0], *tree.best());
  }
  const auto flushed = std::async(std::launch::async,
                                  [&] { reporter.flush(now + UserStatus::kOverdueAfter - 1ms); });
  EXPECT_THAT(wait_for_statuses(1), ElementsAre(stale));
  EXPECT_EQ(flushed.wait_for(20ms), std::future_status::timeout);
  stall.reset();
}

}  // namespace
}  // namespace tessera::runner
