#include "runner/worker.h"

namespace tessera::runner {

Worker::Worker(size_t max_weight, Task on_failure)
    : max_weight_(max_weight),
      on_failure_(std::move(on_failure)),
      thread_([this](const std::stop_token& stop) { work(stop); }) {}

Worker::~Worker() = default;

void Worker::post(Task task, size_t weight) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return weight_ < max_weight_ || failure_; });
  if (failure_) return;
  queue_.push_back({std::move(task), weight});
  weight_ += weight;
  changed_.notify_all();
}

void Worker::drain() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return queue_.empty() || failure_; });
  if (failure_) std::rethrow_exception(failure_);
}

void Worker::work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!failure_ && changed_.wait(lock, stop, [&] { return !queue_.empty(); })) {
    Task task = std::move(queue_.front().task);
    lock.unlock();
    std::exception_ptr failure;
    try {
      std::exchange(task, nullptr)();
    } catch (...) {
      failure = std::current_exception();
      if (on_failure_) on_failure_();
    }
    lock.lock();
    failure_ = failure;
    weight_ -= queue_.front().weight;
    queue_.pop_front();
    changed_.notify_all();
  }
}

}  // namespace tessera::runner
