// Who is live and who can reach whom, at every moment, by the plan alone.
//
// Nothing here depends on who succeeded in a run, with one exception that the rules make: a relay
// that lost its disk is not live until the work that it had announced exists somewhere.
#pragma once

#include <functional>

#include "scenario/plan.h"

namespace tessera::scenario {

class Reach {
 public:
  // The moments at which the work that `relay` announced before `moment` exists on some disk.
  using AnnouncedWork = std::function<Spans(uint32_t relay, Duration moment)>;

  // The plan must outlive it. Its blocks are not looked at.
  explicit Reach(const Plan& plan, const AnnouncedWork& announced_work = {});

  // Both of its processes are running.
  const Spans& running(uint32_t relay) const { return running_[relay]; }
  const Spans& slow_path_running(uint32_t relay) const { return slow_running_[relay]; }
  // It has been running for long enough, and has heard the peers that it must.
  const Spans& live(uint32_t relay) const { return live_[relay]; }
  // Both are live, and linked directly or through live relays. A healed link counts a second late.
  const Spans& connected(uint32_t a, uint32_t b) const { return connected_[a][b]; }
  // The direct mesh link carries both directions.
  Spans link(uint32_t a, uint32_t b) const;
  // It has direct links to half of the roster, itself included: to relays that are live, if
  // `surely`, or else to any whose slow path runs.
  Spans hears_half(uint32_t relay, bool surely) const;
  // The first moment from `moment` on at which the relay's slow path is killed; and at which its
  // disk is lost with it. kForever if there is none.
  Duration next_crash(uint32_t relay, Duration moment) const;
  Duration next_disk_loss(uint32_t relay, Duration moment) const;

  // The client has joined, and one of its addresses has both directions to the relay.
  Spans path(uint32_t client, uint32_t relay) const;
  // The same for the direction towards the relay alone.
  Spans way_to_relay(uint32_t client, uint32_t relay) const;
  // Both have joined, and their first addresses have both directions between them.
  Spans between(uint32_t client, uint32_t other) const;
  // The client has a path to some live relay.
  Spans to_live_relay(uint32_t client) const;
  bool sends_to_live_relay(uint32_t client, Duration at) const;
  // It has not joined yet, or its class is cut.
  Spans offline(uint32_t client) const;
  // Its public address is in the AS of a hijacker at work.
  Spans inside_attacker(uint32_t client) const;

 private:
  using Matrix = std::vector<std::vector<Spans>>;

  Spans open(uint32_t client, uint32_t relay, bool both_ways) const;
  Spans stopped(uint32_t relay, Part part) const;
  Duration next_kill(uint32_t relay, Duration moment, bool with_disk) const;
  Matrix routes(Duration heal_grace) const;
  Spans hears_enough(uint32_t relay, bool trusted, const std::vector<Spans>& routes) const;
  Spans resynced(uint32_t relay, const std::vector<Spans>& routes,
                 const AnnouncedWork& announced_work) const;

  const Plan& plan_;
  uint32_t relays_;
  std::vector<Spans> running_;
  std::vector<Spans> slow_running_;
  std::vector<Spans> live_;
  Matrix connected_;
};

}  // namespace tessera::scenario
