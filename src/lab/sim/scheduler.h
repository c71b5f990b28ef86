// Virtual time. Events run in order of time, and at equal times in the order scheduled.
#pragma once

#include <algorithm>
#include <functional>
#include <tuple>
#include <vector>

#include "scenario/spans.h"

namespace tessera::sim {

// True time since the run began. No simulated machine's clock shows it.
using Time = Duration;
using scenario::kForever;

class Scheduler {
 public:
  using Action = std::function<void()>;

  Time now() const { return now_; }
  bool stopped() const { return stopped_; }

  void at(Time time, Action action) {
    events_.push_back({std::max(time, now_), scheduled_++, std::move(action)});
    std::push_heap(events_.begin(), events_.end(), later);
  }
  void after(Duration delay, Action action) { at(now_ + delay, std::move(action)); }
  // Runs `action` now and then every `period`, until `end`.
  void every(Duration period, Time end, Action action) {
    if (now_ >= end) return;
    action();
    after(period, [=, this, action = std::move(action)]() mutable {
      every(period, end, std::move(action));
    });
  }

  void run_until(Time end) {
    while (!stopped_ && !events_.empty() && events_.front().time <= end) {
      std::pop_heap(events_.begin(), events_.end(), later);
      const Event event = std::move(events_.back());
      events_.pop_back();
      now_ = event.time;
      event.action();
    }
    if (!stopped_) now_ = std::max(now_, end);
  }
  // No further event runs.
  void stop() { stopped_ = true; }

 private:
  struct Event {
    Time time;
    uint64_t order;
    Action action;
  };
  static constexpr auto later = [](const Event& a, const Event& b) {
    return std::tie(a.time, a.order) > std::tie(b.time, b.order);
  };

  std::vector<Event> events_;
  Time now_{};
  uint64_t scheduled_ = 0;
  bool stopped_ = false;
};

}  // namespace tessera::sim
