// A value that one writer replaces and any number of readers consult, without locks, also across
// processes. The writer fills a spare copy and then switches to it, so its death at any moment
// leaves the last whole value in place, and readers never wait for it.
#pragma once

#include <atomic>
#include <cstdint>

namespace tessera::fastpath {

template <class T>
class Published {
 public:
  // `fill` gets the spare copy, with stale content. If it throws, nothing is published.
  template <class Fill>
  void write(Fill fill) {
    const uint64_t next = version_.load(std::memory_order_relaxed) + 1;
    std::atomic_thread_fence(std::memory_order_release);
    fill(copies_[next % 2]);
    version_.store(next, std::memory_order_release);
  }

  // `look` may meet a torn value, which it must survive; it is then called again.
  template <class Look>
  auto read(Look look) const {
    for (;;) {
      const uint64_t version = version_.load(std::memory_order_acquire);
      auto result = look(copies_[version % 2]);
      std::atomic_thread_fence(std::memory_order_acquire);
      if (version_.load(std::memory_order_relaxed) == version) return result;
    }
  }
  uint64_t version() const { return version_; }

 private:
  std::atomic<uint64_t> version_{0};
  T copies_[2];
};

}  // namespace tessera::fastpath
