#include "client/submit/blind_pusher.h"

#include "client/timers.h"
#include "transfer/coding/repair.h"
#include "wire/deposit.h"

namespace tessera::client {
namespace {

// The share of a body's pieces that a relay may lack besides the head. It restores about ten of a
// full block's transactions, for half the bytes of the sketch.
constexpr double kLacking = 0.0025;
// An unmeasured uplink is taken for this. Repeats go at 200, 40, 8 and 1.6 Mbit/s in turn.
constexpr double kBlindRate = transfer::mbit_to_bytes_per_s(200);
constexpr std::array kSlowdowns{1, 5, 25, 125};
// The gap between copies doubles from kHeadStart to 8 s. A relay keeps a part of a block for 10.
constexpr uint32_t kDoublings = 4;
// P1's deadline, within which a block that has got out is heard of.
constexpr Duration kGapWithinRoom = 2s;
// Half of one network's share of what a default budget lets a carrier pass on.
constexpr double kRationBytesPerS = 10'000;

uint64_t key_of(const wire::Path& path, const wire::Session& session) {
  return wire::siphash({path.local, session.credential.id}, bytes_of(path.remote));
}

// After a way's head, or its last of so many copies.
Duration gap_after(uint32_t copies, bool carried, uint32_t bytes) {
  if (copies == 0) return 0s;
  const Duration gap = kHeadStart * (1 << std::min(copies - 1, kDoublings));
  if (!carried) return gap;
  return std::max(gap, copies == 1 ? kGapWithinRoom : from_seconds(bytes / kRationBytesPerS));
}

}  // namespace

transfer::SendPlanPtr BlindPusher::Record::head() {
  if (head_) return head_;
  const wire::BlockInfo& info = block_->info();
  auto plan = std::make_shared<transfer::SendPlan>(block_);
  if (info.sketch_bytes > 0)
    plan->add_protected(wire::Part::sketch, {{0, info.sketch_bytes}}, kUnansweredLoss);
  const double damaged =
      (kUnansweredLoss * novel_.bytes() + kLacking * (info.body_bytes - novel_.bytes())) /
          wire::kPieceBytes +
      kUnansweredLoss * static_cast<double>(novel_.ranges().size());
  plan->add(wire::Part::body, novel_.ranges())
      .add_repair(wire::Part::body, transfer::RepairCode(info.body_bytes).symbols_for(damaged));
  return head_ = plan;
}

transfer::SendPlanPtr BlindPusher::Record::copy() {
  if (!copy_) copy_ = unanswered_copy(block_);
  return copy_;
}

// Straight and carried ways by turns. Of the former, each relay's first address comes before any
// second, and the nearest relay first.
std::vector<BlindPusher::Way> BlindPusher::ways_of(const Need& need) const {
  std::vector<std::pair<std::tuple<bool, size_t, Duration>, Way>> straight;
  for (const Taker* relay : need.relays) {
    for (size_t place = 0; const transfer::SourcePtr& path : relay->paths()) {
      const auto add = [&](const wire::Session& session, bool other) {
        straight.push_back({{other, place, path->path.rtt()},
                            {key_of(path->channel.path, session), {relay, path.get()}, session}});
      };
      add(path->channel.session, false);
      // A pool that hears nothing cannot know whether a relay has moved on to its other key.
      if (const auto session = relay->other_session()) add(*session, true);
      ++place;
    }
  }
  std::ranges::stable_sort(straight, {}, [](const auto& each) { return each.first; });
  std::vector<Way> ways;
  const size_t carriers = straight.empty() ? 0 : carriers_.size();
  for (size_t i = 0; i < std::max(straight.size(), carriers); ++i) {
    if (i < straight.size()) ways.push_back(straight[i].second);
    if (i < carriers) ways.push_back({.key = key_of(carriers_[i].port, {}), .carrier = i});
  }
  return ways;
}

double BlindPusher::rate_of(uint32_t pushes_before) const {
  const bool measured = uploads_.uplink().rate().has_value();
  const double most = measured ? uploads_.rate() : kBlindRate;
  if (pushes_before <= 1) return most;
  const size_t turn = pushes_before - (measured ? 2 : 1);
  return std::min(most, kBlindRate / kSlowdowns.at(turn % kSlowdowns.size()));
}

Duration BlindPusher::time_for_copy(const wire::BlockInfo& info) const {
  return from_seconds(info.body_bytes / rate_of(1));
}

// The straight way to the relay for which a carrier's next push is sealed.
const BlindPusher::Way& BlindPusher::beyond(const Carrier& carrier, Record& record,
                                            std::span<const Way> all) {
  std::vector<const Way*> straight;
  for (const Way& way : all) {
    if (way.carrier) continue;
    if (way.route.taker->relay() == carrier.relay) return way;
    straight.push_back(&way);
  }
  return *straight[record.carried_++ % straight.size()];
}

void BlindPusher::push(Record& record, const Way& way, std::span<const Way> all, Instant now) {
  const wire::BlockInfo& info = record.block_->info();
  Record::Way& account = record.ways_[way.key];
  const Record::Way former = account;
  const uint32_t before = account.pushes++;
  account.due = now + gap_after(before, way.carrier.has_value(), info.body_bytes);
  ++record.pushes_;
  record.began_ = std::min(record.began_, now);

  const auto begin = [&](wire::Channel& channel, Duration rtt) {
    push_.emplace(Push{&record, way.key, former,
                       unanswered_push(channel, before == 0 ? record.head() : record.copy(), rtt,
                                       rate_of(before))});
  };
  if (way.carrier && before > 0 && (*way.carrier + before) % 2 == 1) {
    wire::Channel channel{&egress_, carriers_[*way.carrier].port, wire::kDepositSession};
    return begin(channel, 0s);
  }
  const Way& to = way.carrier ? beyond(carriers_[*way.carrier], record, all) : way;
  detour_.relay = to.route.taker->relay().value_or(0);
  detour_.carrier = way.carrier ? std::optional(carriers_[*way.carrier].port) : std::nullopt;
  wire::Channel channel = to.route.path->channel;
  channel.outbox = &detour_;
  channel.session = to.session;
  begin(channel, to.route.path->path.rtt());
  to.route.path->channel.counter = channel.counter;
}

// Returns when the next is due.
Instant BlindPusher::begin_next(const Need& need, Instant now) {
  Record& record = *need.record;
  const std::vector<Way> ways = ways_of(need);
  const Way* best = nullptr;
  uint32_t fewest = UINT32_MAX;
  Instant next = kNever;
  for (const Way& way : ways) {
    const Record::Way& account = record.ways_[way.key];
    Instant due = std::max(account.due, way.carrier ? settled_ : kLongAgo);
    if (account.pushes > 0) {
      due = std::max({due, settled_, egress_.probe_at(), need.copies_from,
                      way.carrier ? need.carried_copies_from : kLongAgo});
    }
    next = std::min(next, due);
    if (due > now || account.pushes >= fewest) continue;
    best = &way;
    fewest = account.pushes;
  }
  if (best != nullptr) push(record, *best, ways, now);
  return next;
}

Instant BlindPusher::begin_next(std::span<const Need> needs, Instant now) {
  std::vector<const Need*> order;
  order.reserve(needs.size());
  for (const Need& need : needs) order.push_back(&need);
  std::ranges::stable_sort(order, {}, [](const Need* need) { return need->record->pushes_; });
  Instant next = kNever;
  for (const Need* need : order) {
    const Instant from = std::max(need == &needs.back() ? kLongAgo : egress_.probe_at(),
                                  need == &needs.front() ? kLongAgo : settled_);
    next = std::min(next, from > now ? from : begin_next(*need, now));
    if (push_) break;
  }
  return next;
}

// The way is owed that push again.
void BlindPusher::break_off() {
  if (push_) push_->record->ways_[push_->key] = push_->before;
  push_.reset();
}

void BlindPusher::forget(const Record& record) {
  if (push_ && push_->record == &record) break_off();
}

Instant BlindPusher::advance(std::span<const Need> needs, Instant now) {
  constexpr Duration kBurst = transfer::Transmission::kBurst;
  settled_ = std::min(settled_, now + kHeadStart);
  if (push_ && std::ranges::count(needs, push_->record, &Need::record) == 0) break_off();
  if (needs.empty()) return kNever;
  if (!std::exchange(needs.back().record->needed_, true)) {
    if (push_ && push_->before.pushes > 0) break_off();
    free_at_ = std::min(free_at_, now);
  }
  while (uploads_.is_idle(now) && free_at_ <= now + kBurst) {
    const Instant due = push_ ? now : begin_next(needs, now);
    if (!push_) return due;
    const double rate = rate_of(push_->before.pushes);
    const auto bytes = static_cast<double>(push_->transmission.send_train(rate));
    egress_.take_wire_bytes();  // Other uploads do not wait for these.
    free_at_ = std::max(free_at_, now) + from_seconds(bytes / rate);
    if (push_->transmission.datagrams_left() == 0) push_.reset();
  }
  return std::max({free_at_, uploads_.idle_at(), now + kBurst}) - kBurst / 2;
}

}  // namespace tessera::client
