// A thread that runs tasks one at a time, in the order given. Its user bounds how many wait.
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
  explicit Worker(Task on_failure);

  void post(Task task);
  // Waits for every task, and throws what a failed one threw.
  void drain();
  // Runs what is queued, and ends the thread. Later tasks are never run.
  void close() { thread_ = {}; }

 private:
  void work(const std::stop_token& stop);

  const Task on_failure_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Task> queue_;  // The first one is running.
  std::exception_ptr failure_;
  std::jthread thread_;
};

}  // namespace tessera::runner
