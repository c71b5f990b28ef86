// Asks the relays for neighbours: the nearest relay first, and then each in turn, since each has a
// sample of its own.
#pragma once

#include "neighbours/neighbourhood.h"

namespace tessera::neighbours {

class Finder {
 public:
  Finder(const Setup& setup, Neighbourhood& neighbourhood)
      : setup_(setup), neighbourhood_(neighbourhood), round_(setup.entropy.word()) {}

  // `from` is the relay's own address.
  void on_list(wire::RelayId relay, const wire::Endpoint& from, const wire::NeighbourList& list,
               Instant now);
  void review(uint64_t turn, Instant now);

  // Of the nearest relay; see wire::NeighbourList.
  double herd_seconds_per_byte() const { return herd_seconds_per_byte_; }

 private:
  const Setup& setup_;
  Neighbourhood& neighbourhood_;
  uint64_t round_;
  uint64_t nonce_ = 0;
  wire::RelayId nearest_ = 0;
  bool nearest_answered_ = false;  // lately
  double herd_seconds_per_byte_ = 0;
};

}  // namespace tessera::neighbours
