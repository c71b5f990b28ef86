#include "base/spare_bytes.h"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/time.h"

namespace tessera {
namespace {

// Less takes under 0.15 ms.
constexpr size_t kLeastBytes = 250'000;
// By then the last block has been passed on.
constexpr Duration kLull = 500ms;

std::atomic<Instant> due = kNever;
std::mutex mutex;
// A forecast's pages come between blocks, and are smaller.
std::array<size_t, 16> last_sizes{};
size_t taken = 0;
Bytes spare;

}  // namespace

Bytes bytes_for_block(size_t size) {
  Bytes bytes;
  if (size >= kLeastBytes) {
    const std::scoped_lock lock(mutex);
    if (size <= spare.size() && spare.size() <= size + size / 4) bytes.swap(spare);
    last_sizes[taken++ % last_sizes.size()] = size;
    due = monotonic_now() + kLull;
  }
  bytes.resize(size);
  return bytes;
}

void keep_spare_bytes() {
  if (due.load() == kNever || monotonic_now() < due.load()) return;
  const std::scoped_lock lock(mutex);
  due = kNever;
  const size_t size = std::ranges::max(last_sizes) / 8 * 9;
  if (spare.size() != size) spare = Bytes(size);
}

}  // namespace tessera
