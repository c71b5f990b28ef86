#include "daemon/scrub.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "store/bad_places.h"

namespace tessera::daemon {
namespace {

// A restart comes first.
constexpr Duration kFirstRest = 5s;
// A bad sector then counts as damage at the third try.
constexpr Duration kRestAfterError = store::BadPlaces::kPatience / 2;
constexpr Duration kLeastSleep = 20ms;

}  // namespace

void Scrub::sleep_until(Instant end, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  woken_.wait_for(lock, stop, end - monotonic_now(), [] { return false; });
}

void Scrub::pass(const std::stop_token& stop) {
  uint64_t faults = chain_.scrub_progress().faults_found;
  const auto log_faults = [&] {
    const uint64_t before = std::exchange(faults, chain_.scrub_progress().faults_found);
    if (faults != before) spdlog::warn("the scrub found damage on the disk, and mends it");
  };
  Instant due = monotonic_now();
  chain_.scrub([&](uint64_t bytes) {
    const Instant now = monotonic_now();
    due = std::max(due, now - kLeastSleep) +
          from_seconds(static_cast<double>(bytes) / kBytesPerSecond);
    if (due > now + kLeastSleep) {
      log_faults();
      sleep_until(due, stop);
    }
    store::throw_if_stopped(stop);
  });
  log_faults();
}

void Scrub::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "scrub");
  [[maybe_unused]] const int now_at = nice(store::kBackgroundNiceness);  // Of this thread alone.
  sleep_until(monotonic_now() + kFirstRest, stop);
  while (!stop.stop_requested()) {
    const Instant began = monotonic_now();
    Duration rest = kRestAfterError;
    try {
      pass(stop);
      rest = std::max(kLeastRest, kRestFactor * (monotonic_now() - began));
    } catch (const std::exception& error) {
      if (!stop.stop_requested()) spdlog::warn("the scrub's pass ended early: {}", error.what());
    }
    sleep_until(monotonic_now() + rest, stop);
  }
}

}  // namespace tessera::daemon
