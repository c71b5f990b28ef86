// Whose address and port a datagram bears.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "swarm/setup.h"

namespace tessera::swarm {

struct EndpointHash {
  size_t operator()(const wire::Endpoint& endpoint) const;
};
template <class Value>
using ByEndpoint = boost::unordered_flat_map<wire::Endpoint, Value, EndpointHash>;

// Where a datagram for one of the swarm's ports must go.
struct Resident {
  Ports* ports = nullptr;  // of its shard; null if that is on another host
  ClientId client = 0;
  uint32_t station = 0;  // its index in that shard
  uint16_t local = 0;
};

// Every port that a client of the swarm has had. Any thread may use it.
class AddressBook {
 public:
  void add(const wire::Endpoint& port, const Resident& resident);
  std::optional<Resident> find(const wire::Endpoint& port) const;

 private:
  mutable std::mutex mutex_;
  ByEndpoint<Resident> clients_;
};

// One thread's view of the roster and the book. It takes the book's lock once for each port, which
// is safe because no port changes hands.
class Peers {
 public:
  // The book must outlive it.
  Peers(const wire::Roster& roster, const AddressBook& book);

  const Peer* relay_at(const wire::Endpoint& remote) const;
  // Null for an outsider. It lasts until the next call.
  const Resident* resident_at(const wire::Endpoint& remote);
  Peer at(const wire::Endpoint& remote);

 private:
  const AddressBook& book_;
  ByEndpoint<Peer> relays_;
  ByEndpoint<Resident> clients_;
};

}  // namespace tessera::swarm
