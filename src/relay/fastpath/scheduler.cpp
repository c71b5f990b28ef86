#include "fastpath/scheduler.h"

#include <algorithm>

namespace tessera::fastpath {
namespace {

using Status = wire::RequestStatus::State;

constexpr Rank kPoolRank = 0;
constexpr Rank kHastes = 3;
constexpr Rank node_rank(uint32_t place, wire::Haste haste) {
  return kHastes * (place + 1) - std::min(static_cast<Rank>(haste), kHastes - 1);
}
constexpr uint32_t place_in(Rank rank) { return rank == kPoolRank ? 0 : (rank - 1) / kHastes; }
constexpr Rank kOverShareRank = node_rank(Seniority::kPlaces, wire::Haste::foremost);

enum Realm : uint8_t { kPools, kSeniors, kJuniors };

// No request is worth keeping beyond the deadline for the whole block.
constexpr Duration kLongestPatience = 5s;
constexpr Duration kAskersSlack = 20ms;

// A share is every block once and a quarter, and a trickle. Three blocks may be taken at once, and
// a debt is remembered for about seven blocks more, so a new block does not clean a greedy slate.
constexpr uint64_t kTrickleBytesPerS = 16'000;
constexpr uint64_t kLeastBlockBytes = 100'000;
constexpr uint64_t kBlocksAllowed = 3;
constexpr uint64_t kBlocksRemembered = 12;
// One pool key may serve this many machines.
constexpr int64_t kPoolShares = 16;

// Effort is CPU time in datagrams. A request's system call costs about as much as ten more.
constexpr uint64_t effort(const Load& load) { return load.datagrams + 10 * load.requests; }
constexpr double kFirstSecondsPerEffort = 200e-9;
constexpr Duration kSampleTime = 10ms;
constexpr double kSampleWeight = 0.125;
// A longer gap between two requests is a stall, and says nothing about the pace.
constexpr Duration kLongestGap = 20ms;

uint16_t to_wire_ms(Duration wait) {
  return static_cast<uint16_t>(std::min<int64_t>(wait / 1ms, UINT16_MAX));
}

}  // namespace

Scheduler::Scheduler(const Setup& setup, Seniority& seniority)
    : cache_(setup.cache),
      port_(setup.port),
      state_(setup.state),
      seniority_(seniority),
      share_lines_(setup.sizes.share_lines),
      shares_(share_lines_.data(), share_lines_.size(), setup.keyring.pass_key()),
      lanes_(setup.sizes.waiting_requests, kOverShareRank + 1),
      seconds_per_effort_(kFirstSecondsPerEffort) {}

// Returns whether the job's asker is over a share after paying for it `times` times.
bool Scheduler::charge(const Job& job, int times, Instant now) {
  const Cache::Volume volume = cache_.volume();
  const uint64_t block_bytes = std::max(volume.largest_bytes, kLeastBlockBytes);
  const int64_t bytes = int64_t{job.datagrams} * wire::kPieceBytes;
  const Tariff tariff{.cost = times * (job.realm == kPools ? bytes / kPoolShares : bytes),
                      .allowance = kBlocksAllowed * block_bytes,
                      .ceiling = kBlocksRemembered * block_bytes};
  const uint64_t clock =
      volume.total_bytes * 5 / 4 + now.time_since_epoch() / 1s * kTrickleBytesPerS;
  return shares_.charge({job.session.credential.id, job.path.remote, job.realm, true}, tariff,
                        clock);
}

void Scheduler::rank(Job& job, Sender::Kind kind, Instant now) {
  const uint32_t admitted = job.session.credential.admitted;
  if (kind == Sender::Kind::pool) {
    job.realm = kPools;
    job.rank = kPoolRank;
  } else {
    job.realm = seniority_.is_senior(admitted) ? kSeniors : kJuniors;
    const Duration port_time = port_.time_for(job.datagrams * transfer::kWireBytesPerDatagram);
    const uint32_t place = seniority_.place_request(
        admitted, job.request.haste != wire::Haste::ordinary, port_time, now);
    job.rank = node_rank(place, job.request.haste);
    if (job.realm == kJuniors) state_.events.add(Event::requests_junior);
  }
  if (charge(job, 0, now)) {
    job.rank = kOverShareRank;
    state_.events.add(Event::requests_over_share);
  }
}

Duration Scheduler::time_for(const Load& load) const {
  return std::max(port_.time_for(load.datagrams * transfer::kWireBytesPerDatagram),
                  from_seconds(static_cast<double>(effort(load)) * seconds_per_effort_));
}

Duration Scheduler::wait_behind(const Load& ahead, Instant now) const {
  return std::max(port_.free_at(), now) - now + time_for(ahead);
}

void Scheduler::refuse(const Job& job, Duration wait, Words& words) {
  state_.events.add(Event::requests_busy);
  words.push_back({job.path, job.session, {job.request.token, Status::busy, to_wire_ms(wait)}});
}

// Refuses a request that had been let in.
void Scheduler::evict(const Job& job, Duration wait, Instant now, Words& words) {
  if (job.rank != kOverShareRank) charge(job, -1, now);
  refuse(job, wait, words);
}

Instant Scheduler::promise(const Job& job, Duration wait, Instant now, Words& words) {
  // The pace wavers, and being a little early costs nothing.
  wait = std::max(std::min(wait + wait / 8, job.expires - now), kAtOnce);
  state_.events.add(Event::requests_queued);
  words.push_back({job.path, job.session, {job.request.token, Status::queued, to_wire_ms(wait)}});
  return now + wait;
}

void Scheduler::admit(Job& job, Sender::Kind kind, Instant now, Words& words) {
  job.datagrams = transfer::count_datagrams({job.request.ranges.data(), job.request.ranges.size()});
  job.expires =
      now + std::clamp<Duration>(job.request.patience_ms * 1ms, kAtOnce, kLongestPatience);
  rank(job, kind, now);
  const Duration wait = wait_behind(lanes_.ahead_of(job.rank), now);
  const bool fits = now + wait <= job.expires && (!lanes_.full() || lanes_.last_rank() > job.rank);
  if (!fits) return refuse(job, wait, words);
  // A good place is paid for in advance, so that one asker cannot take many. A place over the share
  // is paid for when served, so that an honest client that is starved there works its debt off.
  if (job.rank != kOverShareRank) charge(job, 1, now);

  if (lanes_.full()) {
    const Duration longest = wait_behind(lanes_.ahead_of(kOverShareRank), now);
    evict(lanes_.pop_last(), longest, now, words);
  }
  job.arrived = now;
  job.promised = wait > kAtOnce ? promise(job, wait, now, words) : now + kAtOnce;
  if (lanes_.size() == 0) measured_to_ = now;
  lanes_.push(job);
}

void Scheduler::check_promise(const Job& job, Instant now) {
  if (now > job.promised + kAskersSlack) state_.events.add(Event::promises_missed);
}

// Gives word to those whose promised time has passed.
void Scheduler::renew_promises(Instant now, Words& words) {
  while (lanes_.size() > 0 && lanes_.most_due().promised <= now &&
         words.size() < Words::static_capacity) {
    const Job& job = lanes_.most_due();
    check_promise(job, now);
    const Duration wait = wait_behind(lanes_.ahead_of_most_due(), now);
    if (now + wait > job.expires + kAtOnce) {
      evict(lanes_.pop_most_due(), wait, now, words);
    } else {
      // It has been overtaken, and the longer that has gone on, the longer it will.
      lanes_.postpone_most_due(promise(job, std::max(wait, (now - job.arrived) / 2), now, words));
    }
  }
}

void Scheduler::measure(const Job& job, Instant now) {
  sample_time_ += std::clamp(now - measured_to_, Duration{}, kLongestGap);
  measured_to_ = std::max(measured_to_, now);
  sample_effort_ += effort(job.load());
  if (sample_time_ < kSampleTime) return;
  const double sample = to_seconds(std::exchange(sample_time_, {})) /
                        static_cast<double>(std::exchange(sample_effort_, 0));
  seconds_per_effort_ += kSampleWeight * (sample - seconds_per_effort_);
}

// A request must be waiting.
Instant Scheduler::next_start(Instant now) {
  const Job& next = lanes_.first();
  const Instant hushed_to =
      hush_.start_of(next, place_in(next.rank), cache_.volume().total_bytes, now);
  if (hushed_to <= std::max(now, port_.free_at())) return port_.free_at();
  // This wait says nothing about the pace, and is no calm that could make a crowd senior.
  if (now > measured_to_) {
    seniority_.note_service(now - std::exchange(measured_to_, now), Seniority::kPlaces);
  }
  // A better request may come at any time.
  return std::min(hushed_to, std::max(port_.free_at(), now + kLead + 1ns));
}

Scheduler::Turn Scheduler::take(Instant now, Words& words) {
  Turn turn;
  if (lanes_.size() > 0 && next_start(now) <= now + kLead) {
    const Job& job = turn.job.emplace(lanes_.pop_first());
    turn.wait_ms = to_wire_ms(wait_behind(lanes_.ahead_of(job.rank), now));
    port_.charge(job.datagrams * (wire::kDataBytes + transfer::framing_bytes(job.path)), now);
    if (job.rank == kOverShareRank) charge(job, 1, now);
    check_promise(job, now);
    measure(job, now);
    seniority_.note_service(time_for(job.load()), place_in(job.rank));
    hush_.note_service(job, place_in(job.rank), now);
  }
  renew_promises(now, words);
  if (lanes_.size() > 0) {
    const Instant free_at = next_start(now);
    turn.next =
        free_at <= now + kLead ? now : std::min(free_at - kLead / 2, lanes_.most_due().promised);
  }
  return turn;
}

}  // namespace tessera::fastpath
