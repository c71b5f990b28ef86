// The serving ports that a relay has seen answer, and the sample of them that each client gets.
//
// Near ones are in the asker's own AS; without a map, they share most of its address. Far ones are
// drawn by AS, and within an AS by network, never by count. docs/neighbours.md has each rule, and
// the attack that it is for.
//
// A server takes about 300 bytes. A sample costs a few dozen steps in sorted arrays.
#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <memory>

#include "directory/as_map.h"
#include "wire/neighbour_messages.h"

namespace tessera::directory {

class Directory {
 public:
  static constexpr size_t kMostInNetwork = 16;

  Directory(const wire::Secret& secret, size_t most_servers)
      : secret_(secret), most_servers_(most_servers) {}
  Directory(const Directory&) = delete;
  // With more, the largest ASes lose listings.
  static size_t trimmed_from(size_t most_servers) { return most_servers * 7 / 8; }

  // Null: an IPv4 /16 or an IPv6 /32 stands in for each AS.
  void set_map(std::shared_ptr<const AsMap> map);

  // Lists the port, or renews it, for wire::kListingLife. `owner` is the id of its client.
  // False if there is no room.
  bool add(const wire::Endpoint& port, uint64_t owner, uint32_t mbit, Instant now,
           uint8_t turned_away_percent = 0);
  // Call about once a second.
  void sweep(Instant now);

  // Fills `near` and `far`, with ports of the asker's family and none of its own.
  void sample(const wire::Endpoint& asker, uint64_t id, wire::NeighbourList& list,
              Instant now) const;

  size_t size() const { return size_; }
  // What all the servers offer, by their own word.
  uint64_t total_mbit() const { return total_mbit_; }
  // The mean over networks, so that no one of them counts for more. It walks all servers.
  double turned_away_percent() const;

 private:
  struct Server {
    wire::Endpoint port{};
    uint64_t owner = 0;
    uint32_t mbit = 0;
    uint8_t turned_away_percent = 0;
    Instant listed;
    Instant expires;
  };
  using Networks = std::map<wire::Network, std::vector<Server>>;  // the longest listed first
  using Listed = Networks::value_type;
  // Rings are in the order of a keyed hash, so that no one can choose a place in them.
  using NetworkRing = boost::container::flat_map<uint64_t, const Listed*>;
  using AsRing = boost::container::flat_map<uint64_t, NetworkRing>;
  class Draw;

  uint64_t hash(uint64_t a, uint64_t b) const;
  uint64_t place_of_as(wire::Network network) const;
  AsRing& ring_for(wire::Network network) { return rings_[network >> wire::kNetworkBits]; }
  void enter(const Listed& listed);
  template <class Predicate>
  void remove_if(Predicate predicate);
  void trim();
  std::vector<const Listed*> closest_to(wire::Network network, size_t count) const;

  wire::Secret secret_;
  size_t most_servers_;
  std::shared_ptr<const AsMap> map_;
  Networks networks_;
  std::array<AsRing, 2> rings_;  // IPv6, IPv4
  size_t size_ = 0;
  uint64_t total_mbit_ = 0;
};

}  // namespace tessera::directory
