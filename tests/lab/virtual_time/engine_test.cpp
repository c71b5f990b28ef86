#include <gmock/gmock.h>

#include "virtual_time/relay/threads.h"

namespace tessera::virtual_time {
namespace {

constexpr Duration kDelay = 1ms;

// Passes each packet on to a drawn part, and keeps a digest of all that it saw, in order.
class Gossip final : public Part {
 public:
  Gossip(Engine& engine, std::vector<Gossip*>& all)
      : Part(engine), all_(all), dice_(1, all.size()) {
    all.push_back(this);
  }

  uint64_t digest = 0;
  uint64_t received = 0;

 private:
  void receive(Packet* packet) override {
    EXPECT_GE(packet->at, now());
    digest = model::scramble(digest + packet->owner + packet->at.time_since_epoch().count());
    ++received;
    pass_on(packet);
  }
  Instant run(Instant /*end*/) override {
    for (; tokens_ > 0; --tokens_) pass_on(pool().take(1));
    return kNever;
  }
  void pass_on(Packet* packet) {
    packet->owner = static_cast<uint32_t>(dice_.roll() ^ digest);
    packet->at = now() + kDelay;
    hand_over(*all_[packet->owner % all_.size()], packet);
    // Long enough for the engine to use its other threads.
    for (const Instant until = monotonic_now() + 2us; monotonic_now() < until;) {
    }
  }

  std::vector<Gossip*>& all_;
  model::SmallDice dice_;
  int tokens_ = 10;
};

std::vector<uint64_t> gossip_on(unsigned threads) {
  std::vector<Gossip*> parts;
  Engine engine(kDelay, threads);
  while (parts.size() < 20) engine.add<Gossip>(parts);
  engine.run_until(engine.now() + 100 * kDelay);
  std::vector<uint64_t> digests;
  uint64_t received = 0;
  for (const Gossip* part : parts) {
    digests.push_back(part->digest);
    received += part->received;
  }
  EXPECT_EQ(received, 20U * 10 * 99);
  return digests;
}

TEST(Engine, GivesTheSameRunOnAnyNumberOfThreads) {
  const std::vector<uint64_t> alone = gossip_on(1);
  EXPECT_EQ(gossip_on(2), alone);
  EXPECT_EQ(gossip_on(7), alone);
}

class Machine final : public Part {
 public:
  explicit Machine(Engine& engine) : Part(engine), threads(*this, busy, engine.now()) {}

  BusyTimes busy;
  Threads threads;

 private:
  void receive(Packet* /*packet*/) override {}
  Instant run(Instant end) override {
    for (; threads.next_turn() < end; threads.take_turn()) advance_to(threads.next_turn());
    return threads.next_turn();
  }
};

TEST(Engine, ThrowsWhatAPartHasThrown) {
  Engine engine(kDelay, 2);
  engine.add<Machine>().threads.add(
      "failing", [](Thread&, Instant) -> Instant { throw std::runtime_error("failed"); });
  EXPECT_THROW(engine.run_until(engine.now() + 1s), std::runtime_error);
}

TEST(Threads, EachIsBusyForWhatItIsChargedAndHoldsUpNoOther) {
  Engine engine(kDelay, 1);
  auto& machine = engine.add<Machine>();
  std::map<Duration, int> turns;
  for (const Duration cost : {3ms, 10ms}) {
    machine.threads.add("busy", [&, cost](Thread&, Instant now) {
      machine.charge(cost);
      ++turns[cost];
      return now;
    });
  }
  engine.run_until(engine.now() + 30ms);
  EXPECT_EQ(turns[3ms], 10);
  EXPECT_EQ(turns[10ms], 3);
  EXPECT_EQ(machine.busy["busy"], 60ms);
}

TEST(Threads, OneThatIsWokenRunsAfterItsNapAndNotWhilePaused) {
  Engine engine(kDelay, 1);
  const Instant start = engine.now();
  auto& machine = engine.add<Machine>();
  std::vector<Duration> turns;
  Thread& thread = machine.threads.add("napping", [&](Thread& self, Instant now) {
    turns.push_back(now - start);
    self.nap(5ms);
    return kNever;
  });
  const auto wake_at = [&](Duration at) {
    engine.run_until(start + at);
    thread.wake(engine.now());
    machine.wake();
  };
  wake_at(1ms);
  wake_at(20ms);
  wake_at(30ms);
  machine.threads.paused = true;
  wake_at(40ms);
  machine.threads.paused = false;
  engine.run_until(start + 1s);
  const Duration nap = 5ms + 100ns;
  EXPECT_THAT(turns, testing::ElementsAre(0ms, nap, 20ms + model::cost::kWakeUp, 40ms));
}

}  // namespace
}  // namespace tessera::virtual_time
