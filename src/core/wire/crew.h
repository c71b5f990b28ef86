// An outbox with threads of its own, which can also make what they send.
#pragma once

#include <functional>

#include "wire/endpoint.h"

namespace tessera::wire {

class Crew : public Outbox {
 public:
  // A maker sends by `path`, to the outbox that it is given. It is called once, on any
  // thread, in its turn among the sends to that address, and is destroyed on the caller's.
  using Maker = std::function<void(Outbox&)>;
  virtual void send_made(const Path& path, Maker make) = 0;
};

}  // namespace tessera::wire
