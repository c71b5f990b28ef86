// The links between relays: their delay and loss, partitions, and what a hijacker does to them.
//
// The roster gives each relay a mesh address that belongs to this forwarder, which passes each
// datagram on from the sender's roster address. It needs no netem, keeps trains whole, and never
// delivers early.
#pragma once

#include <future>

#include "base/files.h"
#include "lab_cli/timeline.h"
#include "scenario/plan.h"

namespace tessera::lab {

class MeshLinks {
 public:
  // Both must outlive it.
  MeshLinks(const scenario::Plan& plan, const RunClock& clock);
  ~MeshLinks() { stopping_ = true; }

  // Returns the record of how late a datagram was at worst, from the first block on.
  check::Record stop();

 private:
  std::vector<Descriptor> sockets_;
  std::atomic<bool> stopping_{false};
  std::vector<std::future<Duration>> threads_;
};

}  // namespace tessera::lab
