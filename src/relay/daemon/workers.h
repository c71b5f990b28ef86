// The threads around an event loop: what blocks runs on them, and its result comes back by mail.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/files.h"
#include "base/time.h"

namespace tessera::daemon {

using Callback = std::function<void(Instant now)>;

// Carries calls from any thread to the loop's.
class Mailbox {
 public:
  Mailbox();

  void post(Callback letter);
  // Readable while letters wait.
  int descriptor() const { return bell_.get(); }
  // Makes the waiting calls, in the order posted.
  void deliver();

 private:
  Descriptor bell_;
  std::mutex mutex_;
  std::vector<Callback> letters_;
};

// Runs jobs one at a time and in order. An exception from a job is thrown again on the loop.
class Worker {
 public:
  // A higher `niceness` gives way to the other threads.
  Worker(const char* name, int niceness, Mailbox& mailbox);

  void run(std::function<void()> work, Callback done);
  // Waits for the job in hand. No other is started.
  void stop();

 private:
  struct Job {
    std::function<void()> work;
    Callback done;
  };
  std::optional<Job> next_job(const std::stop_token& stop);

  Mailbox& mailbox_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Job> jobs_;
  std::jthread thread_;
};

}  // namespace tessera::daemon
