#include "client/submit/uploads.h"

#include "transfer/fetch/window.h"

namespace tessera::client {
namespace {

using State = wire::RequestStatus::State;
using Class = UploadQueue::Class;
using Job = UploadQueue::Job;

// Enough to bring a relay over a split of a few minutes.
constexpr size_t kKeptBlocks = 16;
// An honest relay needs fewer requests for the largest block on the slowest link.
constexpr size_t kMostTokens = 1024;
// Answers that wait, however small.
constexpr size_t kMostQueued = 1024;
// Enough to show whether data gets there, and for the taker to measure the link.
constexpr uint32_t kSampleBytes = transfer::Link::kLeastTrain * wire::kPieceBytes;

constexpr double kAssumedRate = transfer::mbit_to_bytes_per_s(1);
// A holder keeps up a third of the uplink's rate, but no path need carry more than this.
constexpr double kMostDemandedRate = transfer::mbit_to_bytes_per_s(16);
// How far a holder may get ahead of that, and how long one that fell behind leaves to the others.
// The next block's first push may wait as long in the queue.
constexpr Duration kPatience = 400ms;

// A relay asks again after a third of the wait.
void refuse(const wire::Request& request, transfer::Source& path) {
  path.channel.send(wire::RequestStatus{request.token, State::busy, kPatience / 2ms});
}

}  // namespace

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
  return bytes;
}

bool Uploads::Account::has_measured() const { return acknowledged > kSampleBytes / 2; }

Uploads::Item* Uploads::find(const ledger::Hash& hash) {
  const auto found = items_.find(hash);
  return found != items_.end() ? &found->second : nullptr;
}

Uploads::Item& Uploads::keep(const ledger::BlockPtr& block, const wire::BlockInfo& info) {
  Item& item = items_.try_emplace(block->hash(), Item{block, info}).first->second;
  if (item.submissions > 0) return item;
  kept_.remove(block->hash());
  kept_.push_back(block->hash());
  for (; kept_.size() > kKeptBlocks; kept_.pop_front()) items_.erase(kept_.front());
  return item;
}

void Uploads::hold(const transfer::PreparedBlockPtr& prepared) {
  Item& item =
      items_.try_emplace(prepared->hash(), Item{prepared->block(), prepared->info()}).first->second;
  kept_.remove(prepared->hash());
  item.prepared = prepared;
  if (item.submissions++ == 0) {
    item.delivered = false;
    item.accounts.clear();
  }
}

void Uploads::release(const ledger::Hash& hash) {
  Item& item = items_.at(hash);
  if (--item.submissions > 0) return;
  queue_.cancel_if([&](const Job& job) { return job.block == hash && job.kind == Class::blind; });
  keep(item.block, item.info);
}

void Uploads::forget(const Taker& taker) {
  queue_.cancel_if([&](const Job& job) { return job.route.taker == &taker; });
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

// Samples go first to the paths that have lost least.
uint32_t Uploads::rank_of(const Account& account) const {
  return uplink_.wide() ? 0 : account.sent - account.acknowledged;
}

void Uploads::enqueue(Class kind, const Route& route, transfer::SendPlanPtr plan, uint64_t token,
                      transfer::Transmission::Opening opening, double bytes_per_s) {
  const ledger::Hash hash = plan->prepared().hash();
  Account& account = items_.at(hash).accounts[route.path];
  account.taker = route.taker;
  const uint32_t rank = kind == Class::spare ? rank_of(account) : 0;
  // A wide uplink is measured only roughly, and a low measure must not delay a typical block.
  const Duration lead = kind == Class::push && uplink_.wide() ? kUplinkQueue / 2 : 0ms;
  account.sent = std::min(account.sent + plan->datagrams() * wire::kPieceBytes, UINT32_MAX / 2);
  queue_.add({kind,
              rank,
              route,
              hash,
              bytes_per_s,
              lead,
              {route.path->channel, std::move(plan), token, std::move(opening)}});
}

void Uploads::push(Class kind, const Route& route, transfer::SendPlanPtr plan,
                   const wire::Offer& offer, double most_bytes_per_s) {
  const uint64_t token = transfer::push_token(route.path->channel.session, plan->prepared().hash());
  const bool guessing = kind == Class::blind && !uplink_.rate();
  // In a run of small blocks a spare offer would cost more than the loss of one does.
  const bool once = lease_ && plan->datagrams() < transfer::Link::kLeastTrain && queue_.size() > 0;
  enqueue(
      kind, route, std::move(plan), token,
      [=](wire::Channel& channel) { once ? channel.send(offer) : channel.send_twice(offer); },
      std::min(most_bytes_per_s, guessing ? HUGE_VAL : rate()));
}

bool Uploads::pushes_blindly(const ledger::Hash& hash) const {
  return queue_.holds(
      [&](const Job& job) { return job.kind == Class::blind && job.block == hash; });
}

void Uploads::stop_blind_pushes() {
  queue_.cancel_if([](const Job& job) { return job.kind == Class::blind; });
}

Instant Uploads::lease_ends() const {
  return lease_ ? std::min(lease_->silent_at(), lease_->earned) : kLongAgo;
}

std::optional<TakerPath> Uploads::holder(Instant now) const {
  return now < lease_ends() && lease_->urgent ? std::optional(lease_->route) : std::nullopt;
}

void Uploads::grant(const Route& route, bool urgent, Instant now) {
  lease_ = {route, urgent, now};
  lease_->earned = lease_->silent_at();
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
  if (own_lease && now < lease_ends()) {
    if (bytes == 0) return;
    const double rate_due = std::min(rate() / 3, kMostDemandedRate) / leeway_;
    lease_->urgent |= item.urgent();
    lease_->renewed = now;
    lease_->earned =
        std::min(lease_->earned + from_seconds(bytes / rate_due), lease_->silent_at() + kPatience);
    return;
  }
  Account& own = item.accounts[route.path];
  if (!own.renewed || !own.has_measured()) return;
  const auto held = item.accounts.find(lease_ ? lease_->route.path : nullptr);
  if (bars(route, item, now)) {
    const bool alike = route.taker->relay().has_value() == lease_->route.taker->relay().has_value();
    if (own.slow || !alike || held == item.accounts.end() ||
        own.acknowledged <= held->second.acknowledged + kSampleBytes) {
      return;
    }
  } else if (held != item.accounts.end() && lease_->earned < std::min(now, lease_->silent_at())) {
    if (own_lease && now < lease_->earned + kPatience) return;  // The others may try first.
    held->second.slow = true;
    leeway_ *= 2;
  }
  own.renewed = false;
  grant(route, item.urgent(), now);
  if (uplink_.wide()) return;
  queue_.cancel_if([&](const Job& job) { return job.route != route || job.kind == Class::spare; });
}

void Uploads::on_request(const Route& route, const wire::UploadRequest& message, Instant now) {
  const wire::Request& request = message.request;
  transfer::Source& path = *route.path;
  Item* item = find(request.block);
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

  const auto own = [&](const Job& job) { return job.route == route && job.block == request.block; };
  account.first_asked = std::min(account.first_asked, now);
  if (account.acknowledged == 0 && now > account.first_asked + patience_with(route)) {
    queue_.cancel_if([&](const Job& job) { return own(job) && job.kind == Class::push; });
  }
  const bool leased = lease_ && lease_->route == route && now < lease_ends();
  const bool waits = queue_.holds([&](const Job& job) {
    return own(job) && job.kind != Class::burst && job.kind != Class::blind;
  });
  const bool at_once = leased && (uplink_.wide() || !waits);
  // A block of one datagram costs the holder no more than refusing it again and again.
  const bool barred = item->info.body_bytes > wire::kPieceBytes && bars(route, *item, now);
  const bool spare = uplink_.wide() || (!waits && !barred);
  const Duration wait =
      std::max(queue_.idle_at() - now, Duration{}) + queue_.backlog(Class::spare, rank_of(account));
  if (!at_once && (!spare || wait > kPatience || queue_.size() >= kMostQueued))
    return refuse(request, path);

  transfer::RangeSet asked;
  for (const wire::Range& range : ranges) asked.add(range);
  auto plan = std::make_shared<transfer::SendPlan>(item->prepared);
  plan->add(request.part,
            asked.take_front(at_once || uplink_.wide() ? UINT32_MAX : kSampleBytes, SIZE_MAX));
  if (!at_once && wait > transfer::Transmission::kBurst) {
    path.channel.send(
        wire::RequestStatus{request.token, State::queued, static_cast<uint16_t>(wait / 1ms)});
  }
  // A thin uplink's queue may be nearly full with the last train of a push.
  const bool crowded = uplink_.thin() && queue_.paced_until() > now + kUplinkQueue * 3 / 4;
  enqueue(!at_once  ? Class::spare
          : crowded ? Class::push
                    : Class::burst,
          route, std::move(plan), request.token, nullptr, rate());
}

// What was sent last may yet win its taker the lease.
Instant Uploads::busy_until() const {
  return queue_.size() > 0 ? kNever : std::max(lease_ends(), last_sent_ + kPatience);
}

Instant Uploads::advance(Instant now) {
  meter(now);
  if (queue_.size() > 0) last_sent_ = now;
  const Instant next = queue_.advance(now);
  outbox_.take_wire_bytes();  // The queue has charged itself.
  return next;
}

void Uploads::on_received(const Route& route, const ledger::Hash& hash, Instant now) {
  Item* item = find(hash);
  if (item == nullptr) return;
  queue_.cancel_if(
      [&](const Job& job) { return job.block == hash && job.route.taker == route.taker; });
  const bool holds = lease_ && lease_->route.taker == route.taker;
  if (!route.taker->relay()) {
    if (holds) lease_.reset();
    return;
  }
  if (std::exchange(item->delivered, true)) {
    if (holds && !lease_->urgent) lease_.reset();
    return;
  }
  leeway_ = 1;
  // The relay that took this block is the one to take those behind it.
  if (std::ranges::none_of(items_, [](const auto& entry) { return entry.second.urgent(); })) {
    lease_.reset();
  } else if (holds || !holder(now)) {
    grant(holds ? lease_->route : route, true, now);
  }
}

}  // namespace tessera::client
