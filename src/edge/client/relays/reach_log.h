// Which routes to one relay answer polls, for the client's reports. Nothing else goes by it.
//
// A client leaves an address that fails, and never uses most of the spare ones. So it also probes:
// one route of all relays in kProbeGap, and sooner those that have missed an answer.
#pragma once

#include "wire/reach.h"

namespace tessera::client {

class ReachLog {
 public:
  // That adds a twentieth to an idle client's polls of eight relays.
  static constexpr Duration kProbeGap = 6s;
  static constexpr Duration kSuspectsGap = 2s;
  // A route that polls have taken within this needs no probe.
  static constexpr Duration kIdle = 10s;

  struct Route {
    Instant asked = kLongAgo;
    Instant answered = kLongAgo;
    Instant missed_since = kNever;
    uint32_t misses = 0;  // in a row, with the poll that is under way

    wire::Reach::Mark mark(Instant now) const {
      if (misses >= 2 && now - 3s >= missed_since) return wire::Reach::Mark::lost;
      return now < answered + 15s ? wire::Reach::Mark::reached : wire::Reach::Mark::untried;
    }
    // The earliest is probed first. One miss may be chance, so the second try is soon.
    Instant probe_at() const { return asked + (misses == 1 ? kSuspectsGap : kIdle); }
  };

  explicit ReachLog(size_t routes = 0) : routes_(routes) {}

  const std::vector<Route>& routes() const { return routes_; }

  void on_asked(size_t index, Instant now) {
    Route& route = routes_.at(index);
    route.asked = now;
    route.missed_since = std::min(route.missed_since, now);
    ++route.misses;
  }

  void on_answered(size_t index, Instant now) {
    const bool was_away = std::ranges::none_of(
        routes_, [&](const Route& each) { return each.mark(now) == wire::Reach::Mark::reached; });
    // The relay may have been down, so what its other routes have missed says nothing.
    for (Route& each : routes_) {
      if (was_away && each.mark(now) == wire::Reach::Mark::lost) each = {each.asked, each.answered};
    }
    routes_.at(index) = {routes_.at(index).asked, now};
  }

 private:
  std::vector<Route> routes_;
};

}  // namespace tessera::client
