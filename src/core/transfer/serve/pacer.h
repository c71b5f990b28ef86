// Spaces sending to a rate. It is lock-free and holds no pointer, so threads may share it, and
// processes too if it lies in shared memory.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/time.h"

namespace tessera::transfer {

class Pacer {
 public:
  explicit Pacer(double bytes_per_s) : bytes_per_s_(bytes_per_s) {}

  double rate() const { return bytes_per_s_.load(std::memory_order_relaxed); }
  void set_rate(double bytes_per_s) { bytes_per_s_.store(bytes_per_s, std::memory_order_relaxed); }
  Duration time_for(size_t bytes) const {
    return from_seconds(static_cast<double>(bytes) / rate());
  }

  // When all that has been charged will have left. Senders wait while this is far ahead.
  Instant free_at() const { return free_at_.load(std::memory_order_relaxed); }

  // The bytes of all charges so far.
  uint64_t charged() const { return charged_.load(std::memory_order_relaxed); }

  void charge(size_t bytes, Instant now) {
    charged_.fetch_add(bytes, std::memory_order_relaxed);
    const Duration cost = time_for(bytes);
    Instant seen = free_at();
    while (!free_at_.compare_exchange_weak(seen, std::max(seen, now) + cost,
                                           std::memory_order_relaxed)) {
    }
  }

  // Senders that wait for it wait until then at least.
  void reserve_until(Instant until) {
    Instant seen = free_at();
    while (seen < until &&
           !free_at_.compare_exchange_weak(seen, until, std::memory_order_relaxed)) {
    }
  }

  // They were charged, and will not pass after all. Not while another thread charges.
  void refund(size_t bytes) { free_at_ = free_at() - time_for(bytes); }

 private:
  std::atomic<double> bytes_per_s_;
  std::atomic<Instant> free_at_{kLongAgo};
  std::atomic<uint64_t> charged_{0};
};

constexpr double mbit_to_bytes_per_s(double mbit) { return mbit * 1e6 / 8; }

}  // namespace tessera::transfer
