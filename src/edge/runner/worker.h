// A thread that runs tasks one at a time, in the order given. Its user bounds how many wait.
#pragma once

#include <functional>
#include <memory>

#include "base/time.h"

namespace tessera::runner {

class Worker {
 public:
  using Task = std::function<void()>;

  // `on_failure` is called on the worker's thread when a task throws. No later task runs.
  explicit Worker(Task on_failure);
  ~Worker();

  void post(Task task);
  // Also waits for it, up to `patience`, and not at all while an earlier such task is stuck. One
  // thread at a time may call it.
  void post_and_wait(Task task, Duration patience);
  // Waits for every task posted so far, and throws what a failed one threw.
  void drain();
  // Runs what is queued, and ends the thread. Later tasks are never run.
  void close();

 private:
  struct Thread;
  const std::unique_ptr<Thread> thread_;
};

}  // namespace tessera::runner
