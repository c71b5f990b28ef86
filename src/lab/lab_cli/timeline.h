// A run's clock, and the things to do by it.
#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "check/history.h"
#include "scenario/spans.h"
#include "swarm/venue.h"

namespace tessera::lab {

// Tells the time since the first block. Any thread may use it.
class RunClock {
 public:
  // The venue must outlive it.
  explicit RunClock(swarm::Venue& venue = swarm::this_host())
      : venue_(venue), origin_(venue.now() + scenario::kForever / 2) {}

  swarm::Venue& venue() const { return venue_; }
  // Until this is called, it is long before the first block.
  void set_origin(Instant first_block) { origin_ = first_block; }
  Instant instant(Duration at) const { return origin_.load() + at; }
  Duration at(Instant instant) const { return instant - origin_.load(); }
  Duration now() const { return at(venue_.now()); }

 private:
  swarm::Venue& venue_;
  std::atomic<Instant> origin_;
};

check::Record lag_record(Duration at, std::string_view part, Duration lag);

class Timeline {
 public:
  // Actions with the same time run in the order added.
  void add(Duration at, std::function<void()> action) { actions_.emplace(at, std::move(action)); }
  // At the span's beginning and at its end.
  void add(scenario::Span span, const std::function<void(Duration at)>& action);
  void repeat(scenario::Span span, Duration period, const std::function<void()>& action);

  Duration first() const { return actions_.begin()->first; }
  // Returns at `end`, with the record of how late an action began at worst.
  check::Record run(const RunClock& clock, Duration end);

 private:
  std::multimap<Duration, std::function<void()>> actions_;
};

}  // namespace tessera::lab
