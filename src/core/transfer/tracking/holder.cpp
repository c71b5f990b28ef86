#include "transfer/tracking/holder.h"

namespace tessera::transfer {

Duration Holder::timeout(Instant now) const {
  const Source* best = path(now);
  return best != nullptr ? best->path.timeout() + best->path.margin() : kRetryLimit;
}

Instant Holder::last_delivery() const {
  Instant last = sliced;
  for (const SourcePtr& each : paths) last = std::max(last, each->delivered);
  return last;
}

}  // namespace tessera::transfer
