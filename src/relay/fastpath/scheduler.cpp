#include "fastpath/scheduler.h"

#include <algorithm>

namespace tessera::fastpath {
namespace {

using wire::Haste;
using wire::to_wire_ms;
using Status = wire::RequestStatus::State;
using enum Rank::Tier;

// The pace is that of the last 500 requests, which is about 60 ms of a herd.
constexpr double kPaceMemory = 0.998;

bool in_background(Rank rank) { return rank.place >= Order::kBackground; }

}  // namespace

Rank Scheduler::rank_at(Place place, const Job& job, Instant now) const {
  if (place == Order::kPools) return {};
  if (place >= Order::kForecasts) return {spare, place};
  const Haste haste = std::min(job.request.haste, Haste::foremost);
  const bool senior = place == Order::kSeniors;
  const uint32_t youth = senior && haste != Haste::ordinary
                             ? setup_.state.cohorts.part_of(job.session.credential.admitted)
                             : Cohorts::kSeniorParts;
  const int leisure = static_cast<int>(Haste::foremost) - static_cast<int>(haste);
  // It keeps its turn until that comes, so behind a longer queue it loses nothing.
  if (now < job.confirmed) return {job.paid_at ? unconfirmed : in_turn, place, youth, leisure};
  const bool urgent = senior ? haste == Haste::foremost && !job.paid_at
                             : setup_.cache.is_overtaken(job.block_due_from, now) &&
                                   place == setup_.order.due_place(job.asker());
  // What is left of an overtaken block comes all at once, and at most once in a deadline.
  if (urgent && passing_.free_at() <= now + (senior ? Order::kMeshDelay : kDeadline))
    return {passing, place};
  return {in_turn, place, youth, leisure};
}

bool Scheduler::is_doubted(const Job& job, Instant now) const {
  return now < doubted_until_ && job.session.credential.admitted >= doubted_from_;
}

// A waiting request goes back as its asker's debt grows, here or at other relays.
Rank Scheduler::rank_now(const Job& job, Instant now) const {
  if (!job.paid_at) return job.rank;
  return rank_at(std::max(job.rank.place, setup_.order.own_place(job.asker(), now)), job, now);
}

// An unconfirmed request is expected to move up to its turn after `held`.
Duration Scheduler::wait_at(Rank rank, uint64_t ahead, Duration held, Instant now) const {
  const auto behind = [&](uint64_t datagrams) {
    return std::max(setup_.port.free_at(), now) - now +
           std::max(setup_.port.time_for(datagrams * transfer::kWireBytesPerDatagram),
                    from_seconds(static_cast<double>(datagrams) * busy_seconds_ / busy_datagrams_));
  };
  if (in_background(rank)) return from_seconds(to_seconds(behind(ahead)) / Order::kBackgroundPart);
  if (std::exchange(rank.tier, in_turn) != unconfirmed) return behind(ahead);
  return std::min(behind(ahead), held + behind(lanes_.ahead_of(rank)));
}

// A request must be waiting.
Instant Scheduler::next_start(Instant now) const {
  if (!in_background(lanes_.first().rank)) return setup_.port.free_at();
  // A better request may come at any time.
  return std::max(setup_.port.free_at(), std::min(background_.free_at(), now + kLead + 1ns));
}

void Scheduler::charge(const Job& job, int times, Instant now) const {
  const auto datagrams = static_cast<int16_t>(times * static_cast<int>(job.datagrams));
  setup_.order.charge(job.asker(), datagrams, now);
  // Pools' addresses are not for the mesh's eavesdroppers.
  if (job.purpose != Purpose::forecast && !job.asker().is_pool())
    setup_.state.untold.push({Order::socket_name(job.asker()), datagrams});
}

void Scheduler::refuse(const Job& job, Duration wait, Instant now, StatusReplies& replies) const {
  // No honest client asks for a whole block more while it waits behind a queue.
  if (job.paid_at && job.rank.place < *job.paid_at + Order::kPlacesPerBlock) charge(job, -1, now);
  setup_.state.events.add(Event::requests_busy);
  replies.push_back({job.path, job.session, {job.request.token, Status::busy, to_wire_ms(wait)}});
}

Instant Scheduler::promise(const Job& job, Duration wait, Instant now,
                           StatusReplies& replies) const {
  // The pace wavers, and being a little early costs nothing.
  wait = std::max(std::min(wait + wait / 8, job.expires - now), kAtOnce);
  setup_.state.events.add(Event::requests_queued);
  replies.push_back({job.path, job.session, {job.request.token, Status::queued, to_wire_ms(wait)}});
  return now + wait;
}

// Puts a new or moved request in its lane, or refuses it.
void Scheduler::enter(Job job, Rank rank, Instant now, StatusReplies& replies) {
  if (job.paid_at && rank.place > job.rank.place) setup_.state.events.add(Event::demotions);
  // Honest juniors share the gate's queue, and its reader, with a crowd that asks without end.
  if (in_background(rank) && job.purpose != Purpose::forecast && !job.asker().is_pool())
    setup_.state.overdrawn.push(job.session.credential.id);
  if (rank.place >= setup_.order.due_place(job.asker()) + Order::kPlacesPerBlock &&
      !job.asker().is_pool() &&
      (job.session.credential.admitted <= doubted_from_ || now >= doubted_until_)) {
    doubted_from_ = job.session.credential.admitted;
    doubted_until_ = now + kDeadline;
  }
  job.rank = rank;
  const Duration wait = wait_at(rank, lanes_.ahead_of(rank), job.confirmed - now, now);
  if (now + wait > job.expires || (lanes_.full() && lanes_.last_rank() <= rank))
    return refuse(job, wait, now, replies);
  if (lanes_.full()) refuse(lanes_.pop_last(), kDeadline, now, replies);
  // A place is paid for in advance, so that one asker cannot take many. Background work is paid for
  // when served, so that an honest client that is starved there works its debt off.
  if (!job.paid_at && !in_background(rank)) {
    charge(job, 1, now);
    job.paid_at = rank.place;
  }
  if (rank.tier == passing)
    passing_.charge(size_t{job.datagrams} * transfer::kWireBytesPerDatagram, now);
  if (job.promised <= now)
    job.promised =
        wait > kAtOnce || now > job.arrived ? promise(job, wait, now, replies) : now + kAtOnce;
  job.due = std::min(job.promised, now < job.confirmed ? job.confirmed : now + Order::kMeshDelay);
  lanes_.push(job);
}

void Scheduler::admit(Job& job, Instant now, StatusReplies& replies) {
  job.datagrams = transfer::count_datagrams({job.request.ranges.data(), job.request.ranges.size()});
  job.arrived = now;
  job.expires = now + std::clamp<Duration>(job.request.patience_ms * 1ms, kAtOnce, kDeadline);
  // An asker whose news was late or lost asks again, and must not pay twice. One that sends two at
  // once wants both.
  if (const std::optional<Job> given_up = lanes_.pop_repeated(job, now - kAtOnce)) {
    std::tie(job.paid_at, job.rank, job.confirmed) =
        std::tie(given_up->paid_at, given_up->rank, given_up->confirmed);
  } else if (is_doubted(job, now) && setup_.order.outruns_mesh(job.asker(), job.datagrams, now)) {
    job.confirmed = now + Order::kMeshDelay;
  }
  const Place place = setup_.order.place(job.asker(), job.paid_at ? 0 : job.datagrams, now);
  if (setup_.state.cohorts.of(job.session.credential.admitted) > 0)
    setup_.state.events.add(Event::requests_junior);
  if (place > setup_.order.due_place(job.asker()))
    setup_.state.events.add(Event::requests_over_share);
  enter(job, rank_at(place, job, now), now, replies);
}

// Moves the requests that are due, and sends news to those whose promised time has passed.
void Scheduler::review(Instant now, StatusReplies& replies) {
  for (size_t left = StatusReplies::static_capacity - replies.size();
       left > 0 && lanes_.size() > 0 && lanes_.most_due().due <= now; --left) {
    const Job& job = lanes_.most_due();
    if (now > job.promised + kAtOnce) setup_.state.events.add(Event::promises_missed);
    if (const Rank rank = rank_now(job, now);
        rank.place > job.rank.place || rank.tier < job.rank.tier) {
      enter(lanes_.pop_most_due(), rank, now, replies);
    } else if (job.promised > now) {
      lanes_.postpone_most_due(job.promised, now);
    } else if (const Duration wait =
                   wait_at(job.rank, lanes_.ahead_of_most_due(), job.confirmed - now, now);
               now + wait > job.expires + kAtOnce) {
      refuse(lanes_.pop_most_due(), wait, now, replies);
    } else {
      // It has been overtaken, and the longer that has gone on, the longer it will.
      lanes_.postpone_most_due(promise(job, std::max(wait, (now - job.arrived) / 2), now, replies),
                               now);
    }
  }
}

// A node times its next requests by this, and those may be unconfirmed. An elder hears of all the
// hasty requests, and so leaves a busy relay to those with no other.
Duration Scheduler::wait_to_tell(const Job& job, Instant now) const {
  const Rank hasty{in_turn, Order::kSeniors, Cohorts::kSeniorParts};
  Rank rank = job.rank.tier == pools ? job.rank : std::max(job.rank, hasty);
  if (is_doubted(job, now)) rank.tier = std::max(rank.tier, unconfirmed);
  return wait_at(rank, lanes_.ahead_of(rank), Order::kMeshDelay, now);
}

void Scheduler::start(const Job& job, Instant now) {
  const size_t wire_bytes = job.datagrams * (wire::kDataBytes + transfer::framing_bytes(job.path));
  setup_.port.charge(wire_bytes, now);
  if (!job.paid_at) charge(job, 1, now);
  if (in_background(job.rank)) background_.charge(wire_bytes, now);
  if (now > job.promised + kAtOnce) setup_.state.events.add(Event::promises_missed);
  if (busy_since_) {
    // A longer gap is a stall, and says nothing about the pace.
    const Duration gap = std::clamp(now - *busy_since_, Duration{}, kAtOnce);
    busy_seconds_ = busy_seconds_ * kPaceMemory + to_seconds(gap);
    busy_datagrams_ = busy_datagrams_ * kPaceMemory + job.datagrams;
  }
  busy_since_ = std::max(now, busy_since_.value_or(now));
}

Scheduler::Turn Scheduler::take(Instant now, StatusReplies& replies) {
  Turn turn;
  if (lanes_.size() > 0 && next_start(now) <= now + kLead) {
    const Job& first = lanes_.first();
    if (const Rank rank = rank_now(first, now);
        rank.place > first.rank.place ||
        (rank.tier == unconfirmed && first.rank.tier != unconfirmed)) {
      enter(lanes_.pop_first(), rank, now, replies);
    } else {
      turn.wait_ms = to_wire_ms(wait_to_tell(turn.job.emplace(lanes_.pop_first()), now));
      start(*turn.job, now);
    }
  }
  review(now, replies);
  if (lanes_.size() == 0 || in_background(lanes_.first().rank)) busy_since_.reset();
  if (lanes_.size() == 0) return turn;
  const Instant free_at = next_start(now);
  turn.next = free_at <= now + kLead ? now : std::min(free_at - kLead / 2, lanes_.most_due().due);
  return turn;
}

}  // namespace tessera::fastpath
