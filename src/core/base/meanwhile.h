// A short computation that another thread may do while the caller does something else.
//
// On a busy host a helper can lose its core for 100 ms, so the caller never depends on one: if the
// result is not there in time, it works it out itself. The computation may therefore run twice at
// once, and outlive this object. It must own what it reads, and change nothing.
#pragma once

#include <atomic>
#include <functional>
#include <future>

#include "base/time.h"

namespace tessera {

// On one of a few threads that the whole process shares, or never.
void offer_to_helpers(std::function<void()> job);

template <class Result>
class Meanwhile {
 public:
  // Several times what a computation should take.
  static constexpr Duration kPatience = 1ms;

  explicit Meanwhile(std::function<Result()> compute)
      : job_(std::make_shared<Job>(std::move(compute))), result_(job_->by_helper.get_future()) {
    // One that nobody wants any more keeps no memory while it waits.
    offer_to_helpers([wanted = std::weak_ptr<Job>(job_)] {
      if (const auto job = wanted.lock(); job && !job->begun.exchange(true)) job->by_helper();
    });
  }

  // Once.
  Result get() {
    const bool is_there =
        job_->begun.exchange(true) && result_.wait_for(kPatience) == std::future_status::ready;
    return is_there ? result_.get() : job_->compute();
  }

 private:
  struct Job {
    explicit Job(std::function<Result()> function) : compute(std::move(function)) {}

    const std::function<Result()> compute;
    std::packaged_task<Result()> by_helper{std::cref(compute)};
    std::atomic<bool> begun = false;
  };

  std::shared_ptr<Job> job_;
  std::future<Result> result_;
};

}  // namespace tessera
