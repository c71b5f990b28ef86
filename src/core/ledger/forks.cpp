#include "ledger/forks.h"

#include <cmath>

namespace tessera::ledger {

uint32_t blocks_behind(const Work& rival, const Entry& tip) {
  if (rival >= tip.work) return 0;
  const double blocks = (tip.work - rival).approximate() / work_of(tip.header.bits).approximate();
  return static_cast<uint32_t>(std::min(std::round(blocks), double{UINT32_MAX}));
}

void for_each_rival(const HeaderTree& headers, const Entry& tip, Height window,
                    const std::function<void(const Entry& end, Height fork)>& visit) {
  const Height lowest = tip.height - std::min(tip.height, window);
  for (Height height = lowest; height <= tip.height + window; ++height) {
    if (height <= tip.height && headers.at_height(height, 1) == nullptr) continue;
    for (size_t i = 0; const Entry* end = headers.at_height(height, i); ++i) {
      const Height fork = HeaderTree::fork_point(end, &tip)->height;
      if (std::min(end->height, tip.height) > fork + 1) visit(*end, fork);
    }
  }
}

}  // namespace tessera::ledger
