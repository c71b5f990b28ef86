// What every part of a front shares. Everything referred to must outlive the front.
#pragma once

#include "fastpath/cache.h"
#include "fastpath/keyring.h"
#include "fastpath/limits.h"
#include "fastpath/order.h"
#include "feed/arrival.h"
#include "transfer/serve/port.h"

namespace tessera::front {

using feed::Arrival;

struct Context {
  // These five are shared with the fast path.
  fastpath::Keyring& keyring;
  fastpath::Cache& cache;
  fastpath::State& fast;
  const fastpath::Order& order;
  transfer::Port& port;
  wire::Outbox& clients;  // Path::local indexes the front's addresses
  fastpath::Limits limits = fastpath::Limits::of({});
  // On the slow path's machine the supervisor loads the keyring, and the port is the slow path's
  // too, which reviews it and pays for what it sends itself.
  bool beside_slow_path = true;
  // The slow path may still have paths of an earlier run, which had more.
  size_t addresses = SIZE_MAX;
};

}  // namespace tessera::front
