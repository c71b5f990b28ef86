// Tells the other fronts and relays what the fast path's clients have asked for, and enters what
// they tell.
#pragma once

#include "feed/stream.h"
#include "front/context.h"

namespace tessera::front {

class UsageExchange {
 public:
  explicit UsageExchange(const Context& context) : context_(context) {}

  void on_usage(const wire::Usage& usage, Instant now) const;
  // Requests wake no front, so it looks for them by itself while they are likely to begin.
  void on_block(Instant now) { looks_until_ = now + 1s; }
  Instant advance(feed::Stream& out, Instant now);

 private:
  const Context& context_;
  Instant send_at_ = kLongAgo;
  Instant looks_until_ = kLongAgo;
};

}  // namespace tessera::front
