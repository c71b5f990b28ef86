#include "transfer/tracking/holder.h"

namespace tessera::transfer {

Duration Holder::timeout(Instant now) const {
  const Source* best = path(now);
  return best != nullptr ? best->path.timeout() + best->path.margin() : kRetryLimit;
}

Instant Holder::last_delivery() const {
  Instant last = sliced;
  for (const SourcePtr& each : paths) {
    if (!each->stints()) last = std::max(last, each->delivered);
  }
  return last;
}

// One bad moment must not last long enough for a block to be given up.
bool Holder::trickles(Instant now) const {
  const Instant since = now - kSilenceLimit / 2;
  return last_delivery() < since &&
         std::ranges::any_of(
             paths,
             [&](const SourcePtr& each) { return each->stints() && each->replied >= since; });
}

}  // namespace tessera::transfer
