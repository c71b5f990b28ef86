// Spreads a loop over a fixed number of threads, which sleep between loops.
#pragma once

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <optional>

namespace tessera::store {

class Workers {
 public:
  // `threads` includes the caller. With 0 or 1, loops run in order on the caller alone.
  explicit Workers(unsigned threads) {
    const int usable = std::min(static_cast<int>(threads), tbb::info::default_concurrency());
    if (usable > 1) arena_.emplace(usable);
  }

  // Calls body(0) to body(count - 1). Loops may nest.
  template <class Body>
  void for_each(size_t count, const Body& body) {
    if (arena_ && count >= kFewestToShare) {
      arena_->execute([&] { tbb::parallel_for(size_t{0}, count, body); });
    } else {
      for (size_t index = 0; index < count; ++index) body(index);
    }
  }

 private:
  // Waking a thread costs about as much as checking a few signatures.
  static constexpr size_t kFewestToShare = 8;

  std::optional<tbb::task_arena> arena_;
};

}  // namespace tessera::store
