#include "fastpath/seniority.h"

#include <algorithm>
#include <cmath>

namespace tessera::fastpath {
namespace {

constexpr Duration kAdmissionUnit = 250ms;
constexpr WallTime kAdmissionOrigin{std::chrono::sys_days{std::chrono::year{2025} / 1 / 1}};
// A wall clock before 2025 or after 2042 is wrong; the clock must still have years to run.
constexpr int64_t kEarliestStart = 1000;
constexpr int64_t kLatestStart = INT32_MAX;
// Two of a client's rarest polls.
constexpr Duration kInUseFor = 15s;
// However small the last blocks were, the next may be of the usual size.
constexpr uint64_t kUsualBlockBytes = 1'500'000;
// The rest of the deadline is for framing, round trips, and seniors that take their whole share.
constexpr Duration kSeniorsTime = 3s;
constexpr double kCohortGrowth = 1.125;

int64_t units(Instant now) { return now.time_since_epoch() / kAdmissionUnit; }

}  // namespace

Seniority::Seniority(const Setup& setup, Instant now, WallTime wall)
    : setup_(setup), slots_(setup.sizes.ticket_slots) {
  times_.reserve(slots_.size());
  if (setup_.state.admission_offset != 0) return;
  const int64_t start = (wall - kAdmissionOrigin) / 1ms / (kAdmissionUnit / 1ms);
  setup_.state.admission_offset = std::clamp(start, kEarliestStart, kLatestStart) - units(now);
}

uint32_t Seniority::admission_time(Instant now) const {
  return static_cast<uint32_t>(units(now) + setup_.state.admission_offset);
}

void Seniority::witness(const wire::Credential& ticket, Instant now) {
  // Another thread may have issued the ticket just after this one read the time.
  const int64_t needed = int64_t{ticket.admitted} - units(now);
  int64_t offset = setup_.state.admission_offset;
  while (needed > offset + 1 &&
         !setup_.state.admission_offset.compare_exchange_weak(offset, needed + 1)) {
  }
  const uint64_t hash = wire::siphash(setup_.keyring.pass_key(), bytes_of(ticket.id));
  std::atomic<Slot>& slot = slots_[hash % slots_.size()];
  const Slot held = slot.load(std::memory_order_relaxed);
  if (ticket.admitted <= held.admitted || held.in_use_until < admission_time(now)) {
    slot.store({ticket.admitted, admission_time(now + kInUseFor)}, std::memory_order_relaxed);
  }
}

void Seniority::review(Instant now) {
  if (now < review_at_.load(std::memory_order_relaxed)) return;
  const std::unique_lock lock(reviewing_, std::try_to_lock);
  if (!lock) return;
  review_at_ = now + kReviewEvery;
  times_.clear();
  const uint32_t time = admission_time(now);
  for (const std::atomic<Slot>& slot : slots_) {
    const Slot held = slot.load(std::memory_order_relaxed);
    if (held.in_use_until >= time) times_.push_back(held.admitted);
  }

  const auto slots = static_cast<double>(slots_.size());
  const auto block_bytes = std::max(setup_.cache.volume().largest_bytes, kUsualBlockBytes);
  const double relays = 1 + setup_.state.peers_heard;
  double tickets =
      std::min(relays * (1.0 * kSeniorsTime / setup_.port.time_for(block_bytes)), slots / 2);
  auto sorted_to = times_.begin();
  for (std::atomic<uint32_t>& end : setup_.state.cohorts.ends) {
    // So many tickets fill this many slots.
    const double filled = std::ceil(-slots * std::expm1(-tickets / slots));
    tickets *= kCohortGrowth;
    if (filled >= static_cast<double>(times_.size())) {
      end = UINT32_MAX;
      continue;
    }
    const auto next = times_.begin() + static_cast<ptrdiff_t>(filled);
    std::nth_element(std::exchange(sorted_to, next), next, times_.end());
    end = *next;
  }
}

}  // namespace tessera::fastpath
