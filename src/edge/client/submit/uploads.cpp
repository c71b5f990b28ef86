#include "client/submit/uploads.h"

#include "client/relays/one_way.h"
#include "transfer/fetch/line.h"
#include "transfer/serve/request_table.h"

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
// A first push and one request. Reordering, or a shaper's burst, makes a thin uplink seem wide, and
// those beside the holder then lose more than one part in so many.
constexpr uint32_t kMostBesideHolder = 400'000;
constexpr uint32_t kLittleLoss = 8;
// Enough to show whether data gets there, and for the taker to measure the link.
constexpr uint32_t kSampleBytes = transfer::Line::kLeastTrain * wire::kPieceBytes;

// Of the uplink's rate. Framing, loss and pacing alone leave more.
constexpr double kSlowShare = 0.6;
// The least that a client needs, and what is left of that after framing and loss.
constexpr double kLeastLine = transfer::mbit_to_bytes_per_s(3);
constexpr double kCrawlingRate = transfer::mbit_to_bytes_per_s(2.2);
// The largest block takes P1's 2 s at this rate.
constexpr double kAmpleRate = transfer::mbit_to_bytes_per_s(16);
// A few requests, even on a slow path. One sample in this time takes a tenth of 3 Mbit/s.
constexpr Duration kRatePeriod = 250ms;
// A shorter rest of an upload is not worth another path, and a longer one not showing neighbours
// where a block began.
constexpr Duration kLongRest = 500ms;
constexpr Duration kVeryLongRest = 2s;
constexpr Duration kRefusalsAhead = 2s;
// How long either side of an aside may pause.
constexpr Duration kLongestLead = 1s;
// How far a holder may get ahead of a trickle, and how long one that fell behind leaves to the
// others. The next block's first push may wait as long in the queue.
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

// Of all of them together, since the first could have got data. 0 if that is not long ago.
double relays_rate(const Uploads::Item& item, Instant now) {
  double bytes = 0;
  Instant began = now;
  for (const auto& [path, account] : item.accounts) {
    if (account.acknowledged == 0 || !account.taker->relay()) continue;
    bytes += account.acknowledged;
    began = std::min(began, account.first_asked + path->path.rtt());
  }
  return now > began + kRatePeriod ? bytes / to_seconds(now - began) : 0;
}

uint32_t bytes_asked(const wire::Request& request) {
  return transfer::count_datagrams(request.range_span()) * wire::kPieceBytes;
}

// A taker asks for 40 ms of its line at most, but for four datagrams however slow that is.
double rate_shown_by(const wire::Request& request) {
  return bytes_asked(request) > kSampleBytes / 2 ? bytes_asked(request) / 0.04 : 0;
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
  lost = std::min(lost + transfer::lost_datagrams(message.request) * wire::kPieceBytes, sent);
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

bool Uploads::Account::fits_beside_holder(const wire::Request& request) const {
  return sent + bytes_asked(request) <= kMostBesideHolder ||
         (has_measured() && lost <= acknowledged / kLittleLoss);
}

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

size_t Uploads::bytes_taken(const ledger::Hash& hash) const {
  const auto item = items_.find(hash);
  if (item == items_.end()) return 0;
  size_t bytes = 0;
  for (const auto& [path, account] : item->second.accounts) bytes += account.acknowledged;
  return bytes;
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
  if (!lease_ || lease_->route != route || now > lease_ends() + 2 * kPatience)
    lease_ = {.route = route, .counted_from = now + route.path->path.rtt()};
  std::tie(lease_->urgent, lease_->silent_at, lease_->earned) = std::tuple(urgent, ends, ends);
}

// Whether the lease keeps this path from getting this block.
bool Uploads::bars(const Route& route, const Item& item, Instant now) const {
  const auto rank = [](const Route& of, bool urgent) {
    return std::pair(urgent, of.taker->relay().has_value());
  };
  return now < lease_ends() && rank(route, item.urgent()) <= rank(lease_->route, lease_->urgent);
}

// For all the blocks that no relay has yet.
Duration Uploads::time_left(const Route& route, double bytes_per_s) const {
  double bytes = 0;
  for (const auto& [hash, item] : items_) {
    if (!item.urgent()) continue;
    const auto account = item.accounts.find(route.path);
    const uint32_t done = account != item.accounts.end() ? account->second.acknowledged : 0;
    bytes += item.info.body_bytes - std::min(done, item.info.body_bytes);
  }
  return from_seconds(bytes / std::max(bytes_per_s, kTrickle / 100));
}

bool Uploads::holder_is_slow() const {
  return lease_ && lease_->rate > 0 &&
         lease_->rate < std::max(rate() * kSlowShare, kCrawlingRate) &&
         time_left(lease_->route, lease_->rate) > kLongRest;
}

bool Uploads::crawls(const ledger::Hash& hash, Instant now) const {
  const Item& item = items_.at(hash);
  if (!item.urgent() || item.for_another || !lease_) return false;
  if (uplink_.wide()) return holder_is_slow() && lease_->rate < kAmpleRate;
  const double rate = relays_rate(item, now);
  return rate > 0 && rate < kCrawlingRate && lease_->rate < kCrawlingRate &&
         time_left(lease_->route, rate) > kVeryLongRest;
}

// A holder that never pauses would keep the uplink unmeasured, and so seem to fill it.
bool Uploads::has_time_for_probe(Instant now) const {
  return idle_at() <= now + Transmission::kBurst ||
         (!uplink_.rate() && holder(now) && lease_->rate > 0 &&
          time_left(lease_->route, lease_->rate) > kLongRest);
}

bool Uploads::outruns_holder(const Route& route, const Item& item, double asks_at) const {
  const bool of_relay = route.taker->relay().has_value();
  if (!item.urgent() || !holder_is_slow() || (!of_relay && lease_->route.taker->relay()))
    return false;
  const Account& own = item.accounts.at(route.path);
  // A sample may pass on a shaper's credit, and a probe may have been throttled too.
  const double untried =
      std::max(std::min(rate(), 2 * asks_at), of_relay ? std::min(kLeastLine, asks_at) : 0);
  const double hope = own.rate > 0 ? own.rate : untried;
  return hope > 0 && time_left(route, hope) * 5 / 4 + patience_with(route) + kRatePeriod <
                         time_left(lease_->route, lease_->rate);
}

// The path has just acknowledged so many more bytes of the block.
bool Uploads::serves_aside(const Route& route, Item& item, double asks_at, uint32_t bytes,
                           Instant now) {
  const bool of_relay = route.taker->relay().has_value();
  if (!item.aside && !of_relay && item.accounts[route.path].has_measured() &&
      crawls(item.block->hash(), now) && asks_at > 1.5 * relays_rate(item, now))
    item.aside = {relays_rate(item, now), now + kLongestLead, now + kLongestLead};
  if (!item.aside || now >= item.aside->ends()) return false;
  Instant& until = of_relay ? item.aside->relays : item.aside->neighbours;
  const double due = item.aside->rate * (of_relay ? 2.0 / 3 : 4.0 / 3);
  until = std::min(until + from_seconds(bytes / due), now + kLongestLead);
  return !of_relay;
}

// Likewise.
void Uploads::update_lease(const Route& route, Item& item, double asks_at, uint32_t bytes,
                           Instant now) {
  const bool own_lease = lease_ && lease_->route == route;
  Account& own = item.accounts[route.path];
  if (bytes > 0) item.moved = now;
  if (own_lease && bytes > 0 && now >= lease_->counted_from) {
    Lease& lease = *lease_;
    // The count begins with the first word of what was sent under the lease.
    if (lease.counted == 0 && lease.rate == 0) lease.counted_from = now;
    lease.counted += bytes;
    if (now >= lease.counted_from + kRatePeriod) {
      const double sample = std::exchange(lease.counted, 0) /
                            to_seconds(now - std::exchange(lease.counted_from, now));
      lease.rate = std::max((lease.rate + sample) / 2, sample);
    }
  }
  if (own_lease && now < lease_ends()) {
    if (bytes == 0) return;
    // A shaper's queue makes a holder pause, and what it has got would be lost with its lease.
    const Duration grace = std::min(from_seconds(own.acknowledged / rate()), kLongestGrace);
    lease_->urgent |= item.urgent();
    lease_->silent_at = now + patience_with(route) + grace;
    lease_->earned = std::min(lease_->earned + from_seconds(bytes / kTrickle),
                              now + patience_with(route) + kPatience);
    return;
  }
  // A neighbour that is served aside may be why the holder pauses.
  if (!own.has_measured() || (item.aside && now < item.aside->ends() + kPatience && !own_lease))
    return;
  // A delay that has just built up makes each holder seem silent at first.
  if (bars(route, item, now) && !own.returned && bytes > 0 && lease_->rate == 0 && own.rate == 0 &&
      route.taker->relay() &&
      time_left(route, rate()) + kUplinkQueue < time_left(lease_->route, rate())) {
    own.returned = true;
  } else if (bars(route, item, now)) {
    if (own.awaited || !outruns_holder(route, item, asks_at)) return;
    Account& former = item.accounts[lease_->route.path];
    std::tie(former.taker, former.rate) = std::pair(lease_->route.taker, lease_->rate);
  } else if (!own.renewed || (own_lease && lease_->earned < lease_->silent_at &&
                              now < lease_->earned + kPatience)) {
    return;  // After a trickle, the others try first.
  }
  own.renewed = false;
  grant(route, item.urgent(), now);
  if (uplink_.wide()) return;
  // The holder would wait in vain for what it has been promised of its other blocks.
  queue_.cancel_if([&](Lane lane, const Transmission& job) {
    return job.path() != route.path->channel.path ||
           (lane >= lane_of(Priority::spare) && job.block() == item.block->hash());
  });
}

// A relay asks again after a third of the wait, so one that has long been refused asks less often.
// One that loses the refusals does not, and must not draw one for each request.
void Uploads::refuse(const wire::Request& request, transfer::Source& path, Duration waited,
                     Instant now) {
  if (refusals_.free_at() > now + kRefusalsAhead) return;
  refusals_.charge(1, now);
  const Duration wait = std::clamp(waited / 4, kPatience / 2, kPatience * 3 / 2);
  path.channel.send(wire::RequestStatus{request.token, State::busy, wire::to_wire_ms(wait)});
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
  const uint32_t acknowledged = account.acknowledge(message, item->info.body_bytes);
  // Until it has timed a whole train, a taker asks as if the path were fast.
  const bool has_timed = account.acknowledged >= (now >= account.timed_from ? 1 : 4) * kSampleBytes;
  const double asks_at = has_timed ? rate_shown_by(request) : 0;
  update_lease(route, *item, asks_at, acknowledged, now);
  const bool aside = serves_aside(route, *item, asks_at, acknowledged, now);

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
  const bool waits = queue_.holds([&](Lane /*lane*/, const Transmission& job) { return own(job); });
  Instant& sampled = item->sampled.at(route.taker->relay() ? 1 : 0);
  const bool samples =
      (account.timed_from == kNever ||
       (account.acknowledged < kSampleBytes && account.sent <= 3 * kSampleBytes)) &&
      !waits && now >= sampled + kRatePeriod && item->urgent() && holder(now) && !leased &&
      (route.taker->relay() || !lease_->route.taker->relay() ? holder_is_slow()
                                                             : crawls(request.block, now));
  if (samples) std::tie(sampled, account.timed_from) = std::pair(now, now + patience_with(route));
  const bool at_once = samples || aside || (leased && (uplink_.wide() || !waits));
  // A block or sketch of one datagram costs the holder no more than refusing it again and again.
  const bool dear = is_dear(route, *item);
  const bool out_of_turn = dear && now < item->turn_ends && route.taker != item->turn_of;
  const bool barred = item->prepared->bytes(request.part).size() > wire::kPieceBytes &&
                      (out_of_turn || bars(route, *item, now));
  const bool wide = uplink_.wide() && !dear && (!barred || account.fits_beside_holder(request));
  const bool spare = wide || (!waits && !barred);
  if (!at_once && (!spare || queue_.size() >= kMostQueued))
    return refuse(request, path, now - account.first_asked, now);

  if (dear && !at_once) {
    const Duration gap = std::min(kSampleGapStep * account.samples.times(), kLongestSampleGap);
    if (now < account.samples.due(gap, gap)) return;
    account.samples.on_asked(now);
  }

  wire::Request granted = request;
  granted.patience_ms = wire::to_wire_ms(kPatience);
  if (auto asked = request.ranges; samples || (!at_once && !wide))
    granted.ranges = transfer::take_front(asked, kSampleBytes);
  Transmission reply(path.channel, granted, item->prepared);
  reply.owner = route.taker;
  const uint32_t datagrams = reply.datagrams_left();
  if (!affords(route, *item, datagrams, now))
    return refuse(request, path, now - account.first_asked, now);
  // A neighbour is offered a block when the relays take none, so it must not wait for their
  // samples. Nor must they wait for long for a neighbour's that never arrive.
  const bool doubtful =
      account.awaited && (route.taker->relay() || (account.acknowledged == 0 &&
                                                   now > account.first_asked + kLongestSampleGap));
  if (at_once) {
    send(Priority::burst, std::move(reply), now);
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
