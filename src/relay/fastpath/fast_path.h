// A relay's fast path: it gives cookies, answers polls, and serves the cache.
//
// It does no I/O, reads no clock, holds nothing per client and allocates only in its constructor.
// A sender whose address is unproven never gets more bytes than it sent. Any number of threads may
// call it at once, each with its own outbox. A host with one thread passes in datagrams, then calls
// advance(), and calls advance() again at the instant that this returns.
#pragma once

#include "fastpath/cache.h"
#include "fastpath/keyring.h"
#include "fastpath/limits.h"
#include "fastpath/order.h"
#include "transfer/coding/packer.h"
#include "transfer/serve/port.h"

namespace tessera::fastpath {

// Everything referred to must outlive the fast path.
struct Setup {
  const Keyring& keyring;
  const Cache& cache;
  transfer::Port& port;  // shared with the rest of the machine
  State& state;
  const Order& order;
  Sizes sizes;
};

// Whether a datagram on a client port is for the slow path.
inline bool is_for_slow_path(ByteView datagram) {
  const auto carried = wire::Carried::split(datagram);
  if (carried && !carried->is_upload()) datagram = carried->rest;
  return datagram.size() >= 2 && wire::is_slow_path_type(datagram[1]);
}

class FastPath {
 public:
  FastPath(const Setup& setup, Instant now, WallTime wall);
  ~FastPath();

  // Answers at once, or lets a request stand.
  Verdict receive(const wire::Path& path, ByteView datagram, Instant now, wire::Outbox& outbox);

  // Sends data of one request, if the port has room. Returns when to call again: `now` if more
  // can be sent, kNever if nothing waits.
  Instant serve(Instant now, wire::Outbox& outbox, transfer::TrainBuffer& buffer);
  // Serves all that can be served now.
  Instant advance(Instant now, wire::Outbox& outbox);

  // Standing requests.
  size_t waiting() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tessera::fastpath
