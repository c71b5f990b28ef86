// One thread's way to send trains of datagrams to any thread of any host, and to take its own.
//
// A train is sent at once, and bears the time at which it is due. So the real way between the hosts
// is part of the emulated link's delay, and only what goes beyond that is lag.
#pragma once

#include "swarm/packet.h"
#include "trunk/corpus.h"
#include "trunk/trunk.h"

namespace tessera::trunk {

// Each client, each of a host's gateways and each relay's mesh inlet has a door.
inline constexpr uint32_t kMostGateways = 4;
constexpr uint32_t gateway_door(uint32_t gateway) { return gateway; }
constexpr uint32_t mesh_door(uint32_t relay) { return kMostGateways + relay; }
constexpr uint32_t client_door(uint32_t client) { return mesh_door(64) + client; }

struct Train {
  Instant at;  // by this host's clock
  wire::Endpoint from{};
  wire::Endpoint to{};
  ByteView bytes;
  size_t stride = 0;
  swarm::Peer sender;  // only if that is a client
};

class Terminal {
 public:
  // Both must outlive it.
  Terminal(Trunk& trunk, const Corpus& corpus);

  void open_door(uint32_t door) { trunk_.open_door(door, inbox_); }
  int bell() { return inbox_.bell(); }
  // It leaves with the next flush().
  void send(uint32_t part, uint32_t door, const Train& train);
  void flush();
  // Takes about `most_bytes` of the trains that have come. False if more are waiting. Throws
  // InputError for one that is malformed.
  bool receive(size_t most_bytes, const std::function<void(const Train&)>& take);

 private:
  struct Outgoing {
    Bytes frames;
    size_t train_bytes = 0;
  };

  Trunk& trunk_;
  const Corpus& corpus_;
  Inbox& inbox_;
  std::vector<Outgoing> outgoing_;  // by part
  Bytes frame_;
  Bytes incoming_;
  ByteView unread_;  // of incoming_
  Bytes expanded_ = Bytes(UINT16_MAX);
};

}  // namespace tessera::trunk
