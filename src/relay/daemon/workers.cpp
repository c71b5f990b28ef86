#include "daemon/workers.h"

#include <pthread.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "base/error.h"

namespace tessera::daemon {

void wait_until(Instant next, std::span<pollfd> watched) {
  const Instant now = monotonic_now();
  const Duration wait = std::max(next, now) - now;
  const timespec timeout{wait / 1s, (wait % 1s).count()};
  if (ppoll(watched.data(), watched.size(), &timeout, nullptr) >= 0) return;
  if (errno != EINTR && errno != ENOMEM) throw_errno("ppoll");
  for (pollfd& watch : watched) watch.revents = 0;
}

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
    : mailbox_(mailbox), thread_(std::make_unique<boost::asio::thread_pool>(1)) {
  boost::asio::post(*thread_, [this, name, niceness] {
    thread_local Apart::Member member(apart_);
    pthread_setname_np(pthread_self(), name);
    [[maybe_unused]] const int now_at = nice(niceness);  // On Linux, of this thread alone.
  });
}

Worker::~Worker() { stop(); }

void Worker::run(std::function<void()> work, Callback done) {
  apart_.keep_off_my_core();
  boost::asio::post(*thread_, [this, work = std::move(work), done = std::move(done)]() mutable {
    try {
      std::exchange(work, nullptr)();
    } catch (...) {
      done = [failure = std::current_exception()](Instant) { std::rethrow_exception(failure); };
    }
    mailbox_.post(std::move(done));
  });
}

void Worker::stop() {
  thread_->stop();
  thread_->join();
}

}  // namespace tessera::daemon
