// Scrubs the store on a thread of its own, pass after pass, slowly enough not to be noticed.
//
// A year's 1.5 TB take 21 hours to read, and so are read every three and a half days. The slow path
// finds the damaged blocks in the store, and fetches them again.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "store/chain.h"

namespace tessera::daemon {

class Scrub {
 public:
  static constexpr double kBytesPerSecond = 20e6;
  // It rests this many times as long as a pass took, and at least kLeastRest.
  static constexpr int kRestFactor = 3;
  static constexpr Duration kLeastRest = 10s;

  explicit Scrub(store::Chain& chain)
      : chain_(chain), thread_(std::bind_front(&Scrub::run, this)) {}

 private:
  void run(const std::stop_token& stop);
  void pass(const std::stop_token& stop);
  void sleep_until(Instant end, const std::stop_token& stop);

  store::Chain& chain_;
  std::mutex mutex_;
  std::condition_variable_any woken_;
  std::jthread thread_;
};

}  // namespace tessera::daemon
