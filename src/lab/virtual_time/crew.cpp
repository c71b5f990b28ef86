#include "virtual_time/crew.h"

#include "base/time.h"

namespace tessera::virtual_time {
namespace {

// A sleeping thread takes 50 to 100 us to wake, so a shorter wait is cheaper spent awake.
constexpr Duration kSpin = 100us;

template <class Ready>
bool spin_until(Ready ready) {
  for (const Instant limit = monotonic_now() + kSpin; !ready();) {
    if (monotonic_now() > limit) return false;
  }
  return true;
}

}  // namespace

Crew::Crew(unsigned threads, std::function<void(uint32_t)> task) : task_(std::move(task)) {
  for (unsigned helper = 1; helper < threads; ++helper) helpers_.emplace_back([this] { help(); });
}

Crew::~Crew() {
  ending_ = true;
  ++bell_;
  bell_.notify_all();
}

void Crew::run(uint32_t count, unsigned worth) {
  unfinished_ = count;
  untaken_ = count;
  const unsigned asleep = asleep_;
  const unsigned at_hand = helpers_.size() + 1 - asleep;
  if (const unsigned wanted = std::min(count, worth); wanted > at_hand && asleep > 0) {
    ++bell_;
    // One call wakes many sooner than a call for each wakes half as many.
    if (2 * (wanted - at_hand) >= asleep) {
      bell_.notify_all();
    } else {
      for (unsigned woken = at_hand; woken < wanted; ++woken) bell_.notify_one();
    }
  }
  work();
  if (spin_until([this] { return unfinished_ == 0; })) return;
  for (uint32_t left = unfinished_; left > 0; left = unfinished_) unfinished_.wait(left);
}

void Crew::work() {
  for (uint32_t left = untaken_; left > 0; left = untaken_) {
    if (!untaken_.compare_exchange_weak(left, left - 1)) continue;
    task_(left - 1);
    if (--unfinished_ == 0) unfinished_.notify_one();
  }
}

void Crew::help() {
  for (uint32_t rung = bell_; !ending_; rung = bell_) {
    if (spin_until([this] { return untaken_ > 0; })) {
      work();
      continue;
    }
    ++asleep_;
    bell_.wait(rung);
    --asleep_;
  }
}

}  // namespace tessera::virtual_time
