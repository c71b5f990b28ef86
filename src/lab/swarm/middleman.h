// Stands between an honest client and its link, and may make a bad one of it. It does no I/O and
// reads no clock.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/time.h"
#include "wire/endpoint.h"

namespace tessera::swarm {

// The client sends through it.
class Middleman : public wire::Outbox {
 public:
  // What the client gets in the datagram's place, if anything. It lasts until the next call.
  virtual std::optional<ByteView> receive(const wire::Path& path, ByteView datagram,
                                          Instant now) = 0;
  // Call it before the client's own. Returns when it next must be called.
  virtual Instant advance(Instant now) = 0;
};

using MakeMiddleman = std::function<std::unique_ptr<Middleman>(wire::Outbox& link)>;

}  // namespace tessera::swarm
