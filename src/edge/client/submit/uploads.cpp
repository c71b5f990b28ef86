#include "client/submit/uploads.h"

#include "client/relays/one_way.h"
#include "transfer/fetch/line.h"

namespace tessera::client {
namespace {

using State = wire::RequestStatus::State;
using transfer::Lane;
using transfer::Transmission;

// Enough to bring a relay over a split of a few minutes.
constexpr size_t kKeptBlocks = 16;
// An honest relay needs fewer requests for the largest block on the slowest link.
constexpr size_t kMostTokens = 1024;
// Answers that wait, however small.
constexpr size_t kMostQueued = 1024;
// Enough to show whether data gets there, and for the taker to measure the link.
constexpr uint32_t kSampleBytes = transfer::Line::kLeastTrain * wire::kPieceBytes;

constexpr double kAssumedRate = transfer::mbit_to_bytes_per_s(1);
// No path need carry more than this.
constexpr double kMostDemandedRate = transfer::mbit_to_bytes_per_s(16);
// How far a holder may get ahead of that, and how long one that fell behind leaves to the others.
// The next block's first push may wait as long in the queue.
constexpr Duration kPatience = 400ms;
// A queue of 64 KB at 3 Mbit/s, and a little more.
constexpr Duration kLongestGrace = 200ms;
// An offer, a request and a reply between the farthest relays, and as long for the bytes.
constexpr Duration kMeshTime = 800ms;
// A poll period, in which the path may get another carrier. Eight relays then draw 0.6 Mbit/s.
constexpr Duration kLongestSampleGap = 1s;
// It takes 11 s to get there. The end of a stall of 2 s is found within 0.4 s.
constexpr Duration kSampleGapStep = 50ms;

bool is_dear(const TakerPath& route, const Uploads::Item& item) {
  return route.taker->relay() && (item.for_another || is_carried(route));
}

// Of the uplink's rate, which a holder must keep up. Another would start from nothing, and all
// paths may be as slow, so much is asked only in the first moments of a long upload.
double share_due(const TakerPath& route, const Uploads::Item& item, double rate) {
  constexpr double kTrialSeconds = 0.7;
  double acknowledged = 0;
  bool has_choice = false;
  for (const auto& [path, account] : item.accounts) {
    acknowledged += account.acknowledged;
    has_choice |= path != route.path && !account.awaited;
  }
  const bool on_trial = route.taker->relay() && has_choice &&
                        item.info.body_bytes > rate * kTrialSeconds &&
                        acknowledged < rate * kTrialSeconds;
  return on_trial ? 0.75 : 1.0 / 3;
}

bool is_furthest(const TakerPath& route, const Uploads::Item& item) {
  return std::ranges::none_of(item.accounts, [&](const auto& other) {
    return other.second.acknowledged > item.accounts.at(route.path).acknowledged;
  });
}

// Every taker that asks has had the lease, and none has got further than this path.
bool is_best_of_all(const TakerPath& route, const Uploads::Item& item) {
  std::set<const Taker*> asking;
  std::set<const Taker*> tried;
  for (const auto& [path, account] : item.accounts) {
    if (account.first_asked != kNever) asking.insert(account.taker);
    if (account.leased) tried.insert(account.taker);
  }
  return tried.size() > 1 && tried == asking && is_furthest(route, item);
}

// A relay asks again after a third of the wait.
void refuse(const wire::Request& request, transfer::Source& path) {
  path.channel.send(wire::RequestStatus{request.token, State::busy, kPatience / 2ms});
}

}  // namespace

bool is_carried(const TakerPath& route) {
  const OneWay* one_way = route.taker->one_way(*route.path);
  return one_way != nullptr && one_way->carrier();
}

Transmission push_behind(const wire::Offer& offer, bool once, wire::Channel& way,
                         transfer::SendPlanPtr plan) {
  const uint64_t token = transfer::push_token(way.session, plan->prepared().hash());
  return {way, std::move(plan), token, [once, offer](wire::Channel& channel) {
            once ? channel.send(offer) : channel.send_twice(offer);
          }};
}

wire::Offer offer_of(const wire::BlockInfo& info, const transfer::Source& path, uint64_t nonce) {
  return {.info = info, .nonce = nonce, .rtt_ms = static_cast<uint16_t>(path.path.rtt() / 1ms)};
}

bool Uploads::Account::is_copy(const wire::Request& request) {
  if (tokens.size() == kMostTokens) tokens.clear();
  return !tokens.insert(request.token).second;
}

uint32_t Uploads::Account::acknowledge(const wire::UploadRequest& message, uint32_t body_bytes) {
  const uint64_t its_download = message.request.token & ~transfer::kRequestNumberMask;
  if (std::exchange(download, its_download) != its_download) reported = 0;
  const uint32_t before = std::exchange(reported, std::max(reported, message.received));
  const uint32_t bytes = std::min(reported - before, std::min(sent, 2 * body_bytes) - acknowledged);
  acknowledged += bytes;
  renewed |= bytes > 0;
  awaited &= bytes == 0;
  if (bytes > 0) samples = {};
  return bytes;
}

void Uploads::Account::note_sent(const Route& route, uint32_t datagrams) {
  taker = route.taker;
  awaited |= datagrams > 0;
  sent = std::min(sent + datagrams * wire::kPieceBytes, UINT32_MAX / 2);
}

bool Uploads::Account::has_measured() const { return acknowledged > kSampleBytes / 2; }

Uploads::Uploads(const UplinkProbe& uplink, Egress& egress)
    : uplink_(uplink),
      egress_(egress),
      queue_(pacer_, {.lead = Transmission::kBurst, .lanes = lane_of(Priority::doubtful) + 1}) {}

Uploads::Item* Uploads::find(const ledger::Hash& hash) {
  const auto found = items_.find(hash);
  return found != items_.end() ? &found->second : nullptr;
}

Uploads::Item& Uploads::keep(const ledger::BlockPtr& block, const wire::BlockInfo& info) {
  Item& item = items_.try_emplace(block->hash(), Item{block, info}).first->second;
  if (item.submissions > 0) return item;
  if (item.block->bytes().size() != block->bytes().size()) item = {block, info};
  kept_.remove(block->hash());
  kept_.push_back(block->hash());
  for (; kept_.size() > kKeptBlocks; kept_.pop_front()) items_.erase(kept_.front());
  return item;
}

void Uploads::hold(const transfer::PreparedBlockPtr& prepared, bool for_another) {
  Item& item = items_[prepared->hash()];
  kept_.remove(prepared->hash());
  if (item.submissions == 0) item = {prepared->block(), prepared->info(), prepared};
  assert(item.info == prepared->info());
  item.for_another = for_another && (item.submissions == 0 || item.for_another);
  ++item.submissions;
}

void Uploads::release(const ledger::Hash& hash) {
  Item& item = items_.at(hash);
  if (--item.submissions > 0) return;
  keep(item.block, item.info);
}

void Uploads::cancel(const Taker& taker, const ledger::Hash* block) {
  queue_.cancel_if([&](Lane /*lane*/, const Transmission& job) {
    return job.owner == &taker && (block == nullptr || job.block() == *block);
  });
}

void Uploads::forget(const Taker& taker) {
  cancel(taker);
  if (lease_ && lease_->route.taker == &taker) lease_.reset();
  for (auto& [hash, item] : items_) {
    std::erase_if(item.accounts, [&](const auto& entry) { return entry.second.taker == &taker; });
  }
}

// A measure may be a little high.
double Uploads::rate() const { return uplink_.rate().value_or(kAssumedRate) * 0.95; }

bool Uploads::has_room(uint32_t datagrams) const {
  const double bytes = static_cast<double>(datagrams) * transfer::kWireBytesPerDatagram;
  return backlog() + from_seconds(bytes / rate()) <= kPatience;
}

bool Uploads::has_spare_for(const Route& route, const transfer::SendPlan& plan) const {
  return plan.datagrams() <= transfer::Line::kLeastTrain ||
         !is_dear(route, items_.at(plan.prepared().hash()));
}

bool Uploads::affords(const ledger::Hash& hash, uint32_t datagrams) const {
  const Item& item = items_.at(hash);
  return !item.for_another ||
         reserve_->carries(item.info.header, size_t{datagrams} * transfer::kWireBytesPerDatagram);
}

bool Uploads::affords(const Route& route, const Item& item, uint32_t datagrams, Instant now) const {
  if (route.taker->relay() || item.submissions > 0) return affords(item.block->hash(), datagrams);
  return !reserve_ ||
         reserve_->allows(route.path->channel.path, size_t{datagrams} * wire::kMaxDatagram, now);
}

void Uploads::offer(const Route& route, const wire::Offer& offer) {
  if (affords(offer.info.header.hash(), 1)) route.path->channel.send(offer);
}

void Uploads::send(Priority priority, Transmission transmission, Instant now) {
  if (priority != Priority::burst)
    return static_cast<void>(queue_.push(std::move(transmission), lane_of(priority)));
  do {
    transmission.send_train(HUGE_VAL);
  } while (transmission.datagrams_left() > 0);
  meter(now);
}

void Uploads::push(Priority priority, const Route& route, transfer::SendPlanPtr plan,
                   const wire::Offer& offer, Instant now, std::optional<double> bytes_per_s) {
  const ledger::Hash hash = plan->prepared().hash();
  Item& item = items_.at(hash);
  if (!affords(hash, plan->datagrams() + 1)) return;
  item.accounts[route.path].note_sent(route, plan->datagrams());
  const bool takes_turn = !has_spare_for(route, *plan);
  // The loss of the offer would waste the data. In a run of small blocks that is less than a spare.
  const bool once = plan->datagrams() < transfer::Line::kLeastTrain && lease_ && queue_.size() > 0;
  Transmission transmission = push_behind(offer, once, route.path->channel, std::move(plan));
  transmission.owner = route.taker;
  transmission.bytes_per_s = bytes_per_s;
  send(priority, std::move(transmission), now);
  if (!takes_turn) return;
  item.turn_of = route.taker;
  item.turn_ends = now + backlog() + patience_with(route);
}

Instant Uploads::lease_ends() const {
  return lease_ ? std::min(lease_->silent_at, lease_->earned) : kLongAgo;
}

std::optional<TakerPath> Uploads::holder(Instant now) const {
  return now < lease_ends() && lease_->urgent ? std::optional(lease_->route) : std::nullopt;
}

void Uploads::grant(const Route& route, bool urgent, Instant now) {
  const Instant ends = now + patience_with(route);
  lease_ = {route, urgent, ends, ends};
}

// Whether the lease keeps this path from getting this block.
bool Uploads::bars(const Route& route, const Item& item, Instant now) const {
  const auto rank = [](const Route& of, bool urgent) {
    return std::pair(urgent, of.taker->relay().has_value());
  };
  return now < lease_ends() && rank(route, item.urgent()) <= rank(lease_->route, lease_->urgent);
}

// The path has just acknowledged so many more bytes of the block.
void Uploads::update_lease(const Route& route, Item& item, uint32_t bytes, Instant now) {
  const bool own_lease = lease_ && lease_->route == route;
  Account& own = item.accounts[route.path];
  if (bytes > 0) item.moved = now;
  // A shaper's queue makes a holder pause, and what it has got would be lost with its lease.
  const Duration grace = std::min(from_seconds(own.acknowledged / rate()), kLongestGrace);
  if (own_lease && now < lease_ends()) {
    if (bytes == 0) return;
    const double most = is_best_of_all(route, item) ? kAssumedRate / 3 : kMostDemandedRate;
    const double rate_due = std::min(rate() * share_due(route, item, rate()), most);
    lease_->urgent |= item.urgent();
    lease_->silent_at = now + patience_with(route) + grace;
    lease_->earned = std::min(lease_->earned + from_seconds(bytes / rate_due),
                              now + patience_with(route) + kPatience);
    return;
  }
  if (!own.renewed || !own.has_measured() || bars(route, item, now)) return;
  // After a holder has fallen behind, those that have not had the lease try first.
  const bool fell_behind =
      lease_ && lease_->earned < lease_->silent_at && now < lease_->earned + kPatience;
  if (fell_behind && (own_lease || own.leased) && !is_best_of_all(route, item)) return;
  own.renewed = false;
  own.leased = true;
  grant(route, item.urgent(), now);
  if (uplink_.wide()) return;
  queue_.cancel_if([&](Lane lane, const Transmission& job) {
    return job.path() != route.path->channel.path || lane == lane_of(Priority::spare) ||
           lane == lane_of(Priority::doubtful);
  });
}

void Uploads::on_request(const Route& route, const wire::UploadRequest& message, Instant now) {
  const wire::Request& request = message.request;
  transfer::Source& path = *route.path;
  Item* item = find(request.block);
  const bool looks = item == nullptr && reserve_ && route.taker->relay();
  if (const auto other = looks ? reserve_->find(request.block) : nullptr) {
    item = &keep(other->block(), other->info());
    item->prepared = other;
    item->for_another = true;
  }
  if (item != nullptr && !item->prepared)
    item->prepared = std::make_shared<transfer::PreparedBlock>(item->block);
  const std::span<const wire::Range> ranges(request.ranges.data(), request.ranges.size());
  if (item == nullptr ||
      !transfer::ranges_fit(ranges, item->prepared->bytes(request.part).size())) {
    return path.channel.send(wire::RequestStatus{request.token, State::absent});
  }
  Account& account = item->accounts[&path];
  account.taker = route.taker;
  if (account.is_copy(request)) return;
  update_lease(route, *item, account.acknowledge(message, item->info.body_bytes), now);

  const auto own = [&](const Transmission& job) {
    return job.path() == path.channel.path && job.block() == request.block;
  };
  account.first_asked = std::min(account.first_asked, now);
  if (account.acknowledged == 0 && now > account.first_asked + patience_with(route)) {
    queue_.cancel_if([&](Lane lane, const Transmission& job) {
      return own(job) && lane == lane_of(Priority::push);
    });
  }
  const bool leased = lease_ && lease_->route == route && now < lease_ends();
  // A sample from before the lease would wait behind all of the next blocks' pushes.
  queue_.cancel_if([&](Lane lane, const Transmission& job) {
    return leased && own(job) && lane >= lane_of(Priority::spare);
  });
  const bool waits = queue_.holds([&](Lane /*lane*/, const Transmission& job) { return own(job); });
  const bool at_once = leased && (uplink_.wide() || !waits);
  // A block or sketch of one datagram costs the holder no more than refusing it again and again.
  const bool dear = is_dear(route, *item);
  const bool out_of_turn = dear && now < item->turn_ends && route.taker != item->turn_of;
  const bool barred = item->prepared->bytes(request.part).size() > wire::kPieceBytes &&
                      (out_of_turn || bars(route, *item, now));
  const bool wide = uplink_.wide() && !dear;
  const bool spare = wide || (!waits && !barred);
  if (!at_once && (!spare || queue_.size() >= kMostQueued)) return refuse(request, path);

  if (dear && !at_once) {
    const Duration gap = std::min(kSampleGapStep * account.samples.times(), kLongestSampleGap);
    if (now < account.samples.due(gap, gap)) return;
    account.samples.on_asked(now);
  }

  wire::Request granted = request;
  granted.patience_ms = wire::to_wire_ms(kPatience);
  if (auto asked = request.ranges; !at_once && !wide)
    granted.ranges = transfer::take_front(asked, kSampleBytes);
  Transmission reply(path.channel, granted, item->prepared);
  reply.owner = route.taker;
  const uint32_t datagrams = reply.datagrams_left();
  if (!affords(route, *item, datagrams, now)) return refuse(request, path);
  // A thin uplink's queue may be nearly full with the last train of a push.
  const bool crowded = uplink_.thin() && queue_.free_at() > now + kUplinkQueue * 3 / 4;
  // A neighbour is offered a block when the relays take none, so it must not wait for their
  // samples. Nor must they wait for long for a neighbour's that never arrive.
  const bool doubtful =
      account.awaited && (route.taker->relay() || (account.acknowledged == 0 &&
                                                   now > account.first_asked + kLongestSampleGap));
  if (at_once) {
    send(crowded ? Priority::push : Priority::burst, std::move(reply), now);
  } else if (!queue_.on_request(path.channel, granted,
                                lane_of(doubtful ? Priority::doubtful : Priority::spare),
                                std::move(reply), now)) {
    return;
  }
  const bool lacked = account.sent < item->info.body_bytes;
  account.note_sent(route, datagrams);
  // Only requests acknowledge, and a holder that has asked for all makes none for a round trip.
  if (leased && lacked && account.sent >= item->info.body_bytes) lease_->earned += path.path.rtt();
}

// What was sent last may yet win its taker the lease.
Instant Uploads::busy_until() const {
  return queue_.size() > 0 ? kNever : std::max(lease_ends(), last_sent_ + kPatience);
}

// What the uplink's queue cannot hold is dropped there, or the uplink is faster than it seems.
void Uploads::meter(Instant now) {
  pacer_.set_rate(rate());
  const Duration room = now + kUplinkQueue - std::max(pacer_.free_at(), now);
  const auto most = static_cast<size_t>(std::max(to_seconds(room), 0.0) * rate());
  const Egress::WireBytes sent = egress_.take_wire_bytes();
  // A serving port alone may send more than the assumed rate, and no block would leave meanwhile.
  if (const size_t bytes = sent.own + (uplink_.rate() ? sent.for_others : 0); bytes > 0)
    pacer_.charge(std::min(bytes, most), now);
}

Instant Uploads::advance(Instant now) {
  meter(now);
  if (queue_.size() > 0) last_sent_ = now;
  const Instant next = queue_.advance(now);
  egress_.take_wire_bytes();  // The queue has charged them.
  return next;
}

void Uploads::on_received(const Route& route, const ledger::Hash& hash, Instant now) {
  Item* item = find(hash);
  if (item == nullptr) return;
  cancel(*route.taker, &hash);
  const bool holds = lease_ && lease_->route.taker == route.taker;
  if (!route.taker->relay()) {
    if (holds) lease_.reset();
    return;
  }
  if (std::exchange(item->delivered, true)) {
    if (holds && !lease_->urgent) lease_.reset();
    return;
  }
  item->turn_of = nullptr;
  item->turn_ends = now + kMeshTime;
  // The relay that took this block is the one to take those behind it.
  if (std::ranges::none_of(items_, [](const auto& entry) { return entry.second.urgent(); })) {
    lease_.reset();
  } else if (holds || !holder(now)) {
    grant(holds ? lease_->route : route, true, now);
  }
}

}  // namespace tessera::client
