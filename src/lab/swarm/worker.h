// A thread that steps a piece of work on a steady tick, and runs the orders of other threads
// between steps.
//
// It sleeps on the clock and never on a socket: waking a thread for each datagram would cost its
// sender, a relay on the same cores, more than the datagram does.
#pragma once

#include <future>
#include <thread>

#include "swarm/log.h"

namespace tessera::swarm {

inline constexpr Duration kTick = 500us;

class Worker {
 public:
  // `step` returns false to be called again at once. What it or an order throws goes to `log`, and
  // it is then not called again.
  Worker(std::function<bool()> step, Log& log);

  void post(std::function<void()> order);
  // Runs the order and waits for it. After stop(), it runs on the caller's thread.
  void call(const std::function<void()>& order);
  void stop();
  // The processor time that the thread has used.
  Duration cpu();

 private:
  void run(const std::stop_token& stop);
  void attempt(const std::function<void()>& work);

  std::function<bool()> step_;
  Log& log_;
  bool failed_ = false;
  Duration cpu_{};
  std::mutex mutex_;
  std::vector<std::function<void()>> orders_;
  std::jthread thread_;
};

}  // namespace tessera::swarm
