// What a download asks for, and of whom.
#include "transfer/coding/packer.h"
#include "transfer/coding/repair.h"
#include "transfer/fetch/download.h"
#include "transfer/serve/request_table.h"

namespace tessera::transfer {
namespace {

// Relays get a block within about this of each other, so until then one that has not claimed it may
// lack it.
constexpr Duration kMeshSpread = 150ms;
// A relay's word of its queue is fresh for this long. No queue is guessed to be longer than the
// second, so a promise of twice as much sends a request elsewhere.
constexpr Duration kReportLife = 100ms;
constexpr Duration kLongestGuess = 2s;
// A move costs three datagrams and a place in a queue. Where all queues are long it gains nothing,
// so each must promise this much more than the last, up to the second.
constexpr Duration kLeastGain = 200ms;
constexpr Duration kMostGain = 1s;
// The path may have been at fault and not the source, and it may be the only one in reach.
constexpr Duration kCostOfALie = 1s;
// A failure, which is two, costs about a round trip and a pause.
constexpr Duration kCostOfAStrike = 150ms;
// A shorter queue is no herd.
constexpr Duration kShortQueue = 50ms;
// A further request is in flight for each such distance, which fills a home line. Behind a queue
// there are two at most: far ports stay busy, and the last to finish are the nearest.
constexpr Duration kDistancePerRequest = 40ms;
constexpr uint32_t kMostQueuedRequests = 2;
// An owner has this long, besides the relays' time for the stripes. Two that fail, and then a
// relay, must fit in the deadline.
constexpr Duration kLeastHold = 600ms;
constexpr Duration kLongestHold = 2s;
// An owner that has not been asked is taken to have the usual queue of a herd.
constexpr Duration kOwnersQueue = 150ms;
constexpr uint8_t kMostMovesOfAStripe = 2;
constexpr int kLeadOfTheSilent = 2;
// Replies that have waited may come together, and a home line's queue must then hold them.
constexpr Duration kWaitOfAStanding = 20ms;
constexpr Duration kMostOwnersWait = 60ms;
// A spare takes no more than a train of a relay's port, and this much of the link.
constexpr Duration kLongestSpare = 12ms;
// Behind a queue a lost datagram costs half a second, and what reports a loss passes the queue.
constexpr uint32_t kMostSparedMend = 2;
// It still waits for a reply that has begun, and for other mends.
constexpr Duration kMendsPatience = 250ms;
// Fewer in a row are bad luck, or a full port.
constexpr uint32_t kFutileBeforeTurns = 3;
// With more from one source, whatever their blocks, its path is taken to carry none for this long.
// Otherwise each of a hundred downloads would spend the budget on finding that out for itself.
constexpr uint32_t kMostIgnored = 8;
constexpr Duration kBarrenFor = 5s;
constexpr Duration kCostOfBarren = 1s;
constexpr uint32_t kProbeBytes = 2 * wire::kPieceBytes;
// Less than one train is not worth eight requests.
constexpr uint32_t kLeastStriped = wire::kTrainPieces * wire::kPieceBytes;

Duration cost_as_owner(const Source& source, Instant now) {
  return source.path.expected_time() + source.expected_wait(now) + source.strikes * kCostOfAStrike;
}

// A hijack may leave a client a relay and few of its neighbours. To find that out of each in turn
// would take seconds.
bool are_cut_off(std::span<const SourcePtr> neighbours, Instant since) {
  int lead = 0;
  for (const SourcePtr& source : neighbours) {
    if (source->usable && source->strikes > 0 && source->path.misses() > 0) ++lead;
    if (source->reported >= since) --lead;
  }
  return lead >= kLeadOfTheSilent;
}

// What a relay has told since the download began. No herd is after an old block.
std::optional<Duration> last_told(const auto& feeds, Instant began, const Source* but = nullptr) {
  const Source* latest = nullptr;
  for (const auto& feed : feeds) {
    const Source& source = *feed.source;
    if (&source == but || source.neighbour || (source.reported < began && !feed.archive)) continue;
    if (latest == nullptr || source.reported > latest->reported) latest = &source;
  }
  return latest != nullptr ? std::optional(latest->wait) : std::nullopt;
}

}  // namespace

std::optional<Duration> Download::last_wait() const { return last_told(feeds_, started_); }

// When it should answer. A relay that has not told its queue `since` is taken to have `guess`.
Duration Download::cost_of(const Feed& feed, Duration guess, Instant since, Instant now) const {
  const Source& source = *feed.source;
  // A try that comes to nothing costs a round trip, and a moment before the next.
  const int doubts = feed.doubts + (!feed.claimed && now - started_ < kMeshSpread ? 1 : 0);
  const Duration vain =
      (source.path.rtt() + source.path.margin()) * ((1 << std::min(doubts, 8)) - 1);
  if (source.neighbour || source.reported >= since) guess = {};
  // Nobody is spared once a request has come to nothing.
  const Duration spared = futile_requests_ > 0 ? source.handicap : 0s;
  // While nothing comes from anyone, what counts against a holder wears off until it is asked.
  const Duration rested = feed.claimed && unanswered() ? now - std::max(feed.asked, started_) : 0s;
  const Duration record = (feed.lied ? kCostOfALie : 0s) + source.strikes * kCostOfAStrike;
  const Duration distrust = std::max(vain + record - rested, Duration{});
  const bool barren = source.ignored > kMostIgnored && now < source.ignored_at + kBarrenFor;
  return source.cost(now) - spared + std::max(guess - source.expected_wait(now), Duration{}) +
         distrust + (barren ? kCostOfBarren : 0s) + source.time_for(feed.bytes_due);
}

Instant Download::ready_at(const Feed& feed) const {
  return std::max(feed.not_before, feed.lied ? last_progress_ + kCostOfALie : kLongAgo);
}

// What may be asked of it as upstream.
Segments Download::offered_by(const Feed& feed) const {
  const Source& source = *feed.source;
  if (!source.usable) return 0;
  if (!source.neighbour || source.guide) return kAllSegments;
  return assembly_.wanted() == wire::Part::body || feed.holds == kAllSegments ? feed.holds : 0;
}

// Its supplier is not known to have the bytes yet.
bool Download::is_held(const Flight& flight) const {
  const Feed& feed = feeds_[flight.feed];
  return feed.source->neighbour && (flight.segments & ~feed.holds) != 0;
}

bool Download::is_stuck_at(const Feed& feed) const {
  return std::ranges::any_of(flights_, [&](const Flight& flight) {
    return flight.overdue && flight.feed == id_of(feed) && is_held(flight);
  });
}

// By cost alone, a few near sources that answer polls and bring nothing could be asked for ever.
// First come those that have claimed or delivered something since they were asked, the latest
// first, and then those that have waited longest. Null if the next request is to go by cost.
const Download::Feed* Download::next_in_turn(Segments segments, Instant now) const {
  if (futile_requests_ < kFutileBeforeTurns || went_by_turn_) return nullptr;
  const auto place = [&](const Feed& feed) {
    const Instant hope = std::max(feed.last_claim, feed.source->delivered);
    return std::tuple(hope <= feed.asked, hope > feed.asked ? now - hope : feed.asked - now,
                      feed.source->cost(now));
  };
  const Feed* next = nullptr;
  for (const Feed& feed : feeds_) {
    if ((offered_by(feed) & segments) == 0 || now < ready_at(feed)) continue;
    if (next == nullptr || place(feed) < place(*next)) next = &feed;
  }
  return next;
}

bool Download::should_move(const Flight& flight, Instant now) const {
  const Feed& feed = feeds_[flight.feed];
  if (const Feed* next = flight.answered ? nullptr : next_in_turn(flight.segments, now))
    return next != &feed;
  const bool promised = flight.acknowledged != kNever;
  const Duration wait = promised ? flight.promised - flight.acknowledged : last_wait().value_or(0s);
  const bool broken = flight.promise_broken() || (promised && is_held(flight));
  const Duration rest =
      std::max(promised ? flight.promised - now : wait, broken ? now - flight.began : 0s);
  const Duration staying =
      cost_of(feed, {}, kLongAgo, now) - feed.source->expected_wait(now) + rest;
  // The others may have as long a queue, unless the last of them to tell had a shorter one.
  const Duration elsewhere = last_told(feeds_, started_, feed.source.get()).value_or(wait);
  const Duration guess = suppliers_.first_in_line ? 0s : std::min({wait, elsewhere, kLongestGuess});
  const bool lapsed = (flight.segments & ~offered_by(feed)) != 0;
  return std::ranges::any_of(feeds_, [&](const Feed& other) {
    if (&other == &feed || (flight.segments & ~offered_by(other)) != 0) return false;
    if (now < ready_at(other) && !lapsed) return false;
    // One hold is no better than another.
    if (other.source->neighbour && (flight.segments & ~other.holds) != 0 && promised) return lapsed;
    // A stripe is one request, so only a move can find an idle relay for it.
    const Duration its_guess = striped_ ? guess * other.lot / 256 : guess;
    const Duration cost =
        cost_of(other, its_guess, promised ? flight.acknowledged : now - kReportLife, now);
    const bool queued = promised && !is_held(flight);
    return lapsed ||
           2 * cost + (queued ? std::min(kLeastGain * (1 + moves_), kMostGain) : 0s) < staying;
  });
}

Duration Download::hold_time() const {
  const double seconds = suppliers_.herd_seconds_per_byte * info_.body_bytes / kStripes;
  return std::min(kLeastHold + from_seconds(seconds), kLongestHold);
}

// Null if the stripe is to come from upstream.
const SourcePtr* Download::owner_of(Segments stripe, Instant now, const Source* but) const {
  if (failures_[stripe_index(stripe)] >= Source::kStrikesOut) return nullptr;
  const SourcePtr* best = nullptr;
  for (const SourcePtr& source : suppliers_.neighbours) {
    if (source->stripe != stripe || !source->usable || source->lied ||
        source->strikes >= Source::kStrikesOut || source.get() == but) {
      continue;
    }
    const auto feed = std::ranges::find(feeds_, source, &Feed::source);
    if (feed != feeds_.end() && (feed->failed != 0 || feed->lied)) continue;
    if (best == nullptr || cost_as_owner(*source, now) < cost_as_owner(**best, now)) best = &source;
  }
  return best;
}

// All ask the nearest first, so some owners have four times their share, and others are idle.
bool Download::has_quicker_owner(const Flight& flight, Instant now) const {
  const Source& source = *feeds_[flight.feed].source;
  if (flight.promised < now + kOwnersQueue || source.stripe == 0 ||
      failures_[stripe_index(source.stripe)] >= kMostMovesOfAStripe) {
    return false;
  }
  const SourcePtr* other = owner_of(source.stripe, now, &source);
  return other != nullptr && now + cost_as_owner(**other, now) + kOwnersQueue < flight.promised;
}

// How much longer the link's round trip is taken to be, for the requests that stand at owners.
Duration Download::owners_wait() const {
  const auto stands = [](const Flight& flight) {
    return flight.of_owner && flight.acknowledged != kNever && flight.train.received == 0;
  };
  return std::min(kWaitOfAStanding * std::ranges::count_if(flights_, stands), kMostOwnersWait);
}

// When one relay has a queue, another may have as long a one, or few clients near it. Each receiver
// guesses differently, so some go and see, and an even herd does not all move at once.
Download::Choice Download::choose_upstream(Segments segments, Instant now, Instant& retry_at) {
  if (const Feed* next = next_in_turn(segments, now))
    return {&feeds_[id_of(*next)], static_cast<Segments>(offered_by(*next) & segments), false,
            true};
  const Duration wait =
      suppliers_.first_in_line ? 0s : std::min(last_wait().value_or(0s), kLongestGuess);
  Choice best;
  Duration least = Duration::max();
  for (Feed& feed : feeds_) {
    const Segments offered = offered_by(feed) & segments;
    if (offered == 0) continue;
    const Duration cost = cost_of(feed, wait * feed.lot / 256, now - kReportLife, now);
    const Instant ready = ready_at(feed);
    if (now < ready) {
      retry_at = std::min(retry_at, ready);
    } else if (cost < least) {
      std::tie(best, least) = std::pair(Choice{&feed, offered}, cost);
    }
  }
  return best;
}

Download::Choice Download::choose(Instant now, Instant& retry_at) {
  const SourcePtr* guide = nullptr;
  for (const SourcePtr& source : suppliers_.neighbours) guide = source->guide ? &source : guide;
  if (guide != nullptr) feed_of(*guide);
  if (assembly_.wanted() == wire::Part::sketch) {
    for (Feed& feed : feeds_) {
      if (feed.owes_sketch && offered_by(feed) != 0) return {&feed, kAllSegments};
    }
    return choose_upstream(kAllSegments, now, retry_at);
  }

  Segments open = segments_of(info_.body_bytes, unasked_);
  for (Feed& feed : feeds_) {
    if (!feed.source->usable) feed.bound = 0;
    if (const Segments own = open & feed.bound; own != 0)
      return {&feed, own, striped_ && (own & ~feed.source->stripe) == 0 && (own & pulled_) == 0};
  }
  const uint32_t lacking = missing().bytes();
  striped_ |= !suppliers_.first_in_line &&
              lacking > std::max<uint32_t>(info_.body_bytes / kStripes, kLeastStriped) &&
              std::ranges::none_of(feeds_, &Feed::archive) &&
              (guide != nullptr || suppliers_.is_herd(lacking));
  if (!striped_) return choose_upstream(open, now, retry_at);
  if (are_cut_off(suppliers_.neighbours, started_)) pulled_ = kAllSegments;

  // Others wait for what is pulled, so it goes first. Each receiver starts at a stripe of its own.
  if ((open & pulled_) != 0) {
    if (const Choice choice = choose_upstream(open & pulled_, now, retry_at);
        choice.feed != nullptr)
      return choice;
  }
  for (size_t step = 0; step < kStripes; ++step) {
    const Segments stripe = stripe_segments((feeds_.front().lot + step) % kStripes);
    if ((open & stripe & ~pulled_) == 0) continue;
    if (const SourcePtr* owner = owner_of(stripe, now)) return {&feed_of(*owner), stripe, true};
    pulled_ |= stripe;
    return choose(now, retry_at);
  }
  return {};
}

// When everyone wants the block, more in flight only lengthens the relays' queues, and commits
// bytes to a relay before its load is known. But a node with no choice needs more of that port than
// the others, and they leave it only for a queue that they can see.
uint32_t Download::most_in_flight(const Source& source) const {
  if (suppliers_.first_in_line || striped_ || source.neighbour) return UINT32_MAX;
  const std::optional<Duration> wait = last_wait();
  if (wait && *wait <= kShortQueue) return UINT32_MAX;
  const auto is_choice = [&](const Feed& other) {
    return other.source.get() != &source && offered_by(other) != 0;
  };
  if (wait && std::ranges::none_of(feeds_, is_choice)) return UINT32_MAX;
  const auto requests = static_cast<uint32_t>(1 + source.path.rtt() / kDistancePerRequest);
  return (wait ? std::min(requests, kMostQueuedRequests) : requests) * wire::kMaxRequestBytes;
}

// What is lost in the last round trip would cost another. The first spare of a body is repair data,
// if that is less than what is lacking. Any other is the same again. Behind a queue, only the
// mending of a small loss has one.
void Download::send_spare(const Flight& flight, wire::Request request, Instant now) {
  const Feed& feed = feeds_[flight.feed];
  Source& source = *feed.source;
  const bool queued = source.wait > kShortQueue;
  const bool mends = flight.lost > 0 && flight.datagrams <= kMostSparedMend;
  if (!unasked_.empty() || source.channel.to_client || feed.archive || unanswered() ||
      (queued && !mends) || source.channel.outbox->takes_request_at() > now)
    return;
  const uint32_t symbols = RepairCode(info_.body_bytes).requestable_symbols();
  // All who lack a few transactions share a relay's port, and this would double their bytes.
  const bool worth_it = source.neighbour ? !is_held(flight) : needs_whole_body();
  if (flight.part == wire::Part::body && worth_it && !queued && symbols > 0 &&
      symbols * wire::kPieceBytes < missing().bytes() && !std::exchange(repair_asked_, true)) {
    request.part = wire::Part::body_repair;
    request.ranges = {{0, symbols * wire::kPieceBytes}};
  } else if (!lost_some_ || flight.datagrams > wire::kTrainPieces ||
             source.link->time_for(flight.bytes) > kLongestSpare) {
    return;
  }
  request.token = feed.token | (next_request_++ % kRequestNumberMask);
  if (!queued) request.lost = 0;
  request.patience_ms = wire::to_wire_ms(queued ? kMendsPatience : kShortQueue);
  source.channel.send(request);
}

void Download::send(Flight& flight, Instant now) {
  Feed& feed = feeds_[flight.feed];
  Source& source = *feed.source;
  const Duration rtt = source.path.rtt();
  const Duration own_queue = source.time_for(feed.bytes_due - flight.bytes_due);
  const Duration timeout =
      std::max(rtt + own_queue, source.link->drain_time(rtt)) + source.path.margin();
  flight.retry.on_asked(now);
  flight.sent = feed.asked = now;
  flight.answered = false;
  flight.deadline =
      std::min(flight.retry.due(timeout, std::max(timeout, kRetryLimit)), flight.limit);

  wire::Request request{
      .block = hash_,
      .token = flight.token,
      .part = flight.part,
      .lost =
          static_cast<uint8_t>((flight.lost * UINT8_MAX + flight.datagrams - 1) / flight.datagrams),
      .patience_ms = flight.of_owner ? wire::to_wire_ms(hold_time()) : uint16_t{UINT16_MAX},
      .ranges = {flight.ranges.begin(), flight.ranges.end()}};
  if (source.channel.to_client) {
    source.channel.send(wire::UploadRequest{request, bytes_received_});
  } else {
    source.channel.send(request, feed.archive ? wire::Type::archive_request : wire::Type::request);
  }
  ++counters_.requests;
  send_spare(flight, request, now);
}

void Download::start_flight(const Choice& choice, uint32_t bytes, Instant now) {
  Feed& feed = *choice.feed;
  Source& source = *feed.source;
  // What another supplier sends of a segment that has failed would not be taken.
  for (size_t i = flights_.size(); i-- > 0;) {
    const Flight& other = flights_[i];
    if (!other.pushed && other.part == wire::Part::body && other.feed != id_of(feed) &&
        (other.segments & suspect_ & choice.segments) != 0)
      withdraw(i, now);
  }
  went_by_turn_ = choice.by_turn;
  if (feed.token == 0) {
    const std::array<uint64_t, 3> salt{Reader(hash_.bytes).get<uint64_t>(), source.channel.counter,
                                       feeds_.size() << 32 | id_of(feed)};
    feed.token = wire::siphash(source.channel.session.secret, bytes_of(salt)) & ~kRequestNumberMask;
  }
  Flight& flight = flights_.emplace_back(
      Flight{.feed = id_of(feed),
             .token = feed.token | (next_request_++ % kRequestNumberMask),
             .part = assembly_.wanted(),
             .ranges = take_from_segments(unasked_, info_.body_bytes, choice.segments, bytes),
             .of_owner = choice.of_owner,
             .began = now});
  flight.datagrams = count_datagrams(flight.ranges);
  if (flight.part == wire::Part::body) flight.segments = 0;
  for (const Range& range : flight.ranges) {
    flight.bytes += range.size();
    if (flight.part == wire::Part::body) flight.segments |= segments_of(info_.body_bytes, range);
  }
  if (choice.of_owner) flight.limit = now + hold_time() + source.path.timeout();
  flight.bytes_due = flight.bytes;
  feed.bytes_due += flight.bytes;
  source.link->on_request(flight.bytes, now);
  if (flight.part == wire::Part::body) {
    feed.bound = choice.of_owner ? feed.bound | choice.segments : feed.bound & suspect_;
    feed.bound |= flight.segments & suspect_;
    assembly_.reserve(feed.bound & suspect_, id_of(feed));
  }
  feed.owes_sketch = false;
  feed.lied &= now < last_progress_ + kCostOfALie;
  flight.lost = std::min(feed.lost, flight.datagrams);
  for (Feed& each : feeds_)
    each.lost = &each == &feed ? each.lost - flight.lost : each.bound != 0 ? each.lost : 0;
  send(flight, now);
}

void Download::update_unasked() {
  if (std::exchange(unasked_as_of_, assembly_.revision()) == assembly_.revision()) return;
  unasked_ = assembly_.missing(assembly_.wanted());
  for (const Flight& flight : flights_) {
    if (flight.part != assembly_.wanted()) continue;
    for (const Range& range : flight.ranges) unasked_.remove(range);
  }
}

Instant Download::request_more(Instant now, FullLinks& full) {
  // It is not known what such a push brings, or what the link carries until it has.
  const auto blocks = [&](const Flight& flight) {
    return flight.pushed &&
           (flight.ranges.empty() || feeds_[flight.feed].source->link->measured_rate() == 0);
  };
  if (std::ranges::any_of(flights_, blocks)) return kNever;
  for (update_unasked(); !unasked_.empty(); update_unasked()) {
    // One that gets nothing, as one of a false description does, leaves link and budget to others.
    const auto asked = std::ranges::count(flights_, false, &Flight::pushed);
    const bool untried = !answered_ && !suppliers_.first_in_line;
    if (!striped_ && ((unanswered() && asked > 0) || (untried && asked > 1))) return kNever;
    // The link's window counts bytes, and would let a probe go for every two pieces that it holds.
    const bool probes = unanswered() && contradicted_;
    if (probes && std::cmp_greater_equal(asked, kStripes)) return kNever;
    Instant retry_at = kNever;
    const Choice choice = choose(now, retry_at);
    if (choice.feed == nullptr) return retry_at;
    if (is_stuck_at(*choice.feed)) return kNever;
    const Source& source = *choice.feed->source;
    const Link& link = *source.link;
    const uint32_t fitting =
        source.neighbour ? link.request_bytes(source.path.rate()) : link.request_bytes();
    // A backlog's window is small, and one lying or dead source would fill it.
    const bool barren = link.in_bulk() && source.barren(now);
    // The reply to the second of two requests soon shows the loss of the first.
    const uint32_t most = probes || barren       ? kProbeBytes
                          : untried && !striped_ ? wire::kMaxRequestBytes / 2
                                                 : UINT32_MAX;
    const uint32_t bytes = std::min({unasked_.bytes(), fitting, most});
    if (barren && asked > 0) return kNever;
    const bool passes = passes_bytes_ > 0 && link.in_flight() <= passes_bytes_;
    const bool behind = !passes && std::ranges::count(full, &link) > 0;
    const Duration rtt = link.in_bulk() ? source.path.best_rtt() : source.path.rtt();
    const bool has_room =
        passes || (link.has_room(bytes, rtt + owners_wait(), source.expected_wait(now)) &&
                   (link.in_flight() == 0 || link.in_flight() + bytes <= most_in_flight(source)));
    if (!has_room && !behind && !unanswered()) full.push_back(&link);
    if (behind || !has_room) {
      if (flights_.empty()) excuse(now);
      return kNever;
    }
    const Instant ready = std::max(link.ready_at(), source.channel.outbox->takes_request_at());
    if (ready > now) return ready;
    start_flight(choice, bytes, now);
    if (barren) expect_at_most(flights_.back(), 0);
  }
  return kNever;
}

}  // namespace tessera::transfer
