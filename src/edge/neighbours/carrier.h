// Passes sealed datagrams on toward a relay, for clients that may not hear this port.
//
// 1. It sends only to a relay of the roster or to a neighbour of its own, never back, and no more
//    bytes than came. It keeps no session, and cannot tell whether a seal is genuine. The relay
//    can, and charges whoever sealed it, never the carrier.
// 2. Questions have a twentieth of the cap, and uploads half; each an eighth of the day's bytes.
// Both are divided by network, and what
//    a neighbour only passes on is not charged to what it sends for itself.
// 3. Uploads are taken only from a network that has just offered a new block with real work.
//
// A flood from forged addresses can use up the questions' allowance, and nothing else.
#pragma once

#include "neighbours/serving_port.h"
#include "neighbours/setup.h"
#include "wire/carried.h"

namespace tessera::neighbours {

class Carrier {
 public:
  Carrier(const Setup& setup, ServingPort& port) : setup_(setup), port_(port) {}

  // False if it is dropped.
  bool receive(const wire::Path& path, wire::Carried carried, Instant now);

 private:
  static constexpr Duration kMemory = 2s;

  struct Allowance {
    Usage of_cap{kMemory};
    Usage of_day{1h};
  };

  bool offers_new_work(const wire::Sealed& sealed) const;

  const Setup& setup_;
  ServingPort& port_;
  Allowance questions_;
  Allowance uploads_;
  Usage offers_{kMemory};
};

}  // namespace tessera::neighbours
