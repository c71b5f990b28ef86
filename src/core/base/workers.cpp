#include "base/workers.h"

#include <unistd.h>

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <csignal>
#include <latch>

namespace tessera {
namespace {

// Waking a thread costs about as much as checking a few signatures.
constexpr size_t kStepsPerThread = 8;

// A helper may start after the loop has ended. It then finds no step left, and never uses `body`.
struct Loop {
  Loop(size_t steps, const std::function<void(size_t)>& step)
      : count(steps), body(step), unfinished(static_cast<ptrdiff_t>(steps)) {}

  void work(size_t first) noexcept {
    for (size_t index = first; index < count; index = next++) {
      body(index);
      unfinished.count_down();
    }
  }

  size_t count;
  const std::function<void(size_t)>& body;
  std::atomic<size_t> next = 1;  // The first step is the caller's.
  std::latch unfinished;
};

}  // namespace

Workers::Workers(unsigned threads, int niceness) {
  if (threads > 1) queue_ = std::make_unique<boost::asio::io_context>();
  // A thread inherits the mask. These may start before the program has taken its signals.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  try {
    for (unsigned helper = 1; helper < threads; ++helper) {
      helpers_.emplace_back([this, niceness] {
        [[maybe_unused]] const int now_at = nice(niceness);  // On Linux, of this thread alone.
        const auto even_when_empty = boost::asio::make_work_guard(*queue_);
        Apart::Member member(apart_);
        queue_->run();
      });
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the caller does their part.
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

Workers::~Workers() {
  if (queue_) queue_->stop();
}

void Workers::for_each(size_t count, const std::function<void(size_t)>& body) {
  run(count, count / kStepsPerThread, body);
}

void Workers::run(size_t count, size_t helpers, const std::function<void(size_t)>& body) {
  const auto loop = std::make_shared<Loop>(count, body);
  if (helpers > 0) apart_.keep_off_my_core();
  for (size_t helper = 0; helper < std::min(helpers_.size(), helpers); ++helper) {
    boost::asio::post(*queue_, [loop] { loop->work(loop->next++); });
  }
  loop->work(0);
  loop->unfinished.wait();
}

void Workers::in_parallel(size_t count, const std::function<void(size_t)>& body) {
  std::vector<std::exception_ptr> thrown(count);
  run(count, std::max<size_t>(count, 1) - 1, [&](size_t index) {
    try {
      body(index);
    } catch (...) {
      thrown[index] = std::current_exception();
    }
  });
  for (const std::exception_ptr& exception : thrown) {
    if (exception) std::rethrow_exception(exception);
  }
}

void Workers::offer(std::function<void()> job) {
  apart_.keep_off_my_core();
  if (!helpers_.empty()) boost::asio::post(*queue_, std::move(job));
}

void Workers::both(const std::function<void()>& first, const std::function<void()>& second) {
  in_parallel(2, [&](size_t index) { index == 0 ? first() : second(); });
}

}  // namespace tessera
