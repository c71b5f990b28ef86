// Spreads a loop over a fixed number of threads, which sleep between loops and never spin.
#pragma once

#include <functional>
#include <memory>

namespace boost::asio {
class thread_pool;
}

namespace tessera::store {

class Workers {
 public:
  // `threads` includes the caller. With 0 or 1, loops run in order on the caller alone.
  explicit Workers(unsigned threads);
  ~Workers();

  // Calls body(0) to body(count - 1), which must not throw. The caller always takes part, so loops
  // may nest or run side by side, and none waits for a thread to come free.
  void for_each(size_t count, const std::function<void(size_t)>& body,
                size_t most_helpers = SIZE_MAX);
  // Runs both, side by side if a thread is free. Then throws what either threw.
  void both(const std::function<void()>& first, const std::function<void()>& second);

 private:
  void run(size_t count, size_t helpers, const std::function<void(size_t)>& body);

  size_t helpers_;
  std::unique_ptr<boost::asio::thread_pool> pool_;
};

}  // namespace tessera::store
