#include "fastpath/scheduler.h"

#include <algorithm>

#include "fastpath/seniority.h"

namespace tessera::fastpath {
namespace {

using transfer::kAtOnce;
using transfer::kWireBytesPerDatagram;
using transfer::Lane;
using Status = wire::RequestStatus::State;

constexpr Lane kBegun = 0;
constexpr Lane kPools = 1;
constexpr Lane kPoolsBulk = 2;
constexpr Lane kPassing = 3;
constexpr Lane kFirstSeniors = 4;
// A pool that has been pushed a block lacks less.
constexpr uint32_t kLeastBulkDatagrams = 40;
// A crowd of juniors can take this part from older juniors, where blocks come under 5 s apart.
constexpr double kPassingPart = 0.125;
// A fiftieth of a usual block.
constexpr uint32_t kMostMendingDatagrams = 24;
// Two requests of each client that the ports were sized for take 0.85 s, and some ports get more
// than their part. Honest nodes must fit: an elder that passes them sees no queue, and stays at a
// relay that is all they have. See journal/order-of-service.md.
constexpr Duration kSeniorsQueue = 1500ms;
// A round trip of a far and busy node. See journal/bugs/deadline-1-crowds.md.
constexpr Duration kTimeToLeave = kSeniorsQueue / 2;
// A reply that is lost whole is asked for again only when the wait that was told is over.
constexpr Duration kLongestTold = kDeadline / 2;
// A crowd can make an older junior wait this long for each of a whole block's six requests.
constexpr Duration kJuniorsQueue = 500ms;
// A port on which a first copy waits this long has no time to spare for forecasts.
constexpr Duration kLongQueue = 1s;
// The pace is that of the last 500 requests, which is about 60 ms of a herd.
constexpr double kPaceMemory = 0.998;

bool in_background(Place place) { return place >= Order::kBackground; }

// Pages in the kernel's queue hold up the next block's pushes, so they run no further ahead of the
// port than this, in pieces that take no longer.
constexpr Duration kForecastLead = 1ms;
constexpr uint32_t kLeastForecastPieces = 8;

bool is_forecast(Place place) {
  return place == Order::kPoolForecasts || place == Order::kForecasts;
}

}  // namespace

Scheduler::Scheduler(const Setup& setup) : setup_(setup) { table_.reserve(); }

Lane Scheduler::lane_of(Place place, const wire::Credential& ticket) const {
  constexpr uint32_t kLastPart = Cohorts::kSeniorParts - 1;
  if (place == Order::kPools) return kPoolsBulk;
  if (place > Order::kSeniors) return kFirstSeniors + kLastPart + place - Order::kSeniors;
  return kFirstSeniors + std::min(setup_.state.cohorts.part_of(ticket.admitted), kLastPart);
}

transfer::Pace Scheduler::pace(Instant now) const {
  return {std::max(setup_.port.free_at(), now) - now,
          std::max(kWireBytesPerDatagram / setup_.port.rate(), busy_seconds_ / busy_datagrams_)};
}

Place Scheduler::last_timely() const {
  const uint32_t cohorts = Seniority::timely_cohorts(setup_.cache);
  return cohorts == 0 ? Order::kSeniors : Order::kJuniors + cohorts - 1;
}

// Elders that pass younger nodes would see a short queue at the busiest relay, and stay.
Duration Scheduler::least_told(const Job& job, Instant now) const {
  const Place last = last_timely();
  if (job.place == Order::kPools || job.place > last) return {};
  const Duration all = pace(now).time_for(table_.ahead_of(lane_of(last + 1, {}) - 1));
  return all > kSeniorsQueue ? std::min(all, kLongestTold) : Duration{};
}

bool Scheduler::should_leave(const Job& job, Instant now) const {
  // Juniors' requests hold back no senior.
  const Place last = job.place == Order::kSeniors ? job.place : last_timely();
  return job.in_share && job.place >= Order::kSeniors && job.place <= last &&
         pace(now).time_for(table_.ahead_of(lane_of(last + 1, {}) - 1)) > kSeniorsQueue &&
         setup_.order.has_choice(job.asker(), now);
}

Duration Scheduler::expected_wait(const wire::Credential& ticket) const {
  const Place place = ticket.epoch == 0 ? Order::kPools : setup_.order.place_by_age(ticket);
  return waits_ms_[lane_of(place, ticket)].load(std::memory_order_relaxed) * 1ms;
}

// What the port itself loses is nobody's debt.
void Scheduler::charge(const Job& job, int64_t datagrams, Instant now) const {
  datagrams -= static_cast<int64_t>(static_cast<double>(datagrams) * setup_.port.loss());
  setup_.order.charge(job.asker(), datagrams, now);
  // Pools' addresses are not for the mesh's eavesdroppers.
  if (job.purpose == Purpose::forecast || job.asker().is_pool() || datagrams == 0) return;
  setup_.state.untold.push(
      {job.block, {Order::socket_name(job.path.remote), static_cast<int16_t>(datagrams)}});
}

// Only what was sent stays a debt. But in the last place the accounts may be full, and the refund
// of a charge that they have not taken would pay for what was sent.
void Scheduler::drop(const Entry& entry, Instant now) const {
  const Job& job = entry.job;
  if (job.paid_at && setup_.order.own_place(job.asker(), now) < Order::kPlaces - 1)
    charge(job, -int64_t{entry.datagrams}, now);
}

void Scheduler::note_debt(const Job& job, Instant now) {
  const wire::Credential& ticket = job.session.credential;
  if (job.asker().is_pool() || job.purpose == Purpose::forecast) return;
  // Honest juniors share the gate's queue, and its reader, with a crowd that asks without end.
  if (in_background(job.place)) setup_.state.overdrawn.push(ticket.id);
  if (job.place >= setup_.order.due_place(job.asker()) + Order::kPlacesPerBlock &&
      (ticket.admitted <= doubted_from_ || now >= doubted_until_)) {
    doubted_from_ = ticket.admitted;
    doubted_until_ = now + kDeadline;
  }
}

wire::List<StatusReply, 2> Scheduler::admit(Job job, Instant now) {
  tidy(now);
  const wire::Credential& ticket = job.session.credential;
  const uint32_t datagrams = transfer::count_datagrams(job.request.range_span());
  const uint64_t key = transfer::key_of(job.session, job.path.remote, job.request.token);
  // It may have just left another relay, whose refund is on its way.
  job.place = setup_.order.local_place(job.asker(), datagrams, now);
  job.in_share = job.place <= setup_.order.due_place(job.asker());
  Entry* const held = table_.find(key);
  if (held != nullptr && !job.request.withdraws()) steps_forward(*held, now);
  const Lane own = lane_of(job.place, ticket);
  const Lane lane = held == nullptr ? pass(job, own, datagrams, now) : own;
  const bool may_leave = lane == own && should_leave(job, now);
  transfer::Pace its_pace = pace(now);
  if (may_leave) its_pace.lead += kTimeToLeave;
  const Table::Admission admission =
      table_.admit(job.request, {key, lane, datagrams, now, {}, job}, its_pace);

  wire::List<StatusReply, 2> replies;
  if (const auto& status = admission.status) {
    setup_.state.events.add(status->state == Status::busy ? Event::requests_busy
                                                          : Event::requests_queued);
    replies.push_back({job.path, job.session, *status});
    uint16_t& told_ms = replies.back().status.wait_ms;
    if (lane == own) told_ms = std::max(told_ms, wire::to_wire_ms(least_told(job, now)));
    if (job.in_share && status->wait_ms * 1ms > kLongQueue) setup_.port.on_strain(now);
  }
  if (const auto& removed = admission.removed) {
    drop(*removed, now);
    const wire::RequestStatus busy{removed->job.request.token, Status::busy,
                                   wire::to_wire_ms(kDeadline)};
    if (admission.entered) replies.push_back({removed->job.path, removed->job.session, busy});
    setup_.state.events.add(admission.entered ? Event::requests_busy : Event::requests_withdrawn);
  }
  if (!job.request.withdraws()) note_debt(job, now);
  if (!admission.entered) return replies;

  if (setup_.state.cohorts.of(ticket.admitted) > 0) setup_.state.events.add(Event::requests_junior);
  if (!job.in_share) setup_.state.events.add(Event::requests_over_share);
  if (job.in_share) setup_.port.on_lost(transfer::lost_datagrams(job.request));
  Job& entered = table_.find(key)->job;
  if (now < doubted_until_ && ticket.admitted >= doubted_from_ &&
      setup_.order.outruns_mesh(job.asker(), datagrams, now)) {
    entered.confirmed = now + Order::kMeshDelay;
  }
  if (may_leave) entered.confirmed = now + kTimeToLeave;
  // A place is paid for in advance, so that one asker cannot take many. Background work is paid for
  // when served, so that an honest client that is starved there works its debt off.
  if (!in_background(job.place)) {
    charge(job, datagrams, now);
    entered.paid_at = job.place;
  }
  return replies;
}

void Scheduler::move(Entry& entry, Place place) {
  table_.move(entry, lane_of(place, entry.job.session.credential));
}

// What is left of an overtaken block comes all at once, and at most once in a deadline. Newcomers
// always have some left, so juniors pass no senior, and have an allowance of their own.
Lane Scheduler::pass(const Job& job, Lane lane, uint32_t datagrams, Instant now) {
  if (job.place == Order::kPools) return datagrams < kLeastBulkDatagrams ? kPools : lane;
  const Duration age = setup_.cache.age_of(job.due_from, now);
  const Place due = setup_.order.due_place(job.asker());
  // Whoever has been sent much of a block twice may still lack a little of it.
  const bool owes_little = job.place < due + Order::kPlacesPerBlock;
  const bool mends =
      datagrams <= kMostMendingDatagrams && (job.in_share ? job.request.lost > 0 : owes_little);
  const bool overtaken = job.in_share && age > 0s && age < kDeadline;
  const bool urgent = mends || overtaken;
  const bool senior = due < Order::kJuniors;
  const bool met_stall = senior && owes_little && setup_.state.is_short(now - Order::kShareLife);
  if (!(urgent || met_stall) || job.place > Order::kLateBlocks) return lane;
  const Place first_of_kind =
      job.place < Order::kLateBlocks ? Order::kJuniors - 1 : Order::kLastNodes;
  const Lane ahead = senior && urgent ? kPassing : lane_of(first_of_kind, {});
  transfer::Pacer& allowance = !urgent  ? debtors_passing_
                               : senior ? seniors_passing_
                                        : juniors_passing_;
  if (lane <= ahead || allowance.free_at() > now + kDeadline) return lane;
  allowance.set_rate(setup_.port.rate() * kPassingPart);
  allowance.charge(size_t{datagrams} * kWireBytesPerDatagram, now);
  return ahead;
}

// Drops what has expired, lets in what is confirmed, and publishes the waits.
void Scheduler::tidy(Instant now) {
  if (now < tidied_ + kAtOnce / 2 && table_.size() > 0) return;
  tidied_ = now;
  const Lane unconfirmed = lane_of(Order::kUnconfirmed, {});
  const transfer::Pace current = pace(now);
  // As a pool drains, ever younger lanes fit in it, whose requests may all have come earlier.
  const auto pool = [&](Lane first, Lane limit, Duration time) {
    Lane end = first;
    while (end < limit) {
      const Entry* front = table_.front(end++);
      if (front != nullptr && now > front->arrived + time) break;
    }
    return Table::Pool{first, end,
                       static_cast<uint64_t>(to_seconds(time) / current.seconds_per_datagram)};
  };
  const Place youngest = setup_.order.place_by_age({.admitted = UINT32_MAX - 1});
  table_.set_pools({pool(kFirstSeniors, kFirstSeniors + Cohorts::kSeniorParts, kSeniorsQueue),
                    pool(lane_of(Order::kJuniors, {}), lane_of(youngest + 1, {}), kJuniorsQueue)});
  for (Entry* entry = nullptr;
       (entry = table_.front(unconfirmed)) != nullptr && now >= entry->job.confirmed;) {
    move(*entry, entry->job.place);
  }
  table_.drop_expired(now, [&](const Entry& entry) { drop(entry, now); });
  for (Lane lane = kFirstSeniors; lane < unconfirmed; ++lane) {
    while (Entry* entry = table_.front(lane)) {
      const Lane ahead = pass(entry->job, lane, entry->datagrams, now);
      if (ahead == lane) break;
      table_.move(*entry, ahead);
    }
  }
  table_.for_each_wait(current, now, [&](Lane lane, Duration wait) {
    waits_ms_[lane].store(wire::to_wire_ms(wait), std::memory_order_relaxed);
  });
}

Duration Scheduler::lead_of(const Entry& first, Instant now) const {
  if (first.job.place != Order::kPools) return is_forecast(first.job.place) ? kForecastLead : kLead;
  const bool yields = first.lane == kPoolsBulk && now < setup_.state.lanes_first_until.load();
  return yields ? kLead : kLead + Order::kPushLead;
}

Instant Scheduler::next_start(const Entry& first, Instant now) const {
  if (!in_background(first.job.place)) return setup_.port.free_at();
  // A better request may come at any time.
  return std::max(setup_.port.free_at(), std::min(background_.free_at(), now + kLead + 1ns));
}

void Scheduler::steps_forward(Entry& entry, Instant now) {
  Job& job = entry.job;
  const Place place = setup_.order.place(job.asker(), job.paid_at ? 0 : entry.datagrams, now);
  if (place < job.place && entry.lane == lane_of(job.place, job.session.credential))
    move(entry, job.place = place);
}

// Returns whether the request has lost its turn.
bool Scheduler::steps_back(Entry& first, Instant now) {
  Job& job = first.job;
  if (first.lane == kBegun) return false;
  if (now >= first.expires) {
    drop(table_.remove(first), now);
    return true;
  }
  const Order& order = setup_.order;
  // What its asker owes here is for later requests, which stand further back and may never be sent.
  const Place excused =
      job.in_share ? order.local_place(job.asker(), 0, now) : order.due_place(job.asker());
  if (const Place place = job.paid_at ? order.own_place(job.asker(), now) : job.place;
      place > std::max(job.place, excused)) {
    setup_.state.events.add(Event::demotions);
    job.place = place;
    job.in_share = false;
    table_.move(first, pass(job, lane_of(place, job.session.credential), first.datagrams, now));
    note_debt(job, now);
    return true;
  }
  if (now >= job.confirmed || first.lane >= lane_of(Order::kUnconfirmed, {})) return false;
  move(first, Order::kUnconfirmed);
  return true;
}

void Scheduler::note_lateness(const Entry& entry, Instant now) {
  if (!entry.job.in_share || entry.job.place >= Order::kLateBlocks) return;
  shortage_.on_served(entry.job.session.credential.admitted,
                      now - std::min(std::max(idle_from_, entry.arrived), now),
                      pace(now).time_for(table_.ahead_of(entry.lane)), now);
}

// A slow port gets a request a train at a time, since a burst would overflow its queue.
Scheduler::Turn Scheduler::start(Entry& entry, Instant now) {
  note_lateness(entry, now);
  if (!entry.job.paid_at) {
    charge(entry.job, entry.datagrams, now);
    entry.job.paid_at = entry.job.place;
  }
  const double trains = setup_.port.rate() * to_seconds(kLead) / wire::kMaxTrainBytes;
  auto pieces = static_cast<uint32_t>(std::clamp(trains, 1.0, 4.0)) * wire::kTrainPieces;
  if (is_forecast(entry.job.place)) {
    const double fit =
        setup_.port.rate() * to_seconds(kForecastLead) / transfer::kWireBytesPerDatagram;
    pieces = static_cast<uint32_t>(std::clamp<double>(fit, kLeastForecastPieces, pieces));
  }
  Turn turn{entry.job};
  Job& job = *turn.job;
  job.request.ranges = transfer::take_front(entry.job.request.ranges, pieces * wire::kPieceBytes);
  turn.more = transfer::count_datagrams(entry.job.request.range_span());
  if (turn.more == 0) {
    table_.remove(entry);
  } else {
    table_.shrink(entry, turn.more);
    // The rest of a page would keep a pool waiting for a block.
    if (job.purpose != Purpose::forecast) {
      table_.move(entry, kBegun);
      entry.arrived = now;
      entry.expires = kNever;
    }
  }

  const uint32_t datagrams = transfer::count_datagrams(job.request.range_span());
  const size_t wire_bytes = datagrams * (wire::kDataBytes + transfer::framing_bytes(job.path));
  turn.wait =
      pace(now).time_for(table_.ahead_of(lane_of(job.place, job.session.credential)) - turn.more);
  turn.wait = std::max(turn.wait, least_told(job, now));
  setup_.port.charge(wire_bytes, now);
  // Another thread must not send the end of a reply before its start, which would count as lost.
  if (turn.more > 0) rest_from_ = now + std::min(setup_.port.time_for(wire_bytes), kLead) / 4;
  if (job.in_share) setup_.port.on_sent(datagrams);
  if (in_background(job.place)) {
    background_.set_rate(setup_.port.rate() * Order::kBackgroundPart);
    background_.charge(wire_bytes, now);
  }
  if (busy_since_) {
    // A longer gap is a stall, and says nothing about the pace.
    const Duration gap = std::clamp(now - *busy_since_, Duration{}, kAtOnce);
    busy_seconds_ = busy_seconds_ * kPaceMemory + to_seconds(gap);
    busy_datagrams_ = busy_datagrams_ * kPaceMemory + datagrams;
  }
  busy_since_ = std::max(now, busy_since_.value_or(now));
  return turn;
}

Scheduler::Turn Scheduler::take(Instant now) {
  if (now < rest_from_) return {.next = rest_from_};
  Turn turn;
  Entry* first = table_.first();
  if (first != nullptr && next_start(*first, now) <= now + lead_of(*first, now) &&
      !steps_back(*first, now))
    turn = start(*first, now);
  idle_from_ = std::max({idle_from_, setup_.port.free_at(), now});
  tidy(now);
  first = table_.first();
  if (first == nullptr || in_background(first->job.place)) busy_since_.reset();
  if (first == nullptr) return turn;
  const Instant free_at = next_start(*first, now);
  const Duration lead = lead_of(*first, now);
  turn.next = free_at <= now + lead ? now : free_at - lead + std::min(lead, kLead) / 2;
  return turn;
}

}  // namespace tessera::fastpath
