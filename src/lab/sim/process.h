// A simulated machine's clocks, and a process on it that can be paused and killed.
#pragma once

#include <deque>

#include "sim/scheduler.h"

namespace tessera::sim {

// The true date at which every run begins.
inline constexpr WallTime kStartDate{std::chrono::seconds{1'800'000'000}};

// What a miner with a right clock puts in a header.
inline uint32_t block_time(Time time) {
  return static_cast<uint32_t>((kStartDate + time).time_since_epoch() / 1s);
}

struct Clock {
  const Scheduler& scheduler;
  Duration uptime_at_zero{};
  Duration skew{};  // of the wall clock

  Instant now() const { return Instant{uptime_at_zero + scheduler.now()}; }
  WallTime wall() const {
    return kStartDate + std::chrono::floor<std::chrono::milliseconds>(scheduler.now() + skew);
  }
};

// What one turn of an event loop costs.
inline constexpr Duration kTurn = 20us;

// Drives protocol logic as a daemon does: what is waiting first, then advance().
class Process {
 public:
  using Action = Scheduler::Action;

  // `advance` returns when it is next due. `on_power_cut` is called when the disk's power fails in
  // the middle of a step, and must kill the process.
  Process(Scheduler& scheduler, const Clock& clock, std::function<Instant()> advance,
          Action on_power_cut = {});

  void start();
  // Nothing that was posted before will run.
  void kill();
  void pause() { paused_ = alive_; }
  void resume();

  bool alive() const { return alive_; }
  bool running() const { return alive_ && !paused_; }

  // Runs `action` and then advance(): at once, or when a pause ends.
  void post(const Action& action);
  void post_after(Duration delay, Action action);
  // The same, but a paused process keeps only a socket buffer's worth.
  void post_datagram(const Action& action);

  // From a post() to the advance() after it. What comes meanwhile is read in the same turn.
  Duration batch_time = kTurn;

 private:
  void wake_at(Time time);
  void run(const Action& action);

  Scheduler& scheduler_;
  const Clock& clock_;
  std::function<Instant()> advance_;
  Action on_power_cut_;
  bool alive_ = false;
  bool paused_ = false;
  uint64_t life_ = 0;
  Time wake_ = kForever;
  uint32_t spins_ = 0;
  std::deque<Action> waiting_;
};

}  // namespace tessera::sim
