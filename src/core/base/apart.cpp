#include "base/apart.h"

#include <algorithm>

namespace tessera {

Apart::Member::Member(Apart& apart) : apart_(apart) {
  const std::scoped_lock lock(apart_.mutex_);
  apart_.members_.push_back(this);
  apart_.core_ = kNoCore;
}

Apart::Member::~Member() {
  const std::scoped_lock lock(apart_.mutex_);
  std::erase(apart_.members_, this);
  keep_off(kNoCore);
}

// A failure costs only time.
void Apart::Member::keep_off(int core) {
  cpu_set_t present;
  if (pthread_getaffinity_np(thread_, sizeof present, &present) != 0) return;
  if (!CPU_EQUAL(&present, &given_)) allowed_ = present;  // Someone else has set them.
  given_ = allowed_;
  if (core != kNoCore && CPU_COUNT(&allowed_) >= kLeastCores) CPU_CLR(core, &given_);
  if (!CPU_EQUAL(&present, &given_)) pthread_setaffinity_np(thread_, sizeof given_, &given_);
}

void Apart::keep_off_my_core() {
  const int core = sched_getcpu();
  // Another caller may have lost its core in here.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  if (core == core_ || std::ranges::count(members_, pthread_self(), &Member::thread_) > 0) return;
  core_ = core;
  for (Member* member : members_) member->keep_off(core);
}

}  // namespace tessera
