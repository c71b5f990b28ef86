#include "fastpath/seniority.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace tessera::fastpath {
namespace {

constexpr Duration kAdmissionUnit = 250ms;
constexpr WallTime kAdmissionOrigin{std::chrono::sys_days{std::chrono::year{2025} / 1 / 1}};
// A wall clock before 2025 or after 2042 is wrong; the clock must still have years to run.
constexpr int64_t kEarliestStart = 1000;
constexpr int64_t kLatestStart = INT32_MAX;
// A share of the port's time.
constexpr double kCalmBelow = 0.25;
// More than 20 admissions a second, beyond a burst of 300, are an influx.
constexpr Duration kUsualAdmissionGap = 50ms;
constexpr Duration kUsualInflux = 300 * kUsualAdmissionGap;

int64_t units(Instant now) { return now.time_since_epoch() / kAdmissionUnit; }

// Keeps the order of distances, in 272 steps.
constexpr uint32_t coarsen(uint32_t distance) {
  if (distance < 64) return distance;
  const auto octave = static_cast<uint32_t>(std::bit_width(distance) - 7);
  return 64 + 8 * octave + (distance >> (octave + 3)) % 8;
}
constexpr uint32_t kSteps = coarsen(UINT32_MAX) + 1;
static_assert(Seniority::kPlaces == 2 * kSteps + 1);

}  // namespace

Seniority::Seniority(State& state, Instant now, WallTime wall) : state_(state), reviewed_(now) {
  if (state_.admission_offset != 0) return;
  const int64_t start = (wall - kAdmissionOrigin) / 1ms / (kAdmissionUnit / 1ms);
  state_.admission_offset = std::clamp(start, kEarliestStart, kLatestStart) - units(now);
  state_.senior_before = admission_time(now - kProbation);
}

uint32_t Seniority::admission_time(Instant now) const {
  return static_cast<uint32_t>(units(now) + state_.admission_offset);
}

uint32_t Seniority::admit(Instant now) {
  const uint32_t time = admission_time(now);
  if (time < first_admission_) first_admission_ = time;
  ++admissions_;
  return time;
}

void Seniority::witness(uint32_t admitted, Instant now) {
  // Another thread may have issued the ticket just after this one read the time.
  const int64_t needed = int64_t{admitted} - units(now);
  int64_t offset = state_.admission_offset;
  while (needed > offset + 1 &&
         !state_.admission_offset.compare_exchange_weak(offset, needed + 1)) {
  }
}

uint32_t Seniority::place_of(uint32_t admitted) const {
  const uint32_t boundary = state_.senior_before;
  if (admitted >= boundary) return kSteps + 1 + coarsen(admitted - boundary);
  return state_.strict_order ? kSteps - coarsen(boundary - admitted - 1) : 0;
}

void Seniority::note_service(Duration port_time, bool senior) {
  served_ += port_time;
  if (senior) served_to_seniors_ += port_time;
}

Duration Seniority::probation(Duration span, uint64_t published_bytes) {
  const bool new_block = std::exchange(published_bytes_, published_bytes) != published_bytes;
  const uint32_t admissions = admissions_.exchange(0);
  const Duration added = state_.founded ? admissions * kUsualAdmissionGap : 0s;
  if (new_block && is_senior(first_admission_)) state_.founded = true;
  state_.influx = std::min(std::max(state_.influx.load() - span, Duration{}) + added,
                           kUsualInflux + kLongProbation);
  return state_.influx.load() > kUsualInflux ? kLongProbation : kProbation;
}

void Seniority::review(Instant now, uint64_t published_bytes) {
  if (!review_due(now)) return;
  const Duration span = now - reviewed_.exchange(now);
  const bool calm = std::exchange(served_, {}) < span * kCalmBelow;
  herd_ = std::exchange(served_to_seniors_, {}) < span * kCalmBelow ? 0s : herd_ + span;
  const uint32_t promoted = admission_time(now - probation(span, published_bytes));

  const Duration pressure = state_.pressure.load() + (calm ? -2 * span : span);
  state_.pressure = std::clamp(pressure, Duration{}, kMostPressure);
  if (herd_ > kLongestHerd) {
    state_.strict_order = true;
    state_.pressure = kMostPressure;
  } else if (pressure <= 0s) {
    state_.strict_order = false;
    state_.senior_before = std::max(state_.senior_before.load(), promoted);
  }
}

}  // namespace tessera::fastpath
