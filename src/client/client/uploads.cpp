#include "client/uploads.h"

#include "transfer/packer.h"

namespace tessera::client {
namespace {

using State = wire::RequestStatus::State;

// Enough to bring a relay over a split of a few minutes.
constexpr size_t kKeptBlocks = 16;
// Longer than a relay waits for a push, or for a reply that a full uplink queue has dropped.
constexpr Duration kTurnPause = 400ms;
// For the round trips in which a relay measures the link.
constexpr Duration kTurnGrace = 600ms;
// A turn may take this many times as long as the uplink needs. That doubles with each turn that is
// too slow, so a link that is slower than it seems does not go from relay to relay for ever.
constexpr double kTurnLeeway = 3;
constexpr uint32_t kMostDoublings = 6;
// A relay gives data up for lost 25 ms after it was due, at the soonest.
constexpr Duration kShowMargin = 20ms;
// A relay asks again after a third of this.
constexpr uint16_t kBusyMs = 200;
// An honest relay needs fewer requests for the largest block on the slowest link.
constexpr size_t kMostTokens = 1024;

constexpr double kUnpacedRate = transfer::mbit_to_bytes_per_s(10'000);
constexpr double kAssumedRate = transfer::mbit_to_bytes_per_s(1);
// No path is taken to be faster than this, however wide the uplink.
constexpr double kMostExpectedRate = transfer::mbit_to_bytes_per_s(50);
// The rest is for offers and polls.
constexpr double kDataShare = 0.9;
// A wide uplink is measured only roughly. All that is paced on it is a push of 200 ms at most, so
// its queue holds the excess.
constexpr double kWideGain = 1.5;
// The next block's first push may have to wait this long.
constexpr Duration kLongestQueue = 400ms;
// Enough to show whether data gets there, and for the relay to measure the link.
constexpr uint32_t kSampleBytes = 8 * wire::kPieceBytes;

void refuse(const wire::Request& request, transfer::Source& source) {
  source.channel.send(wire::RequestStatus{request.token, State::busy, kBusyMs});
}

Uploads::Turn new_turn(wire::RelayId relay, const transfer::Source& source, Instant until) {
  return {.relay = relay, .source = &source, .until = until, .earned = until + kTurnGrace};
}

}  // namespace

wire::Offer offer_of(const wire::BlockInfo& info, const transfer::Source& source, uint64_t nonce) {
  return {.info = info, .nonce = nonce, .rtt_ms = static_cast<uint16_t>(source.path.rtt() / 1ms)};
}

bool Uploads::Taker::is_copy(const wire::Request& request) {
  if (tokens.size() == kMostTokens) tokens.clear();
  return !tokens.insert(request.token).second;
}

uint32_t Uploads::Taker::note_progress(const wire::UploadRequest& request) {
  const uint64_t its_download = request.request.token & ~transfer::kRequestNumberMask;
  if (std::exchange(download, its_download) != its_download) received = 0;
  const uint32_t before = std::exchange(received, std::max(received, request.received));
  return received - before;
}

bool Uploads::Taker::has_measured() const { return received > kSampleBytes / 2; }

Uploads::Uploads(const UplinkProbe& uplink)
    : uplink_(uplink), unpaced_(kUnpacedRate), paced_(paced_rate()) {}

double Uploads::paced_rate() const {
  return uplink_.rate().value_or(kAssumedRate) * (uplink_.wide() ? kWideGain : kDataShare);
}

Uploads::Item* Uploads::find(const ledger::Hash& hash) {
  const auto found =
      std::ranges::find_if(items_, [&](const Item& item) { return item.block->hash() == hash; });
  return found != items_.end() ? &*found : nullptr;
}

Uploads::Item& Uploads::keep(const ledger::BlockPtr& block, const wire::BlockInfo& info) {
  if (Item* kept = find(block->hash())) return *kept;
  while (std::cmp_greater_equal(std::ranges::count(items_, 0U, &Item::submissions), kKeptBlocks)) {
    items_.erase(std::ranges::find(items_, 0U, &Item::submissions));
  }
  return items_.emplace_back(Item{block, info});
}

bool Uploads::has_room(uint32_t datagrams) const {
  const double bytes = static_cast<double>(datagrams) * transfer::kWireBytesPerDatagram;
  return paced_.backlog() + from_seconds(bytes / paced_rate()) <= kLongestQueue;
}

void Uploads::send(transfer::Source& source, transfer::SendPlanPtr plan, uint64_t token,
                   std::function<void(wire::Channel&)> opening, bool at_once, Instant now) {
  transfer::Dispatcher& dispatcher = at_once ? unpaced_ : paced_;
  Taker& taker = find(plan->prepared().hash())->takers[&source];
  if (plan->datagrams() > 0) {
    const Instant shown_by = now + dispatcher.backlog() + source.path.rtt() + kShowMargin;
    taker.shown_by = std::min(taker.shown_by, shown_by);
  }
  dispatcher.enqueue(source.channel, std::move(plan), token, std::move(opening));
  taker.queued_until = now + dispatcher.backlog();
  busy_until_ = std::max(busy_until_, taker.queued_until + source.path.rtt() + kTurnPause);
}

void Uploads::push(transfer::Source& source, transfer::SendPlanPtr plan,
                   std::function<void(wire::Channel&)> opening, bool at_once, Instant now) {
  const uint64_t token = transfer::push_token(source.channel.session, plan->prepared().hash());
  send(source, std::move(plan), token, std::move(opening), at_once, now);
}

void Uploads::give_turn(const ledger::Hash& hash, wire::RelayId relay,
                        const transfer::Source& source, Instant now) {
  const Duration pushing = uplink_.wide() ? paced_.backlog() : 0s;
  Turn& turn = find(hash)->turn = new_turn(relay, source, now + pushing + source.path.rtt() + 60ms);
  turn.exclusive = true;
}

void Uploads::cancel_queued(const Item& item, const transfer::Source* only) {
  paced_.cancel_if([&](const wire::Channel& channel, const transfer::PreparedBlock& prepared) {
    return &prepared == item.prepared.get() &&
           (only == nullptr || channel.path == only->channel.path);
  });
}

// Blocks that have piled up cross a thin uplink to one relay, which paces them together. It is the
// one that is taking in the oldest.
const transfer::Source* Uploads::leader(Instant now) const {
  if (uplink_.wide()) return nullptr;
  const auto found = std::ranges::find_if(items_, [&](const Item& item) {
    if (item.submissions == 0 || item.delivered || !item.turn.exclusive || now >= item.turn.until)
      return false;
    const auto taker = item.takers.find(item.turn.source);
    return taker != item.takers.end() && taker->second.has_measured();
  });
  return found != items_.end() ? found->turn.source : nullptr;
}

Duration Uploads::time_earned(const Item& item, uint32_t bytes) const {
  const auto sharing = std::ranges::count_if(items_, [&](const Item& each) {
    return &each == &item || (each.submissions > 0 && !each.delivered);
  });
  const double rate = std::min(paced_rate(), kMostExpectedRate) / static_cast<double>(sharing);
  const double leeway = kTurnLeeway * (1 << std::min(item.slow_turns, kMostDoublings));
  return from_seconds(leeway * std::min(bytes, item.info.body_bytes) / rate);
}

// Passes the turn on, and renews it. `starved`: what the source was sent has not arrived.
void Uploads::update_turn(Item& item, const Turn& fresh, uint32_t progress, bool starved,
                          Instant now) const {
  Turn& turn = item.turn;
  const bool own = turn.source == fresh.source;
  if (starved) {
    if (own) turn.until = kLongAgo;
  } else if (!own && now >= turn.until) {
    item.slow_turns += turn.source != nullptr && turn.until == turn.earned;
    turn = fresh;
  } else if (own && progress > 0) {
    turn.earned += time_earned(item, progress);
    turn.until = std::min(fresh.until, turn.earned);
  }
}

// Otherwise the turn goes round relays whose samples still wait in the queue, which carries the
// start of the block to all of them and the end to none. A measured uplink is left alone: the queue
// fills it, and a second sender would overflow it.
bool Uploads::overtakes(const Item& item, const Taker& taker) const {
  if (uplink_.rate() || item.turn.exclusive || taker.overtook || taker.starved) return false;
  const auto holder = item.takers.find(item.turn.source);
  return taker.has_measured() && holder != item.takers.end() && !holder->second.has_measured();
}

void Uploads::on_request(const wire::UploadRequest& message, wire::RelayId relay,
                         transfer::Source& source, Instant now) {
  const wire::Request& request = message.request;
  Item* item = find(request.block);
  if (item != nullptr && !item->prepared)
    item->prepared = std::make_shared<transfer::PreparedBlock>(item->block);
  const std::span<const wire::Range> ranges(request.ranges.data(), request.ranges.size());
  if (item == nullptr ||
      !transfer::ranges_fit(ranges, item->prepared->bytes(request.part).size())) {
    return source.channel.send(wire::RequestStatus{request.token, State::absent});
  }
  Taker& taker = item->takers[&source];
  if (taker.is_copy(request)) return;
  Turn& turn = item->turn;
  const uint32_t progress = taker.note_progress(message);
  if (progress > 0) taker.shown_by = kNever;
  const bool starved = now >= taker.shown_by;
  if (!std::exchange(taker.starved, starved) && starved) {
    cancel_queued(*item, &source);
    taker.queued_until = now;
  }
  const transfer::Source* first = leader(now);
  if (first != nullptr && first != &source) return refuse(request, source);
  if (first != nullptr && turn.source != first) turn = {};
  if (now < turn.until && overtakes(*item, taker)) {
    taker.overtook = true;
    turn = {};
  }
  // A relay that keeps asking beyond the block's size does not keep the others waiting.
  if (turn.source != &source || turn.bytes < 3 * item->info.body_bytes) {
    update_turn(*item, new_turn(relay, source, now + source.path.rtt() + kTurnPause), progress,
                starved, now);
  }
  const bool has_turn = turn.source == &source;
  const bool at_once =
      uplink_.wide() || (has_turn && !starved && (first != nullptr || taker.has_measured()));
  // On a wide uplink a sketch costs little, and may spare the relay the body.
  const bool yields = now < turn.until && !has_turn && turn.exclusive &&
                      (request.part == wire::Part::body || !uplink_.wide());
  // A relay asks twice for a last piece, so that a second loss costs nothing.
  const bool hedges =
      starved && request.ranges.size() == 1 && request.ranges.front().size() <= wire::kPieceBytes;
  if (yields || (!at_once && ((now < taker.queued_until && !hedges) || !has_room(0)))) {
    return refuse(request, source);
  }
  answer(*item, request, source, at_once, at_once && !starved ? UINT32_MAX : kSampleBytes, now);
}

void Uploads::answer(Item& item, const wire::Request& request, transfer::Source& source,
                     bool at_once, uint32_t most_bytes, Instant now) {
  transfer::RangeSet asked;
  for (const wire::Range& range : request.ranges) asked.add(range);
  if (Turn& turn = item.turn; turn.source == &source) {
    turn.bytes += std::min(asked.bytes(), most_bytes);
    // A relay that paces itself to a thin uplink leaves no room for the queue.
    turn.exclusive |= turn.bytes > kSharedUploadBytes || (at_once && !uplink_.wide());
  }
  auto plan = std::make_shared<transfer::SendPlan>(item.prepared);
  plan->add(request.part, asked.take_front(most_bytes, SIZE_MAX));
  if (at_once) {
    cancel_queued(item);
  } else if (!paced_.idle()) {
    const auto wait_ms = static_cast<uint16_t>(paced_.backlog() / 1ms);
    source.channel.send(wire::RequestStatus{request.token, State::queued, wait_ms});
  }
  send(source, std::move(plan), request.token, nullptr, at_once, now);
}

void Uploads::on_first_answer(const ledger::Hash& hash, wire::RelayId relay, Instant now) {
  Item* item = find(hash);
  if (item != nullptr && item->turn.relay == relay && item->turn.until != kLongAgo) {
    item->turn.until = std::max(item->turn.until, now + kTurnPause);
  }
}

void Uploads::on_received(const ledger::Hash& hash, wire::RelayId relay,
                          const transfer::Source& source) {
  Item* item = find(hash);
  if (item == nullptr) return;
  cancel_queued(*item, &source);
  item->takers.erase(&source);
  item->delivered = true;
  if (item->turn.relay == relay) item->turn = {};
}

Instant Uploads::advance(Instant now) {
  paced_.set_rate(paced_rate());
  const Instant next = unpaced_.advance(now);
  return std::min(next, paced_.advance(now));
}

}  // namespace tessera::client
