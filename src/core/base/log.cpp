#include "base/log.h"

#include <pthread.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <utility>

#include "base/files.h"
#include "base/time.h"

namespace tessera {
namespace {

constexpr Duration kLongestFlush = 1s;

bool print(std::string_view text) {
  return write_whole(STDERR_FILENO, bytes_of_text(text)) == text.size();
}

class Log {
 public:
  // Never destroyed: its thread may still be stuck in a write when the program ends.
  static Log& get() {
    static Log& log = *new Log;
    return log;
  }

  void add(std::string line) {
    const std::scoped_lock lock(mutex_);
    if (!started_) start();
    if (waiting_bytes_ + line.size() > kMostWaitingLogBytes) {
      ++lost_;
      return;
    }
    waiting_bytes_ += line.size();
    waiting_.push_back({std::move(line), std::exchange(lost_, 0)});
    changed_.notify_all();
  }

  void flush() {
    std::unique_lock lock(mutex_);
    // The parent of a new PID namespace can start no thread.
    for (; !started_ && !waiting_.empty(); waiting_.pop_front()) {
      print(waiting_.front().text + '\n');
    }
    changed_.wait_for(lock, kLongestFlush, [&] { return waiting_.empty(); });
  }

 private:
  struct Line {
    std::string text;
    uint64_t lost_before;
  };

  void start() {
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    pthread_t thread{};
    const auto work = [](void* log) -> void* { static_cast<Log*>(log)->work(); };
    started_ = pthread_create(&thread, nullptr, work, this) == 0;
    if (started_) pthread_detach(thread);
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  [[noreturn]] void work() {
    uint64_t lost = 0;
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [&] { return !waiting_.empty(); });
      const Line& line = waiting_.front();
      lock.unlock();
      lost += line.lost_before;
      const std::string note =
          lost > 0 ? fmt::format("({} lines of the log were lost)\n", lost) : "";
      lost = print(note + line.text + '\n') ? 0 : lost + 1;
      lock.lock();
      waiting_bytes_ -= line.text.size();
      waiting_.pop_front();
      changed_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Line> waiting_;  // The first stays here while it is written.
  size_t waiting_bytes_ = 0;
  uint64_t lost_ = 0;
  bool started_ = false;
};

}  // namespace

void write_log(std::string line) { Log::get().add(std::move(line)); }
void flush_log() { Log::get().flush(); }

}  // namespace tessera
