// What one peer's heartbeats still tell when few of them arrive, as from a port that overflows.
//
// They count whether or not they echo a stamp. A peer is *faint* if they show that it hears
// nothing, or have just broken off, or have lately done so and come again: it may run, and its
// clients hear as little of it. Its new announcements tell as much of its life and its tip. After
// 12 s without either it is taken for dead.
#pragma once

#include <boost/circular_buffer.hpp>

#include "wire/statements.h"

namespace tessera::slowpath {

// A lost forward is made good by the next heartbeat, well within the mesh's 2 s.
inline constexpr Duration kBeatPeriod = 150ms;

class Trickle {
 public:
  void on_heartbeat(const wire::Holdings& holdings, bool echoes, Instant arrived);
  void on_announcement(const wire::Holdings& holdings, Instant arrived);
  void on_inquiry(Instant arrived) { inquired_ = arrived; }

  // It still asks what a restarted relay asks, and so announces nothing.
  bool resyncs(Instant now) const;
  bool is_faint(Instant now) const;
  bool is_dead(Instant now) const;
  // It is faint, and may have announced a block since so long ago that no word may outlast it.
  bool may_hide_a_block(Instant now) const;
  // Over half of the recent ones have arrived, as on what the promises call a path.
  bool is_path(Instant now) const;

  const wire::Holdings& holdings() const { return holdings_; }
  // When the peer was last known to have less work than those.
  Instant seen_without() const { return seen_without_; }
  Instant last_word() const { return last_word_; }

 private:
  bool came_back(Instant now) const;

  boost::circular_buffer<Instant> arrivals_{16};
  wire::Holdings holdings_;
  Instant seen_without_ = kLongAgo;
  Instant last_word_ = kLongAgo;
  Instant break_ended_ = kLongAgo;
  Instant inquired_ = kLongAgo;
  bool breaks_recur_ = false;
  bool deaf_ = false;
};

}  // namespace tessera::slowpath
