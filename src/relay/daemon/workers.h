// The threads around an event loop: what blocks runs on them, and its result comes back by mail.
#pragma once

#include <poll.h>

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/apart.h"
#include "base/files.h"
#include "base/time.h"

namespace boost::asio {
class thread_pool;
}

namespace tessera::daemon {

using Callback = std::function<void(Instant now)>;

// Waits until then, or until one of these is ready.
void wait_until(Instant next, std::span<pollfd> watched);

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
  ~Worker();

  void run(std::function<void()> work, Callback done);
  // Waits for the job in hand. No other is started.
  void stop();

 private:
  Mailbox& mailbox_;
  Apart apart_;
  const std::unique_ptr<boost::asio::thread_pool> thread_;
};

}  // namespace tessera::daemon
