// BGP the obvious way: routers keep what each neighbour last told them, and exchange whole AS paths
// in random order until nothing changes. Packets are then walked hop by hop. It shares no logic
// with the simulator.
#pragma once

#include <map>
#include <random>

#include "routing/attack.h"

namespace tessera::routing {

class NaiveBgp {
 public:
  NaiveBgp(const AsGraph& graph, const Attack& attack, Ties ties, Defences defences,
           std::mt19937_64& random);

  // The ASes that a packet visits, and where it ends.
  std::pair<std::vector<AsId>, Outcome> send_from(AsId as) const;

 private:
  using Path = std::vector<AsId>;  // From the AS that holds it to the claimed origin.
  using Table = std::map<AsId, Path>;

  Table converge(const Table& origins, bool more_specific);
  bool imports(AsId as, const Path& path, bool more_specific) const;
  bool is_better(const Path& a, const Path& b) const;
  int local_preference(const Path& path) const;

  const AsGraph& graph_;
  Attack attack_;
  Ties ties_;
  Defences defences_;
  std::mt19937_64& random_;
  bool attacking_ = true;
  Table covering_;
  Table specific_;
};

}  // namespace tessera::routing
