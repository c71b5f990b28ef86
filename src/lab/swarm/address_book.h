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

// Every port that a client of the swarm has had. Any thread may use it.
class AddressBook {
 public:
  void add(const wire::Endpoint& port, ClientId client);
  std::optional<ClientId> find(const wire::Endpoint& port) const;

 private:
  mutable std::mutex mutex_;
  ByEndpoint<ClientId> clients_;
};

// One thread's view of the roster and the book. It takes the book's lock once for each port, which
// is safe because no port changes hands.
class Peers {
 public:
  // The book must outlive it.
  Peers(const wire::Roster& roster, const AddressBook& book);

  const Peer* relay_at(const wire::Endpoint& remote) const;
  Peer at(const wire::Endpoint& remote);

 private:
  const AddressBook& book_;
  ByEndpoint<Peer> relays_;
  ByEndpoint<ClientId> clients_;
};

}  // namespace tessera::swarm
