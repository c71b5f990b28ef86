#include "daemon/workers.h"

#include <pthread.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include "base/error.h"

namespace tessera::daemon {

Mailbox::Mailbox() : bell_(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {}

void Mailbox::post(Callback letter) {
  {
    const std::scoped_lock lock(mutex_);
    letters_.push_back(std::move(letter));
  }
  eventfd_write(bell_.get(), 1);
}

void Mailbox::deliver() {
  eventfd_t rings = 0;
  eventfd_read(bell_.get(), &rings);
  std::vector<Callback> letters;
  {
    const std::scoped_lock lock(mutex_);
    letters.swap(letters_);
  }
  for (const Callback& letter : letters) letter(monotonic_now());
}

Worker::Worker(const char* name, int niceness, Mailbox& mailbox)
    : mailbox_(mailbox), thread_([this, name, niceness](const std::stop_token& stop) {
        pthread_setname_np(pthread_self(), name);
        [[maybe_unused]] const int now_at = nice(niceness);  // On Linux, of this thread alone.
        while (std::optional<Job> job = next_job(stop)) {
          try {
            std::exchange(job->work, nullptr)();
          } catch (...) {
            job->done = [failure = std::current_exception()](Instant) {
              std::rethrow_exception(failure);
            };
          }
          mailbox_.post(std::move(job->done));
        }
      }) {}

std::optional<Worker::Job> Worker::next_job(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, stop, [this] { return !jobs_.empty(); });
  if (stop.stop_requested()) return std::nullopt;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

void Worker::run(std::function<void()> work, Callback done) {
  {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back({std::move(work), std::move(done)});
  }
  changed_.notify_one();
}

void Worker::stop() {
  thread_.request_stop();
  if (thread_.joinable()) thread_.join();
}

}  // namespace tessera::daemon
