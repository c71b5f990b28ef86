// What a download asks for, and of whom.
#include "transfer/coding/packer.h"
#include "transfer/fetch/download.h"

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
constexpr int64_t kMostCrowdedTrains = 8;
constexpr Duration kDistancePerTrain = 10ms;
constexpr double kThinLink = mbit_to_bytes_per_s(6);
// Below this, asking again for a lost datagram is cheaper than repair data.
constexpr Duration kRepairRtt = 30ms;
// A neighbour with a longer queue is slower than the next one. Those who pass blocks on wait
// longer, and so get in when others do not.
constexpr Duration kNeighbourPatience = 130ms;
constexpr Duration kServersPatience = 250ms;
// A yielding request joins only a queue this short, which is enough to keep the port busy.
constexpr Duration kYieldingPatience = 80ms;
constexpr Duration kLongestYield = 3500ms;

}  // namespace

Duration Download::cost_of(const Feed& feed, Instant now) const {
  const Source& source = *feed.source;
  // A try that comes to nothing costs a round trip, and a moment before the next.
  const int doubts = feed.doubts + (!feed.claimed && now - started_ < kMeshSpread ? 1 : 0);
  const Duration vain =
      (source.path.rtt() + source.path.margin()) * ((1 << std::min(doubts, 8)) - 1);
  // When one relay has a queue, another may have as long a one, or few clients near it. Each
  // receiver guesses differently, so some go and see, and an even herd does not all move at once.
  const Duration known = source.expected_wait(now);
  const bool guess = last_wait_ && !source.neighbour && now >= feed.reported + kReportLife;
  const Duration guessed = guess ? std::min(*last_wait_, 2 * kPatience) * feed.lot / 256 : known;
  return source.cost(now) + std::max(guessed - known, Duration{}) + vain +
         source.time_for(feed.bytes_due);
}

// In a herd, only a receiver that passes segments on draws on the relays at first: two segments at
// a time, and ones that none of its neighbours has. Each starts at a segment of its own.
Segments Download::left_to_relays(Segments lacking, Instant now) {
  const uint32_t missing = body_.missing().bytes();
  if (!sparing_) sparing_.emplace(style_.herd_seconds_per_byte, missing);
  if (!in_herd()) return kAllSegments;
  first_segment_ = feeds_.front().lot % wire::kSegments;
  sparing_until_ =
      started_ + sparing_->length(counters_.neighbour_bytes - neighbour_bytes_before_, missing);
  if (now >= sparing_until_ || careful_ || missing <= kHedgedBytes) return kAllSegments;
  if (!style_.passes_on) return 0;
  uint32_t due = 0;
  for (const Feed& feed : feeds_) {
    if (feed.source->neighbour && !feed.source->path.seems_dead()) lacking &= ~feed.holds;
    if (!feed.source->neighbour) due += feed.bytes_due;
  }
  if (lacking == 0 || due > info_.body_bytes / wire::kSegments * 3 / 2) return 0;
  return segment_bit((first_segment_ + std::countr_zero(std::rotr(lacking, first_segment_))) %
                     wire::kSegments);
}

Download::Choice Download::choose(Instant now, Instant& retry_at, const Feed* except) {
  const Segments lacking = sketch_ ? kAllSegments : segments_of(info_.body_bytes, unasked_);
  const Segments of_relays = sketch_ ? kAllSegments : left_to_relays(lacking, now);
  if (of_relays != kAllSegments) retry_at = std::min(retry_at, sparing_until_);
  const auto offer_of = [&](Feed& feed) -> Choice {
    const Segments segments = feed.source->neighbour ? feed.holds : of_relays;
    const bool enough = sketch_ ? segments == kAllSegments : (segments & lacking) != 0;
    if (feed.lied || !feed.source->usable || &feed == except || !enough) return {};
    // Many ask a neighbour at once for what it has just got. One request learns its queue.
    const bool unknown =
        feed.reported == kLongAgo || feed.source->expected_wait(feed.reported) > kShortQueue / 2;
    if (feed.source->neighbour && unknown && feed.bytes_due > (lone_ ? wire::kMaxRequestBytes : 0))
      return {};
    if (now >= feed.not_before) return {&feed, segments};
    retry_at = std::min(retry_at, feed.not_before);
    return {};
  };
  Choice best;
  Duration least = Duration::max();
  for (Feed& feed : feeds_) {
    const Choice choice = offer_of(feed);
    if (choice.feed == nullptr) continue;
    // A change of source would leave in doubt who is to blame for the next bad segment.
    const bool kept = sole_feed_ == index_of(feed) || (filled_ && feed.source->neighbour);
    const Duration cost = cost_of(feed, now) / (kept && feed.wrote != 0 ? 4 : 1);
    if (cost < least) std::tie(best, least) = std::pair(choice, cost);
  }
  if (!careful_ || best.feed == nullptr) return best;
  // The next source begins once the last has nothing in flight.
  if (sole_feed_ && sole_feed_ != index_of(*best.feed) && !flights_.empty()) return {};
  sole_feed_ = index_of(*best.feed);
  return best;
}

// When everyone wants the block, more outstanding only lengthens the relays' queues, and commits
// bytes to a relay before its load is known.
uint32_t Download::most_in_flight(const Source& source) const {
  if (futile_requests_ >= kFutileRequests) return kFutileBytes;
  // Requests cannot be taken back, and on a thin link a block has no time to wait behind many.
  if (style_.unhurried)
    return source.link->measured_rate() < kThinLink ? source.link->request_bytes() : UINT32_MAX;
  if (style_.eager || source.neighbour) return UINT32_MAX;
  if (slow_link_ && last_wait_.value_or(0s) < kLongQueue) return UINT32_MAX;
  if (!last_wait_) return wire::kMaxRequestBytes;
  if (*last_wait_ <= 20ms) return UINT32_MAX;
  // A far port is kept busy only by more in flight. And the last to finish need a round trip or two
  // with the ports idle, so those should be the nearest.
  const int64_t trains =
      std::min(kCrowdedTrains + source.path.rtt() / kDistancePerTrain, kMostCrowdedTrains);
  return static_cast<uint32_t>(trains * wire::kTrainPieces * wire::kPieceBytes);
}

bool Download::getting_late(Instant now) const { return now > started_ + kGettingLate; }

// If the relays are why, they are overloaded, and to press them would only keep them so.
bool Download::overdue(Instant now) const { return now > started_ + 2 * kGettingLate; }

bool Download::yields(Instant now) const { return yielding_ && now < started_ + kLongestYield; }

Duration Download::patience(const Source& source, Instant now) const {
  if (yields(now)) return kYieldingPatience;
  if (!lone_ && source.neighbour && !getting_late(now))
    return style_.passes_on ? kServersPatience : kNeighbourPatience;
  if (!lone_) return kPatience;
  return early_ ? kGettingLate : std::max(started_ + kGettingLate - now, kPatience);
}

void Download::note_urgency(const Link& link, uint32_t missing_bytes, Instant now) {
  nearest_ = 1h;
  size_t choices = 0;
  for (const Feed& feed : feeds_) {
    if (!feed.source->usable || feed.source->path.seems_dead()) continue;
    nearest_ = std::min(nearest_, feed.source->path.rtt());
    ++choices;
  }
  const Duration transfer = link.measured_rate() > 0 ? link.time_for(missing_bytes) : Duration{};
  lone_ = choices <= 1;
  slow_link_ |= transfer > kLongToFinish;
  early_ |= getting_late(now) || transfer + 2 * nearest_ > kLongToFinish;
}

wire::Haste Download::haste(const Source& source, Instant now) const {
  const uint32_t missing = (sketch_ ? *sketch_ : body_).missing().bytes();
  const bool finishing = missing <= kFinishingBytes;
  // A small rest takes little from the tip, and a link this slow cannot afford to wait.
  const bool behind_others = yields(now) || (in_herd() && !style_.passes_on && !getting_late(now));
  const bool gives_way = behind_others && source.link->time_for(missing) < kGettingLate / 2;
  if ((gives_way || style_.unhurried) && !finishing) return wire::Haste::ordinary;
  const bool seeding = style_.passes_on && in_herd();
  if (finishing || seeding || (slow_link_ && nearest_ > kFar) || getting_late(now))
    return wire::Haste::foremost;
  return early_ || source.scarce ? wire::Haste::early : wire::Haste::ordinary;
}

// What is lost in the last round trip of a long download would cost one more.
void Download::request_repair(Feed& feed, Instant now) {
  const Link& link = *feed.source->link;
  if (sketch_ || filled_ || careful_ || feed.source->neighbour ||
      feed.source->path.rtt() < kRepairRtt || std::exchange(repair_asked_, true)) {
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
                                       feeds_.size() << 32 | index_of(feed)};
    feed.token = wire::siphash(source.channel.session.secret, bytes_of(salt)) & ~kRequestNumberMask;
  }
  Flight flight{.feed = index_of(feed),
                .token = feed.token | (next_request_++ % kRequestNumberMask),
                .part = part,
                .datagrams = count_datagrams(ranges),
                .sent = now,
                .patience = patience(source, now)};
  for (const Range& range : ranges) flight.bytes += range.size();
  flight.bytes_due = flight.bytes;
  link.on_request(flight.bytes, now);
  const Duration rtt = source.path.rtt();
  flight.deadline = now + std::max(rtt + source.time_for(feed.bytes_due), link.drain_time(rtt)) +
                    source.path.margin();
  feed.bytes_due += flight.bytes;
  // It will probably be denied too. Such requests follow each other without a gap, and would keep
  // out every other that needs the whole window.
  if (contradicted_ && futile_requests_ >= kFutileRequests) expect_at_most(flight, 0);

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
  } else if (source.neighbour || (early_ && !overdue(now) && !style_.eager && !style_.unhurried &&
                                  link.time_for(unasked_.bytes()) < rtt + kLongToFinish)) {
    // The loss of one of the last requests shows only once the link has run dry, and a neighbour is
    // given long to answer.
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
    const auto [feed, segments] = choose(now, retry_at);
    if (feed == nullptr) return retry_at;
    const Source& source = *feed->source;
    const Link& link = *source.link;
    note_urgency(link, missing.bytes(), now);
    const uint32_t most = most_in_flight(source);
    const uint32_t bytes = std::min(
        {unasked_.bytes(),
         source.neighbour ? link.request_bytes(source.path.rate()) : link.request_bytes(), most});
    const bool probing = futile_requests_ >= kFutileRequests;
    if (probing && !flights_.empty()) return kNever;
    const bool hedge = lost_some_ && !careful_ && !style_.unhurried &&
                       unasked_.bytes() <= kHedgedBytes &&
                       link.time_for(unasked_.bytes()) <= kLongestHedge;
    const Instant ready = link.ready_at(bytes, source.path.rtt(), most);
    if (ready > now && !hedge && !probing) return ready;

    // Repair data that is on its way is a second chance already.
    const bool twice =
        hedge && std::ranges::count(flights_, wire::Part::body_repair, &Flight::part) == 0;
    const Choice second = twice ? choose(now, retry_at, feed) : Choice{};
    std::vector<Range> ranges =
        take_from_segments(unasked_, info_.body_bytes, segments, first_segment_, bytes);
    if (twice) {
      const bool near = second.feed != nullptr && second.segments == kAllSegments &&
                        cost_of(*second.feed, now) < 2 * cost_of(*feed, now);
      send_request(near ? *second.feed : *feed, part, ranges, now);
    }
    send_request(*feed, part, std::move(ranges), now);
    if (unasked_.empty() && !style_.unhurried) request_repair(*feed, now);
  }
  return kNever;
}

}  // namespace tessera::transfer
