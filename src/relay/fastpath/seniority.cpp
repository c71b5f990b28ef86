#include "fastpath/seniority.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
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
// Beside those, each ticket's polls, which have readers of their own.
constexpr double kPollsPerTicket = 0.25;
// Whoever asks for a block in time has done so by then.
constexpr Duration kTrialLength = 3s;
// The next block may be less well known than the last.
constexpr double kTakeMargin = 2;
// With each block. After a herd, nine times as many are senior again two blocks later.
constexpr double kMostGrowth = 4;

int64_t ticks(Instant now) { return now.time_since_epoch() / Seniority::kTick; }
uint64_t usual_bytes(const Cache& cache) {
  return std::max(cache.largest_bytes(), kUsualBlockBytes);
}

}  // namespace

Seniority::Seniority(const Setup& setup, Instant now, WallTime wall)
    : setup_(setup),
      slots_(setup.sizes.ticket_slots),
      reviewed_(now),
      in_use_(slots_.size()),
      tip_(setup.cache.bulletin().silence.tip) {
  if (setup_.state.admission_offset != 0) return;
  // A wall clock before 2025 or after 2042 is wrong; this one must still have years to run.
  const int64_t start = (wall - kAdmissionOrigin) / 1ms / (kTick / 1ms);
  setup_.state.admission_offset = std::clamp<int64_t>(start, 1, INT32_MAX) - ticks(now);
}

uint32_t Seniority::admission_time(Instant now) const { return setup_.state.admission_time(now); }

Seniority::Slot& Seniority::slot_of(const wire::Credential& ticket) {
  return slots_[wire::siphash(setup_.keyring.pass_key(), bytes_of(ticket.id)) % slots_.size()];
}

double Seniority::tickets_in(size_t filled_slots) const {
  const auto slots = static_cast<double>(slots_.size());
  return -slots * std::log1p(-std::min(static_cast<double>(filled_slots), slots - 1) / slots);
}

double Seniority::slots_filled_by(double tickets) const {
  const auto slots = static_cast<double>(slots_.size());
  return std::ceil(-slots * std::expm1(-tickets / slots));
}

void Seniority::on_asked(const wire::Credential& ticket, uint32_t datagrams) {
  if (Slot& slot = slot_of(ticket); slot.admitted == ticket.admitted) slot.asked += datagrams;
}

void Seniority::witness(const wire::Credential& ticket, Instant now) {
  // Another thread may have issued the ticket just after this one read the time.
  const int64_t needed = int64_t{ticket.admitted} - ticks(now);
  int64_t offset = setup_.state.admission_offset;
  while (needed > offset + 1 &&
         !setup_.state.admission_offset.compare_exchange_weak(offset, needed + 1)) {
  }
  Slot& slot = slot_of(ticket);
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
  const ledger::Hash tip = setup_.cache.bulletin().silence.tip;
  // A relay's first tip is no news to its clients.
  if (const ledger::Hash former = std::exchange(tip_, tip);
      former != tip && former != ledger::Hash{} && !trial_) {
    if (const auto block = setup_.cache.find(tip);
        block && 4 * block->body.size() >= usual_bytes(setup_.cache)) {
      trial_ = {
          now + kTrialLength, admission_time(now - kTick),
          static_cast<double>(usual_bytes(setup_.cache)) / static_cast<double>(block->body.size())};
    }
  }
  in_use_.clear();
  for (const uint32_t time = admission_time(now); Slot & slot : slots_) {
    if (slot.in_use_until < time) continue;
    const uint32_t datagrams = slot.datagrams;
    if (datagrams > 0) slot.datagrams -= 1 + (datagrams - 1) / (1s / kTick);
    if (!trial_ && slot.asked > 0) slot.asked = 0;
    in_use_.push_back({slot.admitted, datagrams, slot.asked});
  }
  boost::sort::pdqsort_branchless(
      in_use_.begin(), in_use_.end(),
      [](const InUse& a, const InUse& b) { return a.admitted < b.admitted; });
  review_trial(now);
  draw_cohorts();
  limit_first_queues(now);
}

// Those who are put out lose datagrams in the lower queues and seem quieter, so they stay out a
// while.
void Seniority::limit_first_queues(Instant now) {
  if (now >= swamping_until_) swamping_from_ = UINT32_MAX;
  double sum = 0;
  const auto too_many = [&](const InUse& ticket) {
    return (sum += ticket.datagrams - kPollsPerTicket) > kMostDatagramsPerS;
  };
  if (const auto first = std::ranges::find_if(in_use_, too_many); first != in_use_.end()) {
    swamping_from_ = std::min(swamping_from_, first->admitted);
    swamping_until_ = now + kInUseFor;
  }
  setup_.state.gate_senior_before =
      std::min(swamping_from_, setup_.state.cohorts.ends[Cohorts::kSeniorParts - 1].load());
}

// The rest of the deadline is for framing, round trips, and seniors that take their whole share.
double Seniority::whole_block_seniors() const {
  const double relays = 1 + setup_.state.peers_heard;
  return std::min(relays * (0.5 * kDeadline / setup_.port.time_for(usual_bytes(setup_.cache))),
                  static_cast<double>(slots_.size()) / 2);
}

// The most of the oldest that this port could serve in time, if each took as much as the hungriest
// group among them. So the count ends where a crowd that takes whole blocks begins. By their mean
// it would go on until the crowd's requests filled the seniors' queue.
double Seniority::count_light_takers(const Trial& trial) const {
  const double room = setup_.port.rate() * to_seconds(kDeadline / 2) /
                      (transfer::kWireBytesPerDatagram * trial.scale * kTakeMargin);
  const size_t tried =
      std::ranges::lower_bound(in_use_, trial.admitted_before, {}, &InUse::admitted) -
      in_use_.begin();
  const auto first_group = static_cast<size_t>(slots_filled_by(whole_block_seniors()));
  size_t fitting = 0;
  for (double hungriest = 0; fitting < tried;) {
    const size_t end =
        std::min(std::max(first_group, fitting + 1 + fitting / Cohorts::kSeniorParts), tried);
    double asked = 0;
    for (size_t i = fitting; i < end; ++i) asked += in_use_[i].asked;
    hungriest = std::max(hungriest, asked / static_cast<double>(end - fitting));
    if (tickets_in(end) * hungriest > room) break;
    fitting = end;
  }
  return tickets_in(fitting);
}

// The count falls at once, and grows only by a whole trial.
void Seniority::review_trial(Instant now) {
  if (!trial_) return;
  const double count = count_light_takers(*trial_);
  if (now >= trial_->until) {
    light_takers_ = kMostGrowth * std::max(light_takers_, whole_block_seniors());
    trial_.reset();
  }
  light_takers_ = std::min(light_takers_, count);
}

void Seniority::draw_cohorts() {
  const double seniors = std::max(whole_block_seniors(), light_takers_);
  const double all = tickets_in(in_use_.size());
  setup_.state.tickets = static_cast<uint32_t>(all);
  setup_.state.seniors = static_cast<uint32_t>(std::min(seniors, all));
  double tickets = 0;
  for (uint32_t part = 0; std::atomic<uint32_t> & end : setup_.state.cohorts.ends) {
    tickets = ++part <= Cohorts::kSeniorParts ? seniors * part / Cohorts::kSeniorParts
                                              : tickets * kCohortGrowth;
    const double filled = slots_filled_by(tickets);
    end = filled < static_cast<double>(in_use_.size())
              ? in_use_[static_cast<size_t>(filled)].admitted
              : UINT32_MAX;
  }
}

}  // namespace tessera::fastpath
