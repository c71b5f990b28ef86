// What a front does beside its fast path: it writes the cache from its feed, pushes blocks to its
// own subscribers and lanes, and passes on what only the slow path can answer. It has no key that
// signs. feed/messages.h has the rules of the feed.
//
// It does no I/O and reads no clock. Its host passes in datagrams and the feed's bytes, then calls
// advance(), and calls advance() again at the instant that this returns. One thread uses it.
#pragma once

#include "fastpath/load.h"
#include "feed/stream.h"
#include "front/context.h"

namespace tessera::front {

class Front {
 public:
  explicit Front(const Context& context);
  ~Front();

  // In place of any earlier one.
  void attach(feed::LinePtr line, Instant now);
  // How many datagrams of this rank it takes now. The rest should wait in their socket.
  size_t room(feed::Rank rank, Instant now) const;
  // `arrived` should be the kernel's time of arrival, on the monotonic clock.
  void receive(feed::Rank rank, const wire::Path& path, ByteView datagram, Instant arrived);
  Instant advance(Instant now);

  bool fed(Instant now) const;
  // For the operator: `crowded` is of the last minute.
  feed::Vitals vitals(Instant now) const;
  const std::vector<fastpath::Load::Limit>& limits() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tessera::front
