#include "transfer/serve/dispatcher.h"

#include <gmock/gmock.h>

#include "transfer/fixtures.h"

namespace tessera::transfer {
namespace {

TEST(Dispatcher, ACancelledJobSendsNothingAndLeavesTheOthersInOrder) {
  Recorder outbox;
  wire::Channel channel{.outbox = &outbox};
  auto plan = std::make_shared<SendPlan>(sample_prepared());
  plan->add(wire::Part::body, {{0, wire::kPieceBytes}});
  Dispatcher dispatcher(kWireBytesPerDatagram);
  std::vector<int> opened;
  std::vector<uint64_t> jobs(5);
  for (int i = 0; i < 5; ++i) {
    jobs[i] = dispatcher.enqueue(channel, plan, 1, [&, i](wire::Channel&) { opened.push_back(i); });
  }
  for (const int i : {3, 0, 3, 0}) dispatcher.cancel(jobs[i]);
  EXPECT_EQ(dispatcher.backlog(), 3s);
  for (Instant now{}; now != kNever;) now = dispatcher.advance(now);
  dispatcher.cancel(jobs[4]);
  EXPECT_THAT(opened, testing::ElementsAre(1, 2, 4));
  EXPECT_EQ(outbox.take().size(), 3U);
  EXPECT_EQ(dispatcher.backlog(), 0s);
}

}  // namespace
}  // namespace tessera::transfer
