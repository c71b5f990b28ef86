// Tells a block that has left the cache from one that is still on its way down the feed.
//
// A client may have heard of a new block from another front. If it were told "uncached", it would
// fetch all of that from the slow path's store, at the pace of old blocks. So a front says that
// only once its feed has shown it to be up to date since the block was first asked for.
//
// A block whose place is taken counts as old. Any number of threads may ask.
#pragma once

#include <atomic>
#include <vector>

#include "base/time.h"
#include "ledger/hash.h"

namespace tessera::fastpath {

class Misses {
 public:
  bool may_be_coming(const ledger::Hash& block, Instant up_to_date_at, Instant now) {
    if (up_to_date_at >= now) return false;
    Reader name(block.bytes);
    std::atomic<Miss>& slot = slots_[name.get<uint16_t>()];
    const Miss fresh{name.get<uint32_t>(), milliseconds(now)};
    const Miss known = slot;
    if (fresh.asked_ms - known.asked_ms > kLifeMs) {
      slot = fresh;
      return true;
    }
    const Instant asked_by = now - (fresh.asked_ms - known.asked_ms) * 1ms + 1ms;
    return known.tag == fresh.tag && up_to_date_at < asked_by;
  }

 private:
  static constexpr uint32_t kLifeMs = 2000;
  struct alignas(8) Miss {
    uint32_t tag;
    uint32_t asked_ms;
  };
  static uint32_t milliseconds(Instant at) {
    return static_cast<uint32_t>(at.time_since_epoch() / 1ms);
  }

  std::vector<std::atomic<Miss>> slots_{size_t{1} << 16};
};

}  // namespace tessera::fastpath
