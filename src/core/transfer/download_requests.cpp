// What a download asks for, and of whom.
#include "transfer/download.h"
#include "transfer/packer.h"

namespace tessera::transfer {
namespace {

using std::chrono::milliseconds;

// Relays get a block within about this of each other, so until then an unclaimed source may lack
// it.
constexpr Duration kMeshSpread = 150ms;
// After a loss, a rest this small is asked of two sources, so that a second loss costs nothing.
constexpr uint32_t kHedgedBytes = 6 * wire::kPieceBytes;
constexpr Duration kLongestHedge = 12ms;  // of the link's time
// A receiver that needs this long, for its link and for two round trips, asks to be served early.
// It then has time to make good a loss, and finishes with the rest.
constexpr Duration kLongToFinish = 100ms;
// A sketch, a tenth of a block's transactions, or the end of a whole block.
constexpr uint32_t kFinishingBytes = 160'000;
// Of the slow links, the sixth or so that are further than this would end a block if they waited.
constexpr Duration kFar = 45ms;
// A request that would queue for longer is refused, and tried elsewhere. That keeps the relays'
// queues level, so that all ports finish together. With no other choice it may as well wait.
constexpr Duration kPatience = 600ms;
constexpr Duration kReportLife = 100ms;
// Halfway to the deadline, a download asks to go ahead of the next block's crowd.
constexpr Duration kGettingLate = 2500ms;
// A download that gets nothing, as one of a false description does, must leave the link to others.
constexpr uint32_t kFutileRequests = 4;
constexpr uint32_t kFutileBytes = 2 * wire::kPieceBytes;
// Behind a queue this long, not even a slow link is what limits a download.
constexpr Duration kLongQueue = 400ms;
constexpr int64_t kCrowdedTrains = 2;
constexpr Duration kDistancePerTrain = 15ms;
// Below this, asking again for a lost datagram is cheaper than repair data.
constexpr Duration kRepairRtt = 30ms;
// Two unanswered requests outweigh most differences of distance.
constexpr Duration kSilenceCost = 100ms;

}  // namespace

Duration Download::cost_of(const Feed& feed, Instant now) const {
  const bool doubtful = !feed.claimed && (now - started_ < kMeshSpread || feed.absences > 0);
  // When one relay has a queue, so most likely have those that have not been heard from.
  const Duration known = feed.source->expected_wait(now);
  const Duration guessed = now < feed.reported + kReportLife
                               ? known
                               : std::min(last_wait_.value_or(0s) * 3 / 4, kPatience);
  return feed.source->cost(now) + std::max(guessed - known, Duration{}) +
         (doubtful ? feed.source->rtt + 30ms : 0ms) + (feed.archive ? 50ms : 0ms) +
         feed.strikes * 1s + (feed.silences + (feed.claimed ? 0 : feed.denials)) * kSilenceCost;
}

Download::Feed* Download::best_feed(Instant now, Instant& retry_at, const Feed* except) {
  const auto available = [&](const Feed& feed) {
    if (feed.dropped || !feed.source->usable || &feed == except) return false;
    if (now < feed.not_before) retry_at = std::min(retry_at, feed.not_before);
    return now >= feed.not_before;
  };
  if (sole_feed_) {
    Feed& sole = feeds_[*sole_feed_];
    if (available(sole) && sole.source->misses < 3) return &sole;
    if (!flights_.empty()) return nullptr;
  }
  Feed* best = nullptr;
  Duration least = Duration::max();
  for (Feed& feed : feeds_) {
    if (!available(feed)) continue;
    const Duration cost = cost_of(feed, now);
    if (cost < least) std::tie(best, least) = std::pair(&feed, cost);
  }
  if (careful_ && best != nullptr) sole_feed_ = static_cast<uint32_t>(best - feeds_.data());
  return best;
}

// When everyone wants the block, more outstanding only lengthens the relays' queues, and commits
// bytes to a relay before its load is known.
uint32_t Download::most_in_flight() const {
  if (futile_requests_ >= kFutileRequests) return kFutileBytes;
  if (eager_ || (slow_link_ && last_wait_.value_or(0s) < kLongQueue)) return UINT32_MAX;
  if (!last_wait_) return wire::kMaxRequestBytes;
  if (*last_wait_ <= 20ms) return UINT32_MAX;
  // The last to finish need a round trip or two with the ports idle. So let those be the nearest.
  const int64_t trains = kCrowdedTrains + nearest_ / kDistancePerTrain;
  return static_cast<uint32_t>(
      std::min<int64_t>(trains * wire::kTrainPieces * wire::kPieceBytes, wire::kMaxRequestBytes));
}

bool Download::getting_late(Instant now) const { return now > started_ + kGettingLate; }

Duration Download::patience(Instant now) const {
  if (!lone_) return kPatience;
  return early_ ? kGettingLate : std::max(started_ + kGettingLate - now, kPatience);
}

void Download::note_urgency(const Link& link, uint32_t missing_bytes, Instant now) {
  nearest_ = 1h;
  size_t choices = 0;
  for (const Feed& feed : feeds_) {
    if (!feed.source->usable || feed.source->seems_dead()) continue;
    nearest_ = std::min(nearest_, feed.source->rtt);
    ++choices;
  }
  const Duration transfer = link.measured_rate() > 0 ? link.time_for(missing_bytes) : Duration{};
  lone_ = choices <= 1;
  slow_link_ |= transfer > kLongToFinish;
  early_ |= getting_late(now) || transfer + 2 * nearest_ > kLongToFinish;
}

wire::Haste Download::haste(const Source& source, Instant now) const {
  const bool finishing = (sketch_ ? *sketch_ : body_).missing().bytes() <= kFinishingBytes;
  if (finishing || (slow_link_ && nearest_ > kFar) || getting_late(now))
    return wire::Haste::foremost;
  return early_ || source.scarce ? wire::Haste::early : wire::Haste::ordinary;
}

// What is lost in the last round trip of a long download would cost one more.
void Download::request_repair(Feed& feed, Instant now) {
  const Link& link = *feed.source->link;
  if (sketch_ || filled_ || careful_ || feed.source->rtt < kRepairRtt ||
      std::exchange(repair_asked_, true)) {
    return;
  }
  const RepairCode code(info_.body_bytes);
  const double damaged = link.loss() * link.in_flight() / wire::kPieceBytes;
  const uint32_t symbols = std::min(code.symbols_for(damaged), code.requestable_symbols());
  if (damaged < 0.05 || symbols == 0) return;
  send_request(feed, wire::Part::body_repair, {{0, symbols * wire::kPieceBytes}}, now);
}

void Download::send_request(Feed& feed, wire::Part part, std::vector<Range> ranges, Instant now) {
  Source& source = *feed.source;
  Link& link = *source.link;
  if (feed.token == 0) {
    const std::array<uint64_t, 3> salt{Reader(hash_.bytes).get<uint64_t>(), source.channel.counter,
                                       feeds_.size() << 32 | uint64_t(&feed - feeds_.data())};
    feed.token = wire::siphash(source.channel.session.secret, bytes_of(salt)) & ~kRequestNumberMask;
  }
  Flight flight{.feed = static_cast<uint32_t>(&feed - feeds_.data()),
                .token = feed.token | (next_request_++ % kRequestNumberMask),
                .part = part,
                .datagrams = count_datagrams(ranges),
                .sent = now,
                .patience = patience(now)};
  for (const Range& range : ranges) flight.bytes += range.size();
  flight.bytes_due = flight.bytes;
  link.on_request(flight.bytes, now);
  flight.deadline = now + std::max(source.rtt * 9 / 8, link.drain_time(source.rtt)) + link.slack();
  // It will probably be denied too. Such requests follow each other without a gap, and would keep
  // out every other that needs the whole window.
  if (contradicted_ && futile_requests_ >= kFutileRequests) flight.expect_at_most(0, link);

  const wire::Request request{
      .block = hash_,
      .token = flight.token,
      .part = flight.part,
      .haste = haste(source, now),
      .patience_ms = static_cast<uint16_t>(flight.patience / milliseconds(1)),
      .ranges = {ranges.begin(), ranges.end()}};
  if (source.channel.to_client) {
    source.channel.send(wire::UploadRequest{request, bytes_received_});
  } else if (feed.archive) {
    source.channel.send(request, wire::Type::archive_request);
  } else if (early_ && !eager_ && link.time_for(unasked_.bytes()) < source.rtt + kLongToFinish) {
    // The loss of one of the last requests shows only once the link has run dry.
    source.channel.send_with_spare(request);
  } else {
    source.channel.send(request);
  }
  ++counters_.requests;
  flight.ranges = std::move(ranges);
  flights_.push_back(std::move(flight));
}

Instant Download::request_more(Instant now) {
  const auto is_push = [](const Flight& flight) { return flight.ranges.empty(); };
  if (std::ranges::any_of(flights_, is_push)) return kNever;
  const wire::Part part = sketch_ ? wire::Part::sketch : wire::Part::body;
  const RangeSet& missing = sketch_ ? sketch_->missing() : body_.missing();
  if (std::exchange(unasked_is_stale_, false)) {
    unasked_ = missing;
    for (const Flight& flight : flights_) {
      if (flight.part != part) continue;
      for (const Range& range : flight.ranges) unasked_.remove(range);
    }
  }
  while (!unasked_.empty()) {
    Instant retry_at = kNever;
    Feed* feed = best_feed(now, retry_at);
    if (feed == nullptr) return retry_at;
    const Link& link = *feed->source->link;
    note_urgency(link, missing.bytes(), now);
    const uint32_t bytes = std::min({unasked_.bytes(), link.request_bytes(), most_in_flight()});
    const bool probing = futile_requests_ >= kFutileRequests;
    if (probing && !flights_.empty()) return kNever;
    const bool hedge = lost_some_ && !careful_ && unasked_.bytes() <= kHedgedBytes &&
                       link.time_for(unasked_.bytes()) <= kLongestHedge;
    const Instant ready = link.ready_at(bytes, feed->source->rtt, most_in_flight());
    if (ready > now && !hedge && !probing) return ready;

    std::vector<Range> ranges = unasked_.take_front(bytes, wire::Request::kMaxRanges);
    // Repair data that is on its way is a second chance already.
    if (hedge && std::ranges::count(flights_, wire::Part::body_repair, &Flight::part) == 0) {
      Feed* second = best_feed(now, retry_at, feed);
      const bool near = second != nullptr && cost_of(*second, now) < 2 * cost_of(*feed, now);
      send_request(near ? *second : *feed, part, ranges, now);
    }
    send_request(*feed, part, std::move(ranges), now);
    if (unasked_.empty()) request_repair(*feed, now);
  }
  return kNever;
}

}  // namespace tessera::transfer
