#include "transfer/serve/send_queue.h"

#include <gmock/gmock.h>

#include "transfer/fixtures.h"

namespace tessera::transfer {
namespace {

TEST(SendQueue, ACancelledJobSendsNothingAndLeavesTheOthersInOrder) {
  Recorder outbox;
  wire::Channel channel{.outbox = &outbox};
  auto plan = std::make_shared<SendPlan>(sample_prepared());
  plan->add(wire::Part::body, {{0, wire::kPieceBytes}});
  Pacer port(kWireBytesPerDatagram);
  SendQueue queue(port, {});
  std::vector<int> opened;
  std::vector<uint64_t> jobs(5);
  for (int i = 0; i < 5; ++i) {
    jobs[i] = queue.push({channel, plan, 1, [&, i](wire::Channel&) { opened.push_back(i); }});
  }
  for (const int i : {3, 0, 3, 0}) queue.cancel(jobs[i]);
  EXPECT_EQ(queue.backlog(), 3s);
  for (Instant now{}; now != kNever;) now = queue.advance(now);
  queue.cancel(jobs[4]);
  EXPECT_THAT(opened, testing::ElementsAre(1, 2, 4));
  EXPECT_EQ(outbox.take().size(), 3U);
  EXPECT_EQ(queue.backlog(), 0s);
}

}  // namespace
}  // namespace tessera::transfer
