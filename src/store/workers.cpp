#include "store/workers.h"

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>
#include <latch>

namespace tessera::store {
namespace {

// Waking a thread costs about as much as checking a few signatures.
constexpr size_t kStepsPerThread = 8;

// A helper may start after the loop has ended. It then finds no step left, and never uses `body`.
struct Loop {
  Loop(size_t steps, const std::function<void(size_t)>& step)
      : count(steps), body(step), unfinished(static_cast<ptrdiff_t>(steps)) {}

  void work() noexcept {
    for (size_t index = next++; index < count; index = next++) {
      body(index);
      unfinished.count_down();
    }
  }

  size_t count;
  const std::function<void(size_t)>& body;
  std::atomic<size_t> next = 0;
  std::latch unfinished;
};

}  // namespace

Workers::Workers(unsigned threads) : helpers_(std::max(threads, 1U) - 1) {
  if (helpers_ > 0) pool_ = std::make_unique<boost::asio::thread_pool>(helpers_);
}

Workers::~Workers() = default;

void Workers::for_each(size_t count, const std::function<void(size_t)>& body, size_t most_helpers) {
  run(count, std::min(most_helpers, count / kStepsPerThread), body);
}

void Workers::run(size_t count, size_t helpers, const std::function<void(size_t)>& body) {
  const auto loop = std::make_shared<Loop>(count, body);
  for (size_t helper = 0; helper < std::min(helpers_, helpers); ++helper) {
    boost::asio::post(*pool_, [loop] { loop->work(); });
  }
  loop->work();
  loop->unfinished.wait();
}

void Workers::both(const std::function<void()>& first, const std::function<void()>& second) {
  std::array tasks{std::packaged_task<void()>(first), std::packaged_task<void()>(second)};
  run(tasks.size(), 1, [&](size_t index) { tasks[index](); });
  for (auto& task : tasks) task.get_future().get();
}

}  // namespace tessera::store
