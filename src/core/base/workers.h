// Spreads a loop over a fixed number of threads, which sleep between loops and never spin.
#pragma once

#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "base/apart.h"

namespace boost::asio {
class io_context;
}

namespace tessera {

class Workers {
 public:
  // `threads` includes the caller. With 0 or 1, loops run in order on the caller alone. Those
  // of a higher `niceness` give way to other threads.
  explicit Workers(unsigned threads, int niceness = 0);
  ~Workers();

  // Calls body(0) to body(count - 1), which must not throw. The caller always takes part, so loops
  // may nest or run side by side, and none waits for a thread to come free.
  void for_each(size_t count, const std::function<void(size_t)>& body);
  // The same for steps that are each worth a thread, and that may throw: it throws one of those.
  void in_parallel(size_t count, const std::function<void(size_t)>& body);
  void both(const std::function<void()>& first, const std::function<void()>& second);
  // Nobody waits for it, and without helpers it never runs. It must not throw.
  void offer(std::function<void()> job);

 private:
  void run(size_t count, size_t helpers, const std::function<void(size_t)>& body);

  std::unique_ptr<boost::asio::io_context> queue_;
  Apart apart_;
  std::vector<std::jthread> helpers_;
};

}  // namespace tessera
