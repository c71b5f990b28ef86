#include "fastpath/scheduler.h"

#include <algorithm>

namespace tessera::fastpath {
namespace {

using wire::to_wire_ms;
using Status = wire::RequestStatus::State;

// Pools; seniors' requests that pass; their other hasty ones, by age; then each place by haste.
constexpr Rank kPassingRank = 1;
constexpr Rank kHastes = 3;
constexpr Rank first_rank(Place place) {
  return kPassingRank + kHastes * (Cohorts::kSeniorParts + place);
}
constexpr bool in_background(Rank rank) { return rank >= first_rank(Order::kBackground); }

// Slow and far links are about a tenth of a herd. A crowd can take this part from its elders.
constexpr double kPassingPart = 0.125;
// By then the other relays have told what an asker asked of them at the same time.
constexpr Duration kMeshDelay = 150ms;
constexpr Duration kAskersSlack = 20ms;

Asker asker_of(const Job& job) { return {job.session.credential, job.path.remote, job.purpose}; }

// Effort is CPU time in datagrams. A request's system call costs about as much as ten more.
constexpr uint64_t effort(const Load& load) { return load.datagrams + 10 * load.requests; }
constexpr double kFirstSecondsPerEffort = 200e-9;
constexpr Duration kSampleTime = 10ms;
constexpr double kSampleWeight = 0.125;
// A longer gap between two requests is a stall, and says nothing about the pace.
constexpr Duration kLongestGap = 20ms;

}  // namespace

Scheduler::Scheduler(const Setup& setup)
    : port_(setup.port),
      state_(setup.state),
      order_(setup.order),
      lanes_(setup.sizes.waiting_requests, first_rank(Order::kPlaces)),
      background_(setup.port.rate() * Order::kBackgroundPart),
      passing_(setup.port.rate() * kPassingPart),
      seconds_per_effort_(kFirstSecondsPerEffort) {}

Rank Scheduler::rank_at(Place place, const Job& job) const {
  if (place == Order::kPools) return 0;
  const Rank by_haste = kHastes - 1 - std::min(static_cast<Rank>(job.request.haste), kHastes - 1);
  if (place > Order::kSeniors || job.request.haste == wire::Haste::ordinary)
    return first_rank(place) + by_haste;
  return kPassingRank + 1 + kHastes * state_.cohorts.part_of(job.session.credential.admitted) +
         by_haste;
}

// Honest juniors share the gate's queue, and its reader, with a crowd that asks without end.
void Scheduler::report_if_overdrawn(const Job& job, Instant now) {
  const Place own = order_.own_place(asker_of(job), now);
  const wire::Credential& ticket = job.session.credential;
  if (ticket.epoch != 0 && own > state_.cohorts.of(ticket.admitted) + 2 * Order::kPlacesPerBlock) {
    state_.overdrawn.push(ticket.id);
  }
}

void Scheduler::charge(const Job& job, int times, Instant now) {
  const auto datagrams = static_cast<int16_t>(times * static_cast<int>(job.datagrams));
  order_.charge(asker_of(job), datagrams, now);
  // Pools' addresses are not for the mesh's eavesdroppers.
  if (job.purpose != Purpose::forecast && job.session.credential.epoch != 0) {
    state_.untold.push({Order::socket_name(asker_of(job)), datagrams});
  }
}

Duration Scheduler::time_for(const Load& load) const {
  return std::max(port_.time_for(load.datagrams * transfer::kWireBytesPerDatagram),
                  from_seconds(static_cast<double>(effort(load)) * seconds_per_effort_));
}

Duration Scheduler::wait_behind(const Load& ahead, Rank rank, Instant now) const {
  const Duration wait = std::max(port_.free_at(), now) - now + time_for(ahead);
  return in_background(rank) ? from_seconds(to_seconds(wait) / Order::kBackgroundPart) : wait;
}

void Scheduler::refuse(const Job& job, Duration wait, Instant now, StatusReplies& replies) {
  if (job.rank < job.refunded_below) charge(job, -1, now);
  state_.events.add(Event::requests_busy);
  replies.push_back({job.path, job.session, {job.request.token, Status::busy, to_wire_ms(wait)}});
}

Instant Scheduler::promise(const Job& job, Duration wait, Instant now, StatusReplies& replies) {
  // The pace wavers, and being a little early costs nothing.
  wait = std::max(std::min(wait + wait / 8, job.expires - now), kAtOnce);
  state_.events.add(Event::requests_queued);
  replies.push_back({job.path, job.session, {job.request.token, Status::queued, to_wire_ms(wait)}});
  return now + wait;
}

void Scheduler::enter(Job& job, Duration wait, Instant now, StatusReplies& replies) {
  job.promised = wait > kAtOnce ? promise(job, wait, now, replies) : now + kAtOnce;
  job.due = std::min(job.promised, now + kMeshDelay);
  if (lanes_.size() == 0) measured_to_ = now;
  lanes_.push(job);
}

void Scheduler::admit(Job& job, Instant now, StatusReplies& replies) {
  job.datagrams = transfer::count_datagrams({job.request.ranges.data(), job.request.ranges.size()});
  job.arrived = now;
  job.expires = now + std::clamp<Duration>(job.request.patience_ms * 1ms, kAtOnce, kDeadline);
  const Place place = order_.place(asker_of(job), job.datagrams, now);
  if (state_.cohorts.of(job.session.credential.admitted) > 0) {
    state_.events.add(Event::requests_junior);
  }
  if (place > order_.due_place(asker_of(job))) {
    state_.events.add(Event::requests_over_share);
    report_if_overdrawn(job, now);
  }
  job.rank = rank_at(place, job);
  if (place == Order::kSeniors && job.request.haste >= wire::Haste::foremost &&
      passing_.free_at() <= now + kMeshDelay) {
    passing_.charge(size_t{job.datagrams} * transfer::kWireBytesPerDatagram, now);
    job.rank = kPassingRank;
  }

  const Duration wait = wait_behind(lanes_.ahead_of(job.rank), job.rank, now);
  const bool fits = now + wait <= job.expires && (!lanes_.full() || lanes_.last_rank() > job.rank);
  if (!fits) return refuse(job, wait, now, replies);
  // A place is paid for in advance, so that one asker cannot take many. Background work is paid for
  // when served, so that an honest client that is starved there works its debt off.
  job.paid = !in_background(job.rank);
  if (job.paid) {
    charge(job, 1, now);
    // No honest client asks for a whole block more while it waits behind a queue.
    job.refunded_below = first_rank(place + Order::kPlacesPerBlock);
  }
  if (lanes_.full()) {
    const Rank last = lanes_.last_rank();
    const Duration longest = wait_behind(lanes_.ahead_of(last), last, now);
    refuse(lanes_.pop_last(), longest, now, replies);
  }
  enter(job, wait, now, replies);
}

// The rank of a request whose asker has since gone over its share, here or at other relays.
std::optional<Rank> Scheduler::demotion_of(const Job& job, Instant now) const {
  if (!job.paid) return std::nullopt;
  const Place place = order_.own_place(asker_of(job), now);
  const Rank rank = rank_at(place, job);
  return place > Order::kSeniors && rank > job.rank ? std::optional(rank) : std::nullopt;
}

void Scheduler::demote(Job job, Rank rank, Instant now, StatusReplies& replies) {
  state_.events.add(Event::demotions);
  report_if_overdrawn(job, now);
  job.rank = rank;
  const Duration wait = wait_behind(lanes_.ahead_of(rank), rank, now);
  now + wait > job.expires ? refuse(job, wait, now, replies) : enter(job, wait, now, replies);
}

void Scheduler::check_promise(const Job& job, Instant now) {
  if (now > job.promised + kAskersSlack) state_.events.add(Event::promises_missed);
}

// Sends news to those whose promised time has passed.
void Scheduler::renew_promises(Instant now, StatusReplies& replies) {
  while (lanes_.size() > 0 && lanes_.most_due().due <= now &&
         replies.size() < StatusReplies::static_capacity) {
    const Job& job = lanes_.most_due();
    if (const std::optional<Rank> rank = demotion_of(job, now)) {
      demote(lanes_.pop_most_due(), *rank, now, replies);
      continue;
    }
    if (job.promised > now) {
      lanes_.postpone_most_due(job.promised);
      continue;
    }
    check_promise(job, now);
    const Duration wait = wait_behind(lanes_.ahead_of_most_due(), job.rank, now);
    if (now + wait > job.expires + kAtOnce) {
      refuse(lanes_.pop_most_due(), wait, now, replies);
    } else {
      // It has been overtaken, and the longer that has gone on, the longer it will.
      lanes_.postpone_most_due(promise(job, std::max(wait, (now - job.arrived) / 2), now, replies));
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
Instant Scheduler::next_start(Instant now) const {
  if (!in_background(lanes_.first().rank)) return port_.free_at();
  // A better request may come at any time.
  return std::max(port_.free_at(), std::min(background_.free_at(), now + kLead + 1ns));
}

Scheduler::Turn Scheduler::take(Instant now, StatusReplies& replies) {
  Turn turn;
  const bool ready = lanes_.size() > 0 && next_start(now) <= now + kLead;
  if (const auto rank = ready ? demotion_of(lanes_.first(), now) : std::nullopt) {
    demote(lanes_.pop_first(), *rank, now, replies);
  } else if (ready) {
    const Job& job = turn.job.emplace(lanes_.pop_first());
    // An elder hears of all the hasty requests, and so leaves a busy relay to those with no other.
    const Rank told = job.rank == 0 ? 0 : std::max(job.rank, first_rank(Order::kSeniors));
    turn.wait_ms = to_wire_ms(wait_behind(lanes_.ahead_of(told), told, now));
    const size_t wire_bytes =
        job.datagrams * (wire::kDataBytes + transfer::framing_bytes(job.path));
    port_.charge(wire_bytes, now);
    if (!job.paid) charge(job, 1, now);
    check_promise(job, now);
    if (in_background(job.rank)) {
      background_.charge(wire_bytes, now);
      measured_to_ = now;  // Its wait says nothing about the pace.
    } else {
      measure(job, now);
    }
  }
  renew_promises(now, replies);
  if (lanes_.size() > 0) {
    const Instant free_at = next_start(now);
    turn.next = free_at <= now + kLead ? now : std::min(free_at - kLead / 2, lanes_.most_due().due);
  }
  return turn;
}

}  // namespace tessera::fastpath
