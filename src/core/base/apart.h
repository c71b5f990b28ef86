// Keeps threads that are to work beside their waker off its core.
//
// In a virtual machine whose host reports idle cores as preempted, Linux finds none to be idle, and
// queues a woken thread behind its waker. It parts them at a later tick, when a block's steps of a
// millisecond each have run in turn. journal/pool-to-pool-cores.md has the cost.
//
// A thread loses one core at a time, and only of those that it is allowed anyway.
#pragma once

#include <pthread.h>
#include <sched.h>

#include <mutex>
#include <vector>

namespace tessera {

// Safe to use from several threads.
class Apart {
 public:
  // A thread with fewer keeps them all.
  static constexpr int kLeastCores = 4;

  // The thread that makes it is one of them until it destroys it.
  class Member {
   public:
    explicit Member(Apart& apart);
    Member(const Member&) = delete;
    ~Member();

   private:
    friend Apart;
    void keep_off(int core);

    Apart& apart_;
    const pthread_t thread_ = pthread_self();
    cpu_set_t allowed_{};
    cpu_set_t given_{};
  };

  // Before the caller wakes any. It does nothing for a caller that is one of them.
  void keep_off_my_core();

 private:
  static constexpr int kNoCore = -1;

  std::mutex mutex_;
  std::vector<Member*> members_;
  int core_ = kNoCore;
};

}  // namespace tessera
