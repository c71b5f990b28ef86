// What the links from its peers do to the datagrams for one relay: their delay and loss,
// partitions, and hijacks. It reads no clock.
#pragma once

#include "scenario/plan.h"

namespace tessera::scenario {

class MeshInlet {
 public:
  struct Crossed {
    ByteView datagram;  // It lasts until the next call, and no longer than what was sent.
    Duration delay;
  };

  // The plan must outlive it.
  MeshInlet(const Plan& plan, uint32_t to);

  // What comes of a datagram that relay `from` sends at that time of the run, if anything.
  std::optional<Crossed> cross(uint32_t from, ByteView datagram, Duration at);

 private:
  model::Fate fate_of(uint32_t from, Duration at) const;

  const Plan& plan_;
  uint32_t to_;
  Dice dice_;
  std::vector<model::Replayer<>> seen_;  // By sender: what a hijacker can replay.
  Bytes tampered_;
};

}  // namespace tessera::scenario
