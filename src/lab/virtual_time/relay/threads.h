// The threads of a process in virtual time. Each has a core of its own, unless they are told to
// share some.
//
// A thread is a function that takes a turn: all of it happens at the turn's start, and the thread
// is then busy for as long as the turn was charged. What it sends leaves as far into the turn as
// its charges had got. To model another thread, add() its turn, and wake() it when it gets work.
#pragma once

#include <deque>
#include <map>

#include "model/costs.h"
#include "virtual_time/engine.h"

namespace tessera::virtual_time {

// By the name of the threads.
using BusyTimes = std::map<std::string, Duration>;

class Thread {
 public:
  // Returns when it wants its next turn: any time up to `now` to go straight on, or kNever to sleep
  // until it is woken.
  using Turn = std::function<Instant(Thread& self, Instant now)>;

  Thread(Turn turn, Duration& busy, Instant start)
      : turn_(std::move(turn)), busy_(busy), free_at_(start), due_(start) {}

  void wake(Instant at) { due_ = std::min(due_, after_sleeping_until(at)); }
  // In its own turn: afterwards nothing wakes it for so long.
  void nap(Duration time) { nap_ = time; }

 private:
  friend class Threads;
  Instant after_sleeping_until(Instant at) const {
    return at == kNever ? kNever : at <= free_at_ ? free_at_ : at + model::cost::kWakeUp;
  }

  Turn turn_;
  Duration& busy_;
  Duration nap_{};
  Instant free_at_;
  Instant due_;
};

class Threads {
 public:
  // They first run at `start`. The references must outlive it.
  Threads(Part& machine, BusyTimes& busy, Instant start)
      : machine_(machine), busy_(busy), start_(start) {}

  Thread& add(const std::string& name, Thread::Turn turn) {
    return threads_.emplace_back(std::move(turn), busy_[name], start_);
  }

  Instant next_turn() const {
    Instant next = kNever;
    for (const Thread& thread : threads_) next = std::min(next, thread.due_);
    return paused ? kNever : next;
  }
  void take_turn() {
    Thread& thread = *std::ranges::min_element(threads_, {}, &Thread::due_);
    const Instant now = machine_.now();
    thread.due_ = kNever;
    const Instant wanted = thread.turn_(thread, now);
    const Duration cost = machine_.take_charges();
    thread.busy_ += cost;
    if (shared_cores > 0)
      cores_free_at_ =
          std::max(cores_free_at_, now) + from_seconds(to_seconds(cost) / shared_cores);
    // Time must pass, or a thread that never rests would stop it.
    thread.free_at_ = std::max(now + std::max<Duration>(cost, 100ns), cores_free_at_) +
                      std::exchange(thread.nap_, {});
    thread.due_ = thread.after_sleeping_until(std::min(wanted, thread.due_));
  }

  bool paused = false;
  // If not 0, a thread is busy until so many cores have done its turn and all earlier ones.
  double shared_cores = 0;

 private:
  Part& machine_;
  BusyTimes& busy_;
  Instant start_;
  Instant cores_free_at_ = kLongAgo;
  std::deque<Thread> threads_;
};

}  // namespace tessera::virtual_time
