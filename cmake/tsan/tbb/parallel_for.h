// Stands in for TBB's loop under ThreadSanitizer, which cannot see the synchronisation inside
// Debian's TBB and so reports every loop. The steps still run side by side, so a race between two
// of them is found.
#pragma once

#include <cstddef>
#include <future>

namespace tbb {

template <class Body>
void parallel_for(size_t first, size_t end, const Body& body) {
  const auto every_second_step = [&](size_t start) {
    for (size_t step = start; step < end; step += 2) body(step);
  };
  std::future<void> odd = std::async(std::launch::async, every_second_step, first + 1);
  every_second_step(first);
  odd.get();
}

}  // namespace tbb
