#include "runner/worker.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>

namespace tessera::runner {

struct Worker::Thread {
  const Task on_failure;
  std::exception_ptr failure;  // Only the thread uses it.
  bool closed = false;
  std::future<void> awaited;
  boost::asio::thread_pool pool{1};
};

Worker::Worker(Task on_failure) : thread_(new Thread{std::move(on_failure)}) {}
Worker::~Worker() { close(); }

void Worker::post(Task task) {
  boost::asio::post(thread_->pool, [&thread = *thread_, task = std::move(task)] {
    if (thread.failure) return;
    try {
      task();
    } catch (...) {
      thread.failure = std::current_exception();
      thread.on_failure();
    }
  });
}

void Worker::post_and_wait(Task task, Duration patience) {
  std::future<void>& awaited = thread_->awaited;
  const bool stuck = awaited.valid() && awaited.wait_for(0s) != std::future_status::ready;
  const auto done = std::make_shared<std::promise<void>>();
  awaited = done->get_future();
  post([task = std::move(task), done] {
    task();
    done->set_value();
  });
  if (!stuck) awaited.wait_for(patience);
}

void Worker::drain() {
  if (thread_->closed) return;
  std::promise<std::exception_ptr> reached;
  std::future<std::exception_ptr> outcome = reached.get_future();
  boost::asio::post(thread_->pool, [this, reached = std::move(reached)]() mutable {
    reached.set_value(thread_->failure);
  });
  if (const std::exception_ptr failure = outcome.get()) std::rethrow_exception(failure);
}

void Worker::close() {
  thread_->pool.join();
  thread_->closed = true;
}

}  // namespace tessera::runner
