#include "transfer/serve/send_queue.h"

#include <gmock/gmock.h>

#include "transfer/send_queue_model.h"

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

// How long a queue with half of a port takes for a second's worth of that port.
Duration time_to_fill(bool beside_others) {
  Recorder outbox;
  wire::Channel channel{.outbox = &outbox};
  auto plan = std::make_shared<SendPlan>(sample_prepared());
  plan->add(wire::Part::body, {{0, wire::kPieceBytes}});
  constexpr int kPerSecond = 10'000;
  Pacer port(kPerSecond * kWireBytesPerDatagram);
  SendQueue queue(port, {.part = 0.5, .lead = 7ms, .fills = true});
  for (int i = 0; i < kPerSecond; ++i) queue.push({channel, plan, 1, nullptr});
  Instant now{};
  for (Instant next = now; next != kNever; next = queue.advance(now)) {
    now = next;
    while (beside_others && port.free_at() < now + 2ms) port.charge(kWireBytesPerDatagram, now);
  }
  return now - Instant{};
}

TEST(SendQueue, OneThatFillsTakesItsPartAndWhatOthersLeave) {
  EXPECT_NEAR(to_seconds(time_to_fill(false)), 1, 0.15);
  EXPECT_NEAR(to_seconds(time_to_fill(true)), 2, 0.15);
}

TEST(SendQueue, SendsWhatItsModelDoesAtItsRate) {
  Tally met = play_seeds<SendQueueModel>(200, 1000);
  for (const char* name : {"evicted", "expired", "finished before a better one"})
    EXPECT_GT(met[name], 100U) << name;
}

class SendQueues : public testing::Test {
 protected:
  void push_blocks(SendQueue& queue, int count) {
    auto plan = std::make_shared<SendPlan>(sample_prepared());
    plan->add(wire::Part::body, {{0, sample_prepared()->info().body_bytes}});
    for (int i = 0; i < count; ++i) queue.push({channel, plan, 1, nullptr});
  }

  Recorder outbox;
  wire::Channel channel{.outbox = &outbox, .to_client = true};
};

TEST_F(SendQueues, OfTwoOnOnePortTheOneWithTheLongerLeadGoesFirst) {
  Pacer port(mbit_to_bytes_per_s(100));
  SendQueue patient(port, {.lead = 1ms});
  SendQueue eager(port, {.lead = 20ms});
  push_blocks(patient, 4);
  push_blocks(eager, 4);
  Instant now{};
  for (; !eager.idle(); now += 1ms) {
    patient.advance(now);
    eager.advance(now);
  }
  EXPECT_LT(patient.bytes_sent(), eager.bytes_sent() / 10);
  for (Instant next = now; next != kNever; next = patient.advance(now)) now = next;
  EXPECT_EQ(patient.bytes_sent(), eager.bytes_sent());
  EXPECT_GE(port.free_at() - Instant{}, port.time_for(2 * eager.bytes_sent()) - 1ms);
}

TEST_F(SendQueues, OneCallSendsABoundedAmountHoweverWideThePort) {
  Pacer port(1e15);
  SendQueue queue(port, {});
  push_blocks(queue, 100);
  EXPECT_EQ(queue.advance(Instant{}), Instant{});
  EXPECT_GT(queue.size(), 50U);
  EXPECT_LT(queue.size(), 100U);
}

}  // namespace
}  // namespace tessera::transfer
