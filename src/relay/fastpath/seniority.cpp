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
// After such a pause, further admissions are another influx.
constexpr Duration kLull = 750ms;
// A younger generation is never merged, or a series of influxes could hide a crowd among its
// elders.
constexpr Duration kEarliestMerger = 24h;
// Later generations' slow links may go first for a tenth of the port's time, and for 20 ms at once.
// A crowd can claim to be slow, so that is also what it can take from earlier clients.
constexpr int kEarlyOneIn = 10;
constexpr Duration kEarlyBurst = 20ms;
// Seniors share the gate's queues and their readers. So a later generation is junior again at once
// if it sends over 100,000 datagrams a second, which is most of what a reader can take, or asks for
// this much more than the port can send. An honest herd with its repeats asks for under half of it.
constexpr Duration kLeastDatagramGap = 10us;
constexpr Duration kMostOverreach = 2 * Seniority::kLongestHerd;

int64_t units(Instant now) { return now.time_since_epoch() / kAdmissionUnit; }

// Keeps the order of distances, in 272 steps.
constexpr uint32_t coarsen(uint32_t distance) {
  if (distance < 64) return distance;
  const auto octave = static_cast<uint32_t>(std::bit_width(distance) - 7);
  return 64 + 8 * octave + (distance >> (octave + 3)) % 8;
}
constexpr uint32_t kSteps = coarsen(UINT32_MAX) + 1;
static_assert(Seniority::kPlaces == Generations::kMost + 2 * kSteps);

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
  if (admitted != 0 && admitted < oldest_seen_) oldest_seen_ = admitted;
  const uint32_t standing = state_.standing_of(admitted);
  if (standing != 0 && standing != State::kJunior) ++conduct_[standing].datagrams;
  // Another thread may have issued the ticket just after this one read the time.
  const int64_t needed = int64_t{admitted} - units(now);
  int64_t offset = state_.admission_offset;
  while (needed > offset + 1 &&
         !state_.admission_offset.compare_exchange_weak(offset, needed + 1)) {
  }
}

uint32_t Seniority::place_of(uint32_t admitted) const {
  constexpr uint32_t kFirstJunior = Generations::kMost + kSteps;
  const uint32_t boundary = state_.senior_before;
  if (admitted >= boundary) return kFirstJunior + coarsen(admitted - boundary);
  return state_.strict_order ? kFirstJunior - 1 - coarsen(boundary - admitted - 1)
                             : state_.generations.of(admitted);
}

uint32_t Seniority::place_request(uint32_t admitted, bool slow_link, Duration port_time,
                                  Instant now) {
  const uint32_t place = place_of(admitted);
  if (place == 0 || place >= conduct_.size()) return place;
  conduct_[place].asked += port_time;
  if (!slow_link || early_spent_to_ > now + kEarlyOneIn * kEarlyBurst) return place;
  early_spent_to_ = std::max(early_spent_to_, now) + kEarlyOneIn * port_time;
  return 0;
}

void Seniority::note_service(Duration port_time, uint32_t place) {
  served_ += port_time;
  if (place < conduct_.size()) conduct_[place].served += port_time;
}

Duration Seniority::probation(Duration span, uint32_t admissions, bool new_block) {
  const Duration added = state_.founded ? admissions * kUsualAdmissionGap : 0s;
  if (new_block && is_senior(first_admission_)) state_.founded = true;
  state_.influx = std::min(std::max(state_.influx.load() - span, Duration{}) + added,
                           kUsualInflux + kLongProbation);
  return state_.influx.load() > kUsualInflux ? kLongProbation : kProbation;
}

void Seniority::watch_for_influx(Instant now, Duration span, uint32_t admissions) {
  const Duration gain = admissions * kUsualAdmissionGap - span;
  if (wave_.excess <= 0s || wave_.lull >= kLull) {
    // The excess is kept, or a crowd could come in bursts that are each too small to count.
    wave_ = {admission_time(now - span), wave_.counted ? 0s : std::max(wave_.excess, Duration{})};
  }
  wave_.excess += gain;
  wave_.lull = gain > 0s ? 0s : wave_.lull + span;
  if (wave_.excess <= kUsualInflux || std::exchange(wave_.counted, true)) return;
  // There may be no one to protect from it.
  if (std::min(first_admission_.load(), oldest_seen_.load()) >= wave_.start) return;
  state_.generations.begin(
      wave_.start, wave_.start - std::min<uint32_t>(wave_.start, kEarliestMerger / kAdmissionUnit));
}

void Seniority::judge_generation(uint32_t generation, Duration span) {
  Conduct& conduct = conduct_[generation];
  const Duration asked = std::exchange(conduct.asked, {});
  const bool calm = std::max(std::exchange(conduct.served, {}), asked) < span * kCalmBelow;
  conduct.herd = calm ? 0s : conduct.herd + span;
  conduct.overreach = std::max(conduct.overreach + asked - span, Duration{});
  const bool swamping = conduct.datagrams.exchange(0) * kLeastDatagramGap > span;
  if (conduct.herd <= kLongestHerd && conduct.overreach <= kMostOverreach && !swamping) return;
  conduct.overreach = {};
  state_.events.add(Event::demotions);
  state_.pressure = kMostPressure;
  if (generation == 0) {
    state_.strict_order = true;
  } else {
    state_.senior_before =
        std::min(state_.senior_before.load(), state_.generations.start_of(generation));
  }
}

void Seniority::review(Instant now, uint64_t published_bytes) {
  if (!review_due(now)) return;
  const Duration span = now - reviewed_.exchange(now);
  const uint32_t admissions = admissions_.exchange(0);
  watch_for_influx(now, span, admissions);
  const bool new_block = std::exchange(published_bytes_, published_bytes) != published_bytes;
  const uint32_t promoted = admission_time(now - probation(span, admissions, new_block));
  // Served by age, the youngest would wait behind each next block for as long as those kept coming.
  if (new_block) conduct_[0].herd = {};

  const bool calm = std::exchange(served_, {}) < span * kCalmBelow;
  state_.pressure =
      std::clamp(state_.pressure.load() + (calm ? -2 * span : span), Duration{}, kMostPressure);
  for (uint32_t generation = 0; generation < conduct_.size(); ++generation)
    judge_generation(generation, span);
  if (state_.pressure.load() > 0s) return;
  state_.strict_order = false;
  state_.senior_before = std::max(state_.senior_before.load(), promoted);
}

}  // namespace tessera::fastpath
