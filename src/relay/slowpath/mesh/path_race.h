// Finds out whether another path to a peer carries data better than the one in use. Heartbeats
// cannot: a path may drop only large datagrams, or be throttled to a rate that they never reach.
//
// While data is sent, a few full datagrams go down every path with a heartbeat, and the peer echoes
// each. Those on the path in use queue behind the data.
//
// 1. A path that brings all of its own wins, unless the one in use does so too in twice that time
//    and a margin. If none does, nothing changes, so neither does it for a peer that knows no
//    probes.
// 2. A policer adds no delay, and may have room for the probes again. So if the path in use has
// just
//    lost far more data than another, that one wins however slow it is.
// 3. For some minutes after a heavy loss, a path wins by its speed only if the one in use does not
//    finish at all.
// 4. A path is *proven* for some minutes once most of a burst has passed it, or until most of one
// is
//    lost. Its loss is then not held against it, and one probe is enough: an idle path may be far
//    slower.
//
// A path that is not used loses nothing. So where all lose alike, as behind a full port, each is
// tried once in a few seconds.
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
  // The path has lost this share of so many bytes, which were sent between two heartbeats.
  void on_loss(const wire::Path& path, double share, uint32_t bytes, Instant now);
  // The path to change to, once.
  std::optional<wire::Path> take_winner(Instant now);
  // When there may be one.
  Instant due(Instant now) const;

 private:
  struct Runner {
    wire::Path path;
    uint8_t echoed = 0;  // a bit for each probe
    Instant first_echo = kNever;
    Instant finished = kNever;
  };
  struct Loss {
    wire::Path path;
    double worst = 0;
    Instant worst_at = kLongAgo;
    Instant heavy_at = kLongAgo;
    Instant proven_until = kLongAgo;
  };

  Loss loss_of(const wire::Path& path, Instant now) const;
  bool is_proven(const Runner& runner, Instant now) const;
  Instant finish_of(const Runner& runner, Instant now) const;
  bool is_sounder(const Runner& one, const Runner& other, Instant now) const;
  Instant wins_at(const Runner& runner, Instant now) const;

  std::vector<Runner> runners_;  // the one in use first; none once one has won
  Instant began_ = kLongAgo;
  std::vector<Loss> losses_;
};

}  // namespace tessera::slowpath
