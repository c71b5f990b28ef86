// A relay's kernel gate: its own rules, compiled for this processor, with memory of its own.
#pragma once

#include "gate/gate.h"

namespace tessera::virtual_time {

class NativeGate : public gate::Controls {
 public:
  struct Datagram {
    const wire::Endpoint& from;
    const wire::Endpoint& to;
    ByteView bytes;
  };

  NativeGate() { state_ = memory_.get(); }

  // The queue of a whole train, by its first datagram.
  gate::Queue steer(const Datagram& first, Instant now);
  // Each counts its verdict.
  bool admits_client(const Datagram& datagram, Instant now);
  bool admits_peer(const Datagram& datagram, Instant now);

 private:
  std::unique_ptr<gate::State> memory_ = std::make_unique<gate::State>();
};

}  // namespace tessera::virtual_time
