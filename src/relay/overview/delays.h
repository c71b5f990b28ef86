// A histogram of delays, in bins that are 9% or 1.5 ms wide. One of up to a second has 200 bytes.
#pragma once

#include "base/time.h"
#include "wire/codec.h"

namespace tessera::overview {

struct Delays {
  std::vector<uint32_t> bins;
  Duration longest{};

  void add(Duration delay, uint32_t times = 1);
  // Each of the other's, longer by `more`.
  void add(const Delays& other, Duration more);
  uint64_t count() const;
  // That share of the delays are no longer. 0 if there are none.
  Duration quantile(double share) const;

  TESSERA_FIELDS(bins, longest)
};

}  // namespace tessera::overview
