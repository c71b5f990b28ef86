// What a download asks for, of whom, and when.
#include "transfer/coding/packer.h"
#include "transfer/coding/page.h"
#include "transfer/fetch/download.h"
#include "transfer/serve/request_table.h"

namespace tessera::transfer {
namespace {

// A relay's word of its queue is fresh for this long. No queue is guessed to be longer than the
// second, so a promise of twice as much sends a request elsewhere.
constexpr Duration kReportLife = 100ms;
constexpr Duration kLongestGuess = 2s;
// A move costs three datagrams and a place in a queue. Where all queues are long it gains nothing,
// so each must promise this much more than the last, up to the second.
constexpr Duration kLeastGain = 200ms;
constexpr Duration kMostGain = 1s;
// A download that is this old has missed its deadline.
constexpr Duration kOverdue = 5s;
// A queue may move twice as fast as it was told, since half of it is withdrawn. To count on more
// than this of that would keep juniors at the busiest relay.
constexpr Duration kMostHaste = 400ms;
// A further request is in flight for each such distance, which fills a home line. Behind a queue
// there are two at most: far ports stay busy, and the last to finish are the nearest.
constexpr Duration kDistancePerRequest = 40ms;
constexpr uint32_t kMostQueuedRequests = 2;
constexpr Duration kFarRelay = 100ms;
// A common one holds 100 ms, and repair data follows the last reply.
constexpr Duration kLinesQueue = 90ms;
constexpr Duration kStreamsQueue = wire::kStreamLeeway / 3;
// A hundred small blocks would spend the send budget on a source that is silent, or overflow a
// neighbour's downlink.
constexpr uint32_t kMostAtOnce = 8;
constexpr uint32_t kProbeBytes = 2 * wire::kPieceBytes;

// Behind newer blocks every queue is long, though polls tell of short ones, which are for the
// newest. So an overdue download that has moved in vain asks for half of the time it has taken.
Duration least_gain(uint32_t moves, Duration taken) {
  const Duration gain = std::min(kLeastGain * (1 + moves), kMostGain);
  return gain == kMostGain && taken > kOverdue ? taken / 2 : gain;
}

}  // namespace

// Returns whether it has withdrawn the request.
bool Download::move_if_better(size_t index, Instant now) {
  const Flight& flight = flights_[index];
  Feed& feed = feeds_[flight.feed];
  Source& source = *feed.source;
  const bool promised = flight.acknowledged != kNever;
  const Duration wait =
      promised ? flight.promised - flight.acknowledged : feeds_.last_wait().value_or(0s);
  // A promise that has been broken twice counts as being as far from its end as from its start.
  const Duration rest = std::max(
      promised ? flight.promised - now - std::min(now - flight.acknowledged, kMostHaste) : wait,
      flight.promise_broken() ? now - flight.began : 0s);
  Feeds::Terms terms{now, last_progress_, futile_requests_};
  terms.bytes = flight.bytes;
  // A promise has made its round trip. A request that moved just before its turn would be served
  // twice, and a few of those put its asker behind a crowd.
  const Duration staying = feeds_.cost_of(feed, terms) - source.expected_wait(now) + rest -
                           (promised ? source.path.rtt() : 0s);
  // The others may have as long a queue, unless the last of them to tell had a shorter one.
  if (!suppliers_.first_in_line)
    terms.guess = std::min({wait, feeds_.last_wait(&feed).value_or(wait), kLongestGuess});
  terms.since = promised ? flight.acknowledged : now - kReportLife;
  terms.but = &feed;
  const Feeds::Choice other = feeds_.choose(terms);
  if (other.feed == nullptr) return false;
  const Duration gain = promised ? other.cost + least_gain(moves_, flight.began - started_)
                                 : std::min(other.cost, kLeastGain);
  // The choice would otherwise fall on this one again, and the request be sent at every turn.
  const Duration worse = std::max<Duration>(other.feed->disfavour() - feed.disfavour(), 0s);
  if (source.usable && other.cost + std::max(gain, worse) >= staying) return false;

  if (promised) {
    moves_ += source.neighbour || !other.feed->source->neighbour ? 1 : 0;
    feed.rested = now + source.path.margin();  // Or it might be chosen again.
  }
  if (flight.promise_broken()) source.note_wait(now - flight.began, now);
  sole_.reset();
  withdraw(index, now);
  return true;
}

void Download::withdraw(size_t index, Instant now) {
  Flight& flight = flights_[index];
  const Feed& feed = feeds_[flight.feed];
  const Source& source = *feed.source;
  const wire::Channel& channel = source.channel;
  // One that was never acknowledged may be lost, and not worth the next request's token. But a
  // relay may only be late to read, and what it then finds is a debt at all relays.
  const bool seems_lost =
      (source.neighbour || source.doubted) && (source.path.misses() > 1 || unanswered());
  const bool may_stand =
      (!seems_lost || source.is_busy(now)) && channel.outbox->takes_request_at() == kLongAgo;
  // An offerer has one taker at a time, and is told when that has the block.
  if (flight.waits() && !channel.to_client && (flight.acknowledged != kNever || may_stand))
    feed.send({hash_, flight.token});
  flight.datagrams = flight.train.received;  // The rest is not lost.
  end_flight(index, now);
}

// Replies from far and near may meet in the line's queue, though their requests were spaced.
bool Download::would_collide(const Source& source, uint32_t bytes, Instant now) const {
  const Line& link = *source.link;
  std::vector replies{std::pair(now + source.path.rtt(), bytes)};
  for (const Flight& flight : flights_) {
    const Instant comes = flight.sent + feeds_[flight.feed].source->path.rtt();
    if (comes > now || !flight.waits())
      replies.emplace_back(std::max(comes, now), flight.bytes_due);
  }
  std::ranges::sort(replies);
  const Duration queue = std::max(kLinesQueue, 2 * link.time_for(bytes));
  Instant free_at = now;
  return std::ranges::any_of(replies, [&](const auto& reply) {
    free_at = std::max(free_at, reply.first) + link.time_for(reply.second);
    return free_at > reply.first + queue;
  });
}

bool Download::has_room(const Feed& feed, uint32_t bytes, Instant now) const {
  const Source& source = *feed.source;
  const Line& link = *source.link;
  const Duration rtt = link.in_bulk() ? source.path.best_rtt() : source.present_rtt();
  if (!link.has_room(bytes, rtt, source.expected_wait(now))) return false;
  if (link.in_flight() == 0 || suppliers_.first_in_line) return true;
  if (urgent_ && feeds_.a_neighbour_holds() && would_collide(source, bytes, now)) return false;
  return source.neighbour || !has_had_its_share(feed, bytes, now);
}

// When everyone wants the block, more in flight only lengthens the relays' queues, and commits
// bytes to a relay before its load is known. But a node with no choice needs more of that port than
// the others, and they leave it only for a queue that they can see.
bool Download::has_had_its_share(const Feed& relay, uint32_t bytes, Instant now) const {
  const Source& source = *relay.source;
  const uint32_t in_flight = source.link->in_flight() + bytes;
  // Each node keeps as much standing, so that all have the same rate whatever their lines and
  // distances. Otherwise the slowest lines would be left with the most, and the ports idle.
  if (const Duration queue = feeds_.queue_at(relay, now);
      in_backlog() && queue > kAtOnce && feeds_.has_other_than(relay)) {
    const Duration rtt = source.link->in_bulk() ? source.path.best_rtt() : source.present_rtt();
    return in_flight > kMostQueuedRequests * wire::kMaxRequestBytes * (queue + rtt) / queue;
  }
  const std::optional<Duration> wait = feeds_.last_wait();
  if (wait && (*wait <= kShortQueue || !feeds_.has_other_than(relay))) return false;
  const auto requests = static_cast<uint32_t>(1 + source.path.rtt() / kDistancePerRequest);
  return in_flight >
         (wait ? std::min(requests, kMostQueuedRequests) : requests) * wire::kMaxRequestBytes;
}

void Download::send(Flight& flight, Instant now) {
  Feed& feed = feeds_[flight.feed];
  Source& source = *feed.source;
  const Duration rtt = source.path.rtt();
  const Duration own_queue = source.time_for(source.bytes_due - flight.bytes_due);
  const Duration timeout =
      std::max(rtt + own_queue, source.link->drain_time(rtt)) + source.path.margin();
  flight.retry.on_asked(now);
  flight.sent = now;
  flight.answered = false;
  flight.deadline = flight.retry.due(
      timeout, loses_by_chance(source, now) ? timeout : std::max(timeout, kRetryLimit));
  if (flight.retry.times() > 1 && source.holds_back(now) &&
      now < flight.began + wire::kRequestLife / 2)
    return;

  const wire::Request request{
      .block = hash_,
      .token = flight.token,
      .part = flight.part,
      .lost =
          static_cast<uint8_t>((flight.lost * UINT8_MAX + flight.datagrams - 1) / flight.datagrams),
      .patience_ms = UINT16_MAX,
      .ranges = {flight.ranges.begin(), flight.ranges.end()}};
  // Every supplier drops the second of two copies.
  const uint32_t counter = source.channel.counter;
  std::optional<wire::Request> spare = spare_for(flight, request, now);
  const bool is_spared = spare && spare->part == request.part;
  for (int copies = goes_twice(flight, is_spared) ? 2 : 1; copies > 0; --copies) {
    source.channel.counter = counter;
    source.channel.to_client ? source.channel.send(wire::UploadRequest{request, bytes_received_})
                             : feed.send(request);
  }
  ++counters_.requests;
  if (!spare || source.channel.outbox->takes_request_at() > now) return;
  repair_asked_ |= !is_spared;
  Feed* to = &feed;
  // A copy at another neighbour also covers one that is only heard, or is a rogue.
  if (is_spared && source.neighbour && !met_a_liar() && !feeds_.is_proven(feed)) {
    const Feeds::Choice other = feeds_.choose(
        {.now = now, .progress = last_progress_, .but = &feed, .neighbours_only = true});
    if (other.feed != nullptr && !other.feed->source->by_stream() &&
        other.feed->source->path.rtt() < timeout + rtt)
      to = other.feed;
  }
  spare->token = feeds_.next_token(*to);
  to->send(*spare);
}

void Download::start_flight(Feed& feed, uint32_t bytes, Instant now) {
  if (failed_checks_ > 0 && sole_ != feed.id) {
    withdraw_if(
        [&](const Flight& each) {
          return each.part != wire::Part::body ||
                 (each.waits() && (segments_in(each) & suspect_) != 0);
        },
        now);
    sole_ = feed.id;
    assembly_.reserve(suspect_, feed.id + 1);
    unasked();
  }
  if (feed.state == Feed::State::lied) feed.state = Feed::State::holds;
  Flight& flight =
      flights_.emplace_back(Flight{.feed = feed.id,
                                   .token = feeds_.next_token(feed),
                                   .part = unasked_part_,
                                   .ranges = unasked_.take_front(bytes, wire::Request::kMaxRanges),
                                   .archive = feed.archive,
                                   .began = now});
  flight.datagrams = count_datagrams(flight.ranges);
  for (const Range& range : flight.ranges) flight.bytes += range.size();
  flight.bytes_due = flight.bytes;
  ++feed.source->requests;
  feed.source->bytes_due += flight.bytes;
  flight.train = feed.source->link->on_request(flight.bytes, now);
  flight.lost = std::min(std::exchange(feed.lost, 0), flight.datagrams);
  send(flight, now);
}

const RangeSet& Download::unasked() {
  const auto find = [&](wire::Part part) {
    unasked_part_ = part;
    unasked_ = assembly_.missing(part);
    for (const Flight& flight : flights_) {
      if (flight.part != part) continue;
      for (const Range& range : flight.ranges) unasked_.remove(range);
    }
  };
  if (std::exchange(unasked_as_of_, assembly_.revision()) != assembly_.revision() ||
      unasked_part_ != assembly_.wanted())
    find(assembly_.wanted());
  if (unasked_.empty() && asks_ahead()) find(wire::Part::body);
  return unasked_;
}

Instant Download::request_more(Instant now, FullLinks& full) {
  // It is not known what such a push brings, or what the link carries until it has.
  const auto blocks = [&](const Flight& flight) {
    return flight.pushed() &&
           (flight.ranges.empty() || feeds_[flight.feed].source->link->measured_rate() == 0);
  };
  if (std::ranges::any_of(flights_, blocks)) return kNever;
  while (!unasked().empty()) {
    const auto asked = std::ranges::count(flights_, false, &Flight::pushed);
    const bool untried = !answered_ && !suppliers_.first_in_line;
    if (unanswered() && asked > 0 && !suppliers_.stranded) return kNever;
    // When one relay has a queue, another may have as long a one, or few clients near it. Each
    // receiver guesses differently, so some go and see, and an even herd does not move at once.
    const Duration wait = suppliers_.first_in_line ? 0s : feeds_.last_wait().value_or(0s);
    Feeds::Terms terms{
        now,  last_progress_, futile_requests_, now - kReportLife, std::min(wait, kLongestGuess),
        true, in_backlog(),   nullptr,          unasked_.bytes()};
    Feeds::Choice best = feeds_.choose(terms);
    // Rather than wait a round trip for a far relay, the line is filled from neighbours.
    if (const Feed* relay = best.feed;
        urgent_ && asked > 1 && relay != nullptr && !suppliers_.first_in_line &&
        !relay->source->neighbour && relay->source->path.rtt() > kFarRelay &&
        (untried || has_had_its_share(*relay, relay->source->link->request_bytes(), now))) {
      terms.neighbours_only = true;
      if (const Feeds::Choice other = feeds_.choose(terms);
          other.feed != nullptr && !other.feed->source->seems_cut())
        best = other;
    }
    const auto bound = std::ranges::find_if(feeds_, [&](const Feed& each) {
      return each.source->usable && (failed_checks_ > 0 ? sole_ == each.id : each.lost > 0);
    });
    Feed* const feed = bound != feeds_.end() ? &*bound : best.feed;
    if (feed == nullptr) return best.next_ready;
    const Source& source = *feed->source;
    Line& link = *source.link;
    // Those who bring pages count as one, or a rogue among them would slow the next block.
    link.turn_to(source.neighbour && is_page(info_.header) ? nullptr : &source, now);
    // A neighbour that has claimed a new tip has as good as answered. So has a very far relay.
    // Otherwise one that gets nothing, as one of a false description does, leaves link and budget
    // to others.
    const bool found = urgent_ && suppliers_.stranded && !contradicted_ && feeds_.is_proven(*feed);
    const bool sure = urgent_ && !in_doubt() &&
                      (source.neighbour ? link.measured_rate() > 0 : source.path.is_very_far());
    if (!found && (unanswered() ? asked > 0 : untried && asked > 1 && !sure)) return kNever;
    // A backlog's window is small, and one lying or dead source would fill it.
    const bool barren = link.in_bulk() && source.backoff.failing && !source.delivers(now);
    if (barren && asked > 0) return kNever;
    const bool silent = !source.delivers(now) && !source.is_busy(now) && !link.is_lossy();
    if (!urgent_ && source.requests >= kMostAtOnce && (silent || (source.neighbour && asked == 0)))
      return kNever;

    uint32_t bytes = source.is_narrow() ? link.request_bytes(source.rate()) : link.request_bytes();
    if (feed != best.feed && !sole_) bytes = std::min(bytes, feed->lost * wire::kPieceBytes);
    // The reply to the second of two requests soon shows the loss of the first.
    if (untried && asked < 2) bytes = std::min(bytes, wire::kMaxRequestBytes / 2);
    if (barren || (unanswered() && contradicted_)) bytes = kProbeBytes;
    bytes = std::min(bytes, unasked_.bytes());

    const bool behind = std::ranges::count(full, &link) > 0;
    const bool fits = has_room(*feed, bytes, now);
    // More would stand in a neighbour's queue, or overflow an uplink that is thinner than it
    // thinks. And what stands in a stream cannot be withdrawn.
    const bool sated =
        source.time_for(source.bytes_due) >
        (source.by_stream() ? 2 * source.path.rtt() + kStreamsQueue : source.path.timeout());
    // Older blocks' requests may stand for seconds, so a new tip always has one.
    if (behind || ((!fits || sated) && (!urgent_ || asked > 0))) {
      if (!fits && !behind && !unanswered()) full.push_back(&link);
      if (flights_.empty()) excuse(now);
      return kNever;
    }
    Instant ready = std::max(link.ready_at(), source.channel.outbox->takes_request_at());
    // An offerer that has just refused one block would refuse the others too.
    if (source.channel.to_client && asked == 0 && !source.delivers(now) &&
        source.sent_data < source.reported) {
      if (source.requests > 0) return kNever;
      ready = std::max(ready, source.reported + std::min(source.wait / 3, kReportLife));
    }
    if (ready > now) return ready;
    start_flight(*feed, bytes, now);
    if (barren) expect_at_most(flights_.back(), 0);
  }
  return kNever;
}

}  // namespace tessera::transfer
