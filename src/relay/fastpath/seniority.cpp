#include "fastpath/seniority.h"

#include <algorithm>
#include <cmath>

namespace tessera::fastpath {
namespace {

constexpr WallTime kAdmissionOrigin{std::chrono::sys_days{std::chrono::year{2025} / 1 / 1}};
// Two of a client's rarest polls.
constexpr Duration kInUseFor = 15s;
// However small the last blocks were, the next may be of the usual size.
constexpr uint64_t kUsualBlockBytes = 1'500'000;
constexpr double kCohortGrowth = 1.125;
// Twice what a herd sends. Only what is read is counted, and a reader on a busy host has taken as
// little as 42,000.
constexpr double kMostDatagramsPerS = 30'000;

int64_t ticks(Instant now) { return now.time_since_epoch() / Seniority::kTick; }

}  // namespace

Seniority::Seniority(const Setup& setup, Instant now, WallTime wall)
    : setup_(setup), slots_(setup.sizes.ticket_slots), reviewed_(now), in_use_(slots_.size()) {
  if (setup_.state.admission_offset != 0) return;
  // A wall clock before 2025 or after 2042 is wrong; this one must still have years to run.
  const int64_t start = (wall - kAdmissionOrigin) / 1ms / (kTick / 1ms);
  setup_.state.admission_offset = std::clamp<int64_t>(start, 1, INT32_MAX) - ticks(now);
}

uint32_t Seniority::admission_time(Instant now) const {
  return static_cast<uint32_t>(ticks(now) + setup_.state.admission_offset);
}

void Seniority::witness(const wire::Credential& ticket, Instant now) {
  // Another thread may have issued the ticket just after this one read the time.
  const int64_t needed = int64_t{ticket.admitted} - ticks(now);
  int64_t offset = setup_.state.admission_offset;
  while (needed > offset + 1 &&
         !setup_.state.admission_offset.compare_exchange_weak(offset, needed + 1)) {
  }
  Slot& slot =
      slots_[wire::siphash(setup_.keyring.pass_key(), bytes_of(ticket.id)) % slots_.size()];
  if (ticket.admitted > slot.admitted && slot.in_use_until >= admission_time(now)) return;
  slot.admitted = ticket.admitted;
  slot.in_use_until = admission_time(now + kInUseFor);
  ++slot.datagrams;
}

uint32_t Seniority::timely_cohorts(const Cache& cache) {
  constexpr uint32_t kMost = std::tuple_size_v<decltype(Cohorts::ends)> - Cohorts::kSeniorParts;
  uint32_t cohorts = 0;
  auto bytes = static_cast<double>(cache.largest_bytes());
  while (cohorts < kMost && (bytes *= kCohortGrowth) <= kUsualBlockBytes) ++cohorts;
  return cohorts;
}

void Seniority::review(Instant now) {
  if (now < reviewed_.load() + kTick) return;
  const std::unique_lock lock(reviewing_, std::try_to_lock);
  if (!lock) return;
  reviewed_ = now;
  in_use_.clear();
  for (const uint32_t time = admission_time(now); Slot & slot : slots_) {
    if (slot.in_use_until < time) continue;
    const uint32_t datagrams = slot.datagrams;
    if (datagrams > 0) slot.datagrams -= 1 + (datagrams - 1) / (1s / kTick);
    in_use_.push_back({slot.admitted, datagrams});
  }
  std::ranges::sort(in_use_, {}, &InUse::admitted);
  draw_cohorts();
  limit_first_queues(now);
}

// Those who are put out lose datagrams in the lower queues and seem quieter, so they stay out a
// while.
void Seniority::limit_first_queues(Instant now) {
  if (now >= swamping_until_) swamping_from_ = UINT32_MAX;
  double sum = 0;
  const auto too_many = [&](const InUse& ticket) {
    return (sum += ticket.datagrams) > kMostDatagramsPerS;
  };
  if (const auto first = std::ranges::find_if(in_use_, too_many); first != in_use_.end()) {
    swamping_from_ = std::min(swamping_from_, first->admitted);
    swamping_until_ = now + kInUseFor;
  }
  setup_.state.gate_senior_before =
      std::min(swamping_from_, setup_.state.cohorts.ends[Cohorts::kSeniorParts - 1].load());
}

void Seniority::draw_cohorts() {
  const auto slots = static_cast<double>(slots_.size());
  const auto block_bytes = std::max(setup_.cache.largest_bytes(), kUsualBlockBytes);
  const double relays = 1 + setup_.state.peers_heard;
  // The rest of the deadline is for framing, round trips, and seniors that take their whole share.
  const double seniors =
      std::min(relays * (0.5 * kDeadline / setup_.port.time_for(block_bytes)), slots / 2);
  double tickets = 0;
  for (uint32_t part = 0; std::atomic<uint32_t> & end : setup_.state.cohorts.ends) {
    tickets = ++part <= Cohorts::kSeniorParts ? seniors * part / Cohorts::kSeniorParts
                                              : tickets * kCohortGrowth;
    // So many tickets fill this many slots.
    const double filled = std::ceil(-slots * std::expm1(-tickets / slots));
    end = filled < static_cast<double>(in_use_.size())
              ? in_use_[static_cast<size_t>(filled)].admitted
              : UINT32_MAX;
  }
}

}  // namespace tessera::fastpath
