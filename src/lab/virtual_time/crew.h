// The host's threads, which share out batches of tasks a few thousand times a second.
//
// A batch ends when its tasks are done, and never waits for a thread that has taken none. So a
// thread that a busy host keeps from running holds up nothing unless it has a task in hand.
#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

namespace tessera::virtual_time {

class Crew {
 public:
  // `threads` includes the caller of run(). `task` must not throw.
  Crew(unsigned threads, std::function<void(uint32_t index)> task);
  ~Crew();

  // Calls task(count - 1) down to task(0), and returns when all have. It wakes sleeping threads
  // only if fewer than `worth` are at hand.
  void run(uint32_t count, unsigned worth);

 private:
  void work();
  void help();

  std::function<void(uint32_t)> task_;
  alignas(64) std::atomic<uint32_t> untaken_ = 0;
  alignas(64) std::atomic<uint32_t> unfinished_ = 0;
  alignas(64) std::atomic<uint32_t> bell_ = 0;
  std::atomic<unsigned> asleep_ = 0;
  std::atomic<bool> ending_ = false;
  std::vector<std::jthread> helpers_;
};

}  // namespace tessera::virtual_time
