// The best way to the relays that works, and when to say that it has changed.
//
// A way works while it leads to a relay that hears half of the roster. A change is told once the
// told way has not been the best for kSettling, so a lost poll, or a lucky one during a hijack,
// tells nothing. Ways that are lost together are missed one by one, so something must also have
// been answered in that time. A client that is fresh is never told `none`, and one that was told
// `none` hears of any way at once. Nothing that the client does depends on what is told.
#pragma once

#include <optional>
#include <string_view>

#include "base/time.h"
#include "client/status.h"

namespace tessera::client {

// The best first.
enum class Route : uint8_t { relay, neighbours, one_way, tcp, hidden, none };
inline constexpr size_t kRoutes = static_cast<size_t>(Route::none) + 1;
// The enumerator's name.
std::string_view to_string(Route route);
// The same in plain words.
std::string_view explain(Route route);

// Which ways work at this moment.
struct Ways {
  bool relay = false;
  bool neighbours = false;
  bool one_way = false;
  bool hidden = false;
  bool tcp = false;
  Instant shown = kNever;  // when the last question was sent that any of them has answered
};

class RouteWatch {
 public:
  // A way is in doubt after a poll and its repeat are lost. This allows for two more rounds.
  static constexpr Duration kSettling = 2s;

  // Returns whether route() has changed. It needs no wake-up of its own, since polls go on.
  bool update(const Ways& ways, std::optional<Status> status, Instant now);
  // Nothing in the first seconds, until it is known.
  std::optional<Route> route() const { return told_; }

 private:
  std::optional<Route> told_;
  Instant differs_since_ = kNever;
};

}  // namespace tessera::client
