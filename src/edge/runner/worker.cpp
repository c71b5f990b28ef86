#include "runner/worker.h"

namespace tessera::runner {

Worker::Worker(Task on_failure)
    : on_failure_(std::move(on_failure)),
      thread_([this](const std::stop_token& stop) { work(stop); }) {}

void Worker::post(Task task) {
  const std::scoped_lock lock(mutex_);
  if (failure_) return;
  queue_.push_back(std::move(task));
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
    Task task = std::move(queue_.front());
    lock.unlock();
    std::exception_ptr failure;
    try {
      std::exchange(task, nullptr)();
    } catch (...) {
      failure = std::current_exception();
      on_failure_();
    }
    lock.lock();
    failure_ = failure;
    queue_.pop_front();
    changed_.notify_all();
  }
}

}  // namespace tessera::runner
