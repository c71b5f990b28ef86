#include "client/route.h"

#include <algorithm>
#include <array>

namespace tessera::client {
namespace {

Route best_of(const Ways& ways) {
  if (ways.relay) return Route::relay;
  if (ways.neighbours) return Route::neighbours;
  if (ways.one_way) return Route::one_way;
  if (ways.tcp) return Route::tcp;
  return ways.hidden ? Route::hidden : Route::none;
}

}  // namespace

std::string_view to_string(Route route) {
  constexpr std::array<std::string_view, kRoutes> kNames{"relay", "neighbours", "one_way",
                                                         "tcp",   "hidden",     "none"};
  return kNames.at(static_cast<size_t>(route));
}

std::string_view explain(Route route) {
  constexpr std::array<std::string_view, kRoutes> kMeanings{
      "a relay answers",
      "no relay is in reach, so blocks come and go through other clients",
      "the relays are heard but not reached, so blocks leave through other clients",
      "no relay is in reach, so blocks come and go by TCP, through a serving client",
      "only a hidden address works",
      "no way leads to a relay that hears half of the roster",
  };
  return kMeanings.at(static_cast<size_t>(route));
}

bool RouteWatch::update(const Ways& ways, std::optional<Status> status, Instant now) {
  const Route best = best_of(ways);
  differs_since_ = best == told_ ? kNever : std::min(differs_since_, now);
  if (best == told_) return false;
  if (best == Route::none && status.value_or(Status::fresh) == Status::fresh) return false;
  // At the start, a neighbour may merely be quicker than the relays.
  const bool at_once = told_ ? told_ == Route::none : best == Route::relay;
  const bool settled =
      now >= differs_since_ + kSettling && (best == Route::none || ways.shown >= differs_since_);
  if (!at_once && !settled) return false;
  told_ = best;
  differs_since_ = kNever;
  return true;
}

}  // namespace tessera::client
