#include "base/warm_heap.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/resource.h>

#include <thread>

#include "base/bytes.h"
#include "base/time.h"

namespace tessera {
namespace {

long page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

TEST(WarmHeap, ABlockThatComesAfterALullNeedsNoNewPages) {
  constexpr size_t kBlockBytes = 1'500'000;
  std::vector<Bytes> kept(3);
  if (mallinfo2().arena == 0) return;  // A sanitizer has a heap of its own.
  const std::jthread with_a_new_heap([&] {
    for (Bytes& block : kept) {
      note_block_in_memory(kBlockBytes);
      while (!keep_heap_warm(2)) std::this_thread::sleep_for(50ms);
      const long before = page_faults();
      block.assign(kBlockBytes, 1);
      EXPECT_LT(page_faults() - before, 36);  // a tenth of its pages
    }
  });
}

}  // namespace
}  // namespace tessera
