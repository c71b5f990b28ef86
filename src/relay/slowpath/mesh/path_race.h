// Finds out whether another path to a peer carries data better than the one in use. Heartbeats
// cannot: a path may drop only large datagrams, or be throttled to a rate that they never reach.
//
// While data is sent, a few full datagrams go down every path with a heartbeat, and the peer echoes
// each. Those on the path in use queue behind the data. The first path to bring all of its own
// wins, unless the one in use does so too in twice that time and a margin. If none does, nothing
// changes, so neither does it for a peer that knows no probes. All echoes come by one path.
#pragma once

#include "wire/channel.h"
#include "wire/path_probe.h"
#include "wire/stamps.h"

namespace tessera::slowpath {

class PathRace {
 public:
  // Does nothing while the last race may still be decided.
  bool start(wire::Channel& channel, std::span<const wire::Path> paths, const wire::Stamps& stamps,
             Instant now);
  void on_echo(const wire::PathEcho& echo, const wire::Stamps& stamps, Instant arrived);
  // The path to change to, once.
  std::optional<wire::Path> take_winner(Instant now);
  Instant due() const { return due_; }

 private:
  struct Runner {
    wire::Path path;
    uint8_t echoed = 0;  // a bit for each probe
  };

  std::vector<Runner> runners_;  // the one in use first; none once the race is over
  Instant began_ = kLongAgo;
  size_t winner_ = 0;
  Instant due_ = kNever;
};

}  // namespace tessera::slowpath
