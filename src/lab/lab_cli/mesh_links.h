// The links between relays: their delay and loss, partitions, and what a hijacker does to them.
//
// The roster gives each relay a mesh address that belongs to this forwarder, which passes each
// datagram on from the sender's roster address. It needs no netem, keeps trains whole, and never
// delivers early. A datagram for a relay on another host crosses the trunk first, and meets its
// link there.
#pragma once

#include <future>

#include "base/files.h"
#include "lab_cli/part.h"
#include "lab_cli/timeline.h"
#include "scenario/plan.h"

namespace tessera::lab {

class MeshLinks {
 public:
  // All must outlive it.
  MeshLinks(const scenario::Plan& plan, const RunClock& clock, Part& part);
  ~MeshLinks() { stopping_ = true; }

  // Returns the record of how late a datagram was at worst, from the first block on.
  check::Record stop();

 private:
  std::vector<Descriptor> sockets_;
  std::atomic<bool> stopping_{false};
  std::vector<std::future<Duration>> threads_;
};

}  // namespace tessera::lab
