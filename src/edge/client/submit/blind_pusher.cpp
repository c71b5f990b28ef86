#include "client/submit/blind_pusher.h"

#include <ranges>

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
// Of their rate. A run of a hundred blocks then goes down nine ways at once.
constexpr Duration kPushesAhead = 3s;
// What repair data is sized for, since nothing can be asked for again.
constexpr double kUnansweredLoss = 0.05;
// If a block's head is not enough, one of its first few copies is likely to get through. So many
// of a usual block fit kHeadStart from 150 Mbit/s on.
constexpr int kCopiesOfASprint = 6;
// By how much a probe's timing is usually short, and at worst. A wide uplink's train takes 1 to 8
// ms.
constexpr Duration kUsualError = 250us;
constexpr Duration kWorstError = 4ms;
// On an unmeasured uplink a block's first deposit takes this long, and the next five twice as long
// each.
constexpr Duration kFirstDeposit = 250ms;
constexpr uint32_t kDepositRates = 6;
// Twice what a deposit takes at 1 Mbit/s.
constexpr Duration kRestPerByte = 16us;

// By rule 8.
constexpr size_t kCopiesPerSecond = 5;
constexpr size_t kLeastDatagramsPerSecond = 1500;

// It is cheaper pushed again than protected.
bool is_tiny(const wire::BlockInfo& info) { return info.body_bytes <= wire::kPieceBytes; }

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
  if (is_tiny(info)) return copy();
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
  if (copy_) return copy_;
  const wire::BlockInfo& info = block_->info();
  auto plan = std::make_shared<transfer::SendPlan>(block_);
  plan->add_protected(wire::Part::body, {{0, info.body_bytes}},
                      is_tiny(info) ? 0 : kUnansweredLoss);
  return copy_ = plan;
}

Instant BlindPusher::Record::add_depositories(std::span<const wire::Path> ports) {
  for (const wire::Path& port : ports) depositories_.emplace(~key_of(port, {}), port);
  Instant due = kNever;
  for (const auto& [key, port] : depositories_) due = std::min(due, ways_[key].due);
  return std::max(due, rests_until_);
}

// Depositories, and then straight and carried ways by turns. Of the straight ones, each relay's
// first address comes before any second, and the nearest relay first. But a relay that is heard by
// way of a carrier would answer if it were reached straight, so that is tried last.
std::vector<BlindPusher::Way> BlindPusher::ways_of(const Need& need) const {
  std::vector<Way> ways;
  for (const auto& [key, port] : need.record->depositories_) {
    if (need.stalled_by) ways.push_back({.key = key, .depository = &port});
  }
  std::vector<std::pair<std::tuple<bool, bool, size_t, Duration>, Way>> straight;
  size_t hopeful = 0;
  for (const Taker* relay : need.relays) {
    const bool is_cut = std::ranges::any_of(
        relay->paths(), [&](const auto& path) { return is_carried({relay, path.get()}); });
    for (size_t place = 0; const transfer::SourcePtr& path : relay->paths()) {
      const auto add = [&](const wire::Session& session, bool other) {
        straight.push_back({{is_cut, other, place, path->path.rtt()},
                            {key_of(path->channel.path, session), {relay, path.get()}, session}});
        hopeful += is_cut ? 0 : 1;
      };
      add(path->channel.session, false);
      // A pool that hears nothing cannot know whether a relay has moved on to its other key.
      if (const auto session = relay->other_session()) add(*session, true);
      ++place;
    }
  }
  std::ranges::stable_sort(straight, {}, [](const auto& each) { return each.first; });
  size_t next = 0;
  for (size_t i = 0; i < carriers_.size() && !straight.empty(); ++i) {
    if (next < hopeful) ways.push_back(straight[next++].second);
    ways.push_back({.key = key_of(carriers_[i].port, {}), .carrier = i});
  }
  while (next < straight.size()) ways.push_back(straight[next++].second);
  return ways;
}

double BlindPusher::rate_of(const Record& record, uint32_t pushes_before, Instant now) const {
  const std::optional<double> measured =
      uploads_.uplink().rate(now < record.sprint_ends_ ? kUsualError : kWorstError);
  const double most = measured ? std::min(*measured, uploads_.rate()) : kBlindRate;
  if (pushes_before <= 1) return most;
  const size_t turn = pushes_before - (measured ? 2 : 1);
  return std::min(most, kBlindRate / kSlowdowns.at(turn % kSlowdowns.size()));
}

Instant BlindPusher::room_at(const Record& record, const Way& way, bool is_head) const {
  if (way.route.taker == nullptr) return kLongAgo;
  const auto trains = trains_.find(way.route.taker->relay().value_or(0));
  if (trains == trains_.end()) return kLongAgo;
  const size_t copy = record.block_->info().body_bytes / wire::kPieceBytes;
  const size_t most =
      std::max(kLeastDatagramsPerSecond, kCopiesPerSecond * (largest_bytes_ / wire::kPieceBytes));
  size_t sum = is_head ? record.novel_.bytes() / wire::kPieceBytes : copy;
  for (const auto& [sent, datagrams] : std::views::reverse(trains->second)) {
    sum += datagrams;
    if (sum > most) return sent + 1s;
  }
  return kLongAgo;
}

double BlindPusher::rate_of_deposit(const Record& record) const {
  if (const std::optional<double> measured = uploads_.uplink().rate(kWorstError))
    return std::min(*measured, uploads_.rate());
  const Duration time = kFirstDeposit * (1 << record.deposits_ % kDepositRates);
  return std::max(record.block_->info().body_bytes / to_seconds(time), uploads_.rate());
}

// The straight way to the relay for which a carrier's next push is sealed.
const BlindPusher::Way& BlindPusher::beyond(const Carrier& carrier, Record& record,
                                            std::span<const Way> all) {
  std::vector<const Way*> straight;
  for (const Way& way : all) {
    if (way.route.taker == nullptr) continue;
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
  const bool goes_ahead = way.depository != nullptr;
  const transfer::SendPlanPtr plan = before > 0 || goes_ahead ? record.copy() : record.head();
  const double rate = goes_ahead ? rate_of_deposit(record) : rate_of(record, before, now);
  // A depository has had the block's upload, in place of a head and a copy.
  account.due =
      now + gap_after(before + (goes_ahead ? 2 : 0), way.carrier.has_value(), info.body_bytes);
  pushes_.charge(1, now);
  ++record.pushes_;

  const auto begin = [&](wire::Channel& channel, Duration rtt, std::optional<wire::Claim> claim) {
    const wire::Offer offer{
        .info = info, .data_follows = true, .rtt_ms = wire::to_wire_ms(rtt), .claim = claim};
    push_.emplace(Push{&record, way.key, former, goes_ahead, rate,
                       push_behind(offer, is_tiny(info), channel, plan)});
  };
  const auto deposit = [&](const wire::Path& port) {
    wire::Channel channel{&egress_, port, wire::kDepositSession};
    if (uploads_.affords(record.block_->hash(), plan->datagrams() + 1)) begin(channel, 0s, {});
  };
  if (goes_ahead) {
    ++record.deposits_;
    return deposit(*way.depository);
  }
  if (record.sprint_ends_ == kNever) {
    const double most = uploads_.uplink().rate() ? uploads_.rate() : kBlindRate;
    record.sprint_ends_ =
        now + std::max(from_seconds(info.body_bytes / most * kCopiesOfASprint), kHeadStart);
  }
  if (way.carrier && before > 0 && (*way.carrier + before) % 2 == 1)
    return deposit(carriers_[*way.carrier].port);
  const Way& to = way.carrier ? beyond(carriers_[*way.carrier], record, all) : way;
  detour_.relay = to.route.taker->relay().value_or(0);
  detour_.carrier = way.carrier ? std::optional(carriers_[*way.carrier].port) : std::nullopt;
  wire::Channel channel = to.route.path->channel;
  channel.outbox = &detour_;
  channel.session = to.session;
  begin(channel, to.route.path->path.rtt(), record.claim_);
  to.route.path->channel.counter = channel.counter;
  if (!way.carrier) push_.value().straight_to = detour_.relay;
}

// Returns when the next is due.
Instant BlindPusher::begin_next(const Need& need, Instant now) {
  Record& record = *need.record;
  const std::vector<Way> ways = ways_of(need);
  // Depositories take turns, and the others go by their pushes.
  const auto rank = [&](const Way& way) {
    const Record::Way& account = record.ways_[way.key];
    return way.depository != nullptr ? std::pair(0U, account.due)
                                     : std::pair(1 + account.pushes, kNever);
  };
  const Way* best = nullptr;
  Instant next = kNever;
  for (const Way& way : ways) {
    const Record::Way& account = record.ways_[way.key];
    Instant due =
        std::max(account.due, way.carrier ? settled_ : room_at(record, way, account.pushes == 0));
    if (way.depository != nullptr) {
      due = std::max(due, record.rests_until_);
    } else if (!uploads_.is_idle()) {
      due = std::max(due, now + transfer::Transmission::kBurst);
    } else if (account.pushes > 0) {
      due = std::max({due, settled_, egress_.probe_at(), need.copies_from,
                      way.carrier ? need.carried_copies_from : kLongAgo});
    }
    next = std::min(next, due);
    if (due <= now && (best == nullptr || rank(way) < rank(*best))) best = &way;
  }
  if (best != nullptr) push(record, *best, ways, now);
  return next;
}

Instant BlindPusher::begin_next(std::span<const Need> needs, Instant now) {
  if (pushes_.free_at() > now + kPushesAhead) return pushes_.free_at() - kPushesAhead;
  std::vector<const Need*> order;
  order.reserve(needs.size());
  largest_bytes_ = 0;
  for (const Need& need : needs) {
    order.push_back(&need);
    largest_bytes_ = std::max<size_t>(largest_bytes_, need.record->block_->info().body_bytes);
  }
  std::ranges::stable_sort(order, {}, [](const Need* need) { return need->record->pushes_; });
  Instant next = kNever;
  for (const Need* need : order) {
    const Instant from = need->relays.empty()
                             ? kLongAgo
                             : std::max(need == &needs.back() ? kLongAgo : egress_.probe_at(),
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

void BlindPusher::send_train(Instant now) {
  Push& push = push_.value();
  const size_t left = push.transmission.datagrams_left();
  const auto bytes = static_cast<double>(push.transmission.send_train(push.rate));
  if (push.straight_to) {
    auto& trains = trains_[*push.straight_to];
    trains.emplace_back(now, left - push.transmission.datagrams_left());
    while (trains.front().first + 1s <= now) trains.pop_front();
  }
  egress_.take_wire_bytes();
  free_at_ = std::max(free_at_, now) + from_seconds(bytes / push.rate);
  if (push.goes_ahead) {
    uploads_.reserve_until(free_at_);
    push.record->rests_until_ =
        free_at_ + std::min(kStandstill, kRestPerByte * push.record->block_->info().body_bytes);
  }
  if (push.transmission.datagrams_left() == 0) push_.reset();
}

Instant BlindPusher::advance(std::span<const Need> needs, Instant now) {
  constexpr Duration kBurst = transfer::Transmission::kBurst;
  settled_ = std::min(settled_, now + kHeadStart);
  const auto wants_push = [&](const Need& need) {
    return push_ && need.record == push_->record &&
           (push_->goes_ahead ? need.stalled_by.has_value() : !need.relays.empty());
  };
  if (std::ranges::none_of(needs, wants_push)) break_off();
  if (needs.empty()) return kNever;
  for (const Need& need : needs) {
    if (need.stalled_by && need.record->add_depositories(*need.stalled_by) <= now && push_ &&
        !push_->goes_ahead)
      break_off();
  }
  if (!std::exchange(needs.back().record->needed_, true)) {
    if (push_ && push_->before.pushes > 0) break_off();
    free_at_ = std::min(free_at_, now);
  }
  while (std::max(free_at_, uploads_.idle_at()) <= now + kBurst && uploads_.backlog() == 0s) {
    const Instant due = push_ ? now : begin_next(needs, now);
    if (!push_) return due;
    if (!push_->goes_ahead && !uploads_.is_idle()) break;
    send_train(now);
  }
  return std::max({free_at_, uploads_.idle_at(), now + kBurst}) - kBurst / 2;
}

}  // namespace tessera::client
