// A thread that runs tasks one at a time, in the order given.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

namespace tessera::runner {

class Worker {
 public:
  using Task = std::function<void()>;

  // `on_failure` is called on the worker's thread when a task throws. No later task runs.
  explicit Worker(size_t max_weight, Task on_failure = {});
  // Runs what is queued first.
  ~Worker();

  // Waits while the tasks not yet finished weigh `max_weight` or more.
  void post(Task task, size_t weight);
  // Waits for every task, and throws what a failed one threw.
  void drain();

 private:
  struct Item {
    Task task;
    size_t weight = 0;
  };
  void work(const std::stop_token& stop);

  const size_t max_weight_;
  const Task on_failure_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Item> queue_;  // The first one is running.
  size_t weight_ = 0;
  std::exception_ptr failure_;
  std::jthread thread_;
};

}  // namespace tessera::runner
