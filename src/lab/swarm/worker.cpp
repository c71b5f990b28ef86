#include "swarm/worker.h"

#include <pthread.h>

namespace tessera::swarm {

Worker::Worker(std::function<bool()> step, Log& log)
    : step_(std::move(step)),
      log_(log),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Worker::post(std::function<void()> order) {
  const std::scoped_lock lock(mutex_);
  orders_.push_back(std::move(order));
}

void Worker::call(const std::function<void()>& order) {
  if (!thread_.joinable()) return order();
  const auto task = std::make_shared<std::packaged_task<void()>>(order);
  std::future<void> done = task->get_future();
  post([task] { (*task)(); });
  done.get();
}

void Worker::stop() {
  cpu();
  thread_ = {};
}

Duration Worker::cpu() {
  clockid_t clock = 0;
  timespec used{};
  if (thread_.joinable() && pthread_getcpuclockid(thread_.native_handle(), &clock) == 0 &&
      clock_gettime(clock, &used) == 0) {
    cpu_ = std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
  }
  return cpu_;
}

void Worker::attempt(const std::function<void()>& work) {
  try {
    work();
  } catch (...) {
    failed_ = true;
    log_.fail(std::current_exception());
  }
}

void Worker::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "swarm");
  std::vector<std::function<void()>> orders;
  while (!stop.stop_requested()) {
    const Instant began = monotonic_now();
    {
      const std::scoped_lock lock(mutex_);
      orders.swap(orders_);
    }
    for (const auto& order : orders) attempt(order);
    orders.clear();
    bool idle = true;
    if (!failed_) attempt([&] { idle = step_(); });
    if (idle) std::this_thread::sleep_until(began + kTick);
  }
}

}  // namespace tessera::swarm
