#include "base/warm_heap.h"

#include <algorithm>
#include <atomic>
#include <memory>
#include <vector>

#include "base/time.h"

namespace tessera {
namespace {

// Less takes under 0.25 ms.
constexpr size_t kLeastBytes = 250'000;
// Seven of these are as much as malloc ever takes from its heap at once.
constexpr size_t kMostBytes = 4'000'000;
// By then the last block has been passed on.
constexpr Duration kLull = 500ms;
constexpr size_t kPageBytes = 4096;

std::atomic<size_t> largest = 0;
std::atomic<Instant> last_block = kLongAgo;

// NOLINTBEGIN(*-avoid-c-arrays): a vector would write every byte.
using Memory = std::unique_ptr<volatile uint8_t[]>;

Memory touched(size_t bytes, size_t step) {
  Memory memory(new uint8_t[bytes]);
  for (size_t at = 0; at < bytes; at += step) memory[at] = 0;
  return memory;
}
// NOLINTEND(*-avoid-c-arrays)

}  // namespace

void note_block_in_memory(size_t bytes) {
  if (bytes < kLeastBytes) return;
  largest = std::max(largest.load(), std::min(bytes, kMostBytes));
  last_block = monotonic_now();
}

bool keep_heap_warm(size_t blocks) {
  thread_local Instant warmed = kLongAgo;
  const size_t bytes = largest / 8 * 9;
  if (bytes == 0 || monotonic_now() < std::max(warmed, last_block.load()) + kLull) return false;
  warmed = monotonic_now();
  // Once malloc has mapped and freed a size, it serves less from its heap, and keeps twice as much.
  touched(blocks * bytes, blocks * bytes);
  // In pieces that hold a block as hexadecimal text, so that holes of that size count.
  std::vector<Memory> pieces((blocks + 1) / 2);
  for (Memory& piece : pieces) piece = touched(2 * bytes, kPageBytes);
  return true;
}

}  // namespace tessera
