#include "transfer/tracking/holder.h"

namespace tessera::transfer {

Duration Holder::timeout(Instant now) const {
  const Source* best = path(now);
  return best != nullptr ? best->path.timeout() + best->path.margin() : kRetryLimit;
}

}  // namespace tessera::transfer
