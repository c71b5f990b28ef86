// What becomes of a download's requests: data, word of a queue, a refusal, or nothing.
#include "transfer/coding/packer.h"
#include "transfer/fetch/download.h"

namespace tessera::transfer {

using wire::Part;

// The slowest link spaces datagrams 40 ms apart. Separate pushes share a token, but not a train.
constexpr Duration kLongestTrainGap = 100ms;

constexpr Duration kMostLeeway = 400ms;
// The end of a neighbour's reply costs little to ask for again, so it is not waited for.
constexpr uint32_t kCheapBytes = 4 * wire::kPieceBytes;
constexpr Duration kShortMargin = 25ms;

bool Download::nearly_done(const Flight& flight) const {
  return feeds_[flight.feed].source->neighbour && flight.train.received > 0 &&
         flight.bytes_due <= kCheapBytes;
}

// In a herd, when one neighbour is late, so probably are the others. To ask elsewhere for what is
// only late would add to the load that made it so.
void Download::note_lateness(const Source& source, Duration late) {
  if (source.neighbour && in_herd()) leeway_ = std::clamp(3 * late, leeway_, kMostLeeway);
}

// How long after its source starts to send a reply may take to begin arriving.
static Duration allowance(const Source& source) {
  return source.link->drain_time(source.path.rtt()) + source.path.margin();
}

void Download::expect_at_most(Flight& flight, uint32_t bytes) {
  if (flight.bytes_due <= bytes) return;
  const uint32_t settled = std::exchange(flight.bytes_due, bytes) - bytes;
  feeds_[flight.feed].bytes_due -= settled;
  feeds_[flight.feed].source->link->on_settled(settled);
}

void Download::take_chunks(Feed& feed, Part part, Reader chunks, Instant arrived) {
  if (feed.lied || (careful_ && sole_feed_ != index_of(feed))) return;
  const bool repair =
      part == Part::body_repair || part == Part::sketch_repair || part == Part::recipe_repair;
  PartialPart* partial = partial_of(part);
  uint32_t fresh = 0;
  uint32_t all = 0;
  for_each_chunk(chunks, [&](uint32_t offset, ByteView bytes) {
    const auto size = static_cast<uint32_t>(bytes.size());
    all += size;
    if (partial == nullptr) return;
    const uint32_t taken =
        repair ? partial->write_repair(offset, bytes) : partial->write(offset, bytes);
    if (taken == 0) return;
    fresh += taken;
    feed.wrote |=
        part == Part::body ? segments_of(info_.body_bytes, {offset, offset + size}) : kAllSegments;
  });
  counters_.data_bytes += all;
  counters_.duplicate_bytes += all - fresh;
  if (fresh == 0) return;
  if (!careful_) feed.doubts = 0;
  // The start of a falsely long body can be had, and must not excuse all that was denied.
  futile_requests_ = contradicted_ ? std::max(futile_requests_, 1U) - 1 : 0;
  bytes_received_ += fresh;
  if (feed.source->neighbour) counters_.neighbour_bytes += fresh;
  last_progress_ = std::max(last_progress_, arrived);
}

void Download::on_first_data(Flight& flight, Duration wait, Instant arrived) {
  Feed& feed = feeds_[flight.feed];
  Source& source = *feed.source;
  note_wait(feed, wait, arrived);
  PathEstimator& path = source.path;
  note_lateness(source, arrived - (flight.deadline - path.margin()));
  const Duration queued = flight.deadline - path.margin() - flight.sent - path.rtt();
  path.on_round_trip(std::max(arrived - flight.sent, path.rtt() / 2), std::max(queued, Duration{}));
  flight.limit = arrived + 3 * (allowance(source) + source.time_for(flight.bytes));
  // A source answers in order, so an earlier request of which nothing has been heard was lost. It
  // gets a moment, in case it was only overtaken.
  const Duration moment = source.path.margin() / 4;
  for (Flight& other : flights_) {
    if (other.feed != flight.feed || other.train.received > 0 || other.pushed) continue;
    if (&other < &flight && !other.acknowledged) {
      other.deadline = std::min(other.deadline, arrived + moment);
      other.overtaken = true;
    } else if (&other > &flight && other.acknowledged) {
      // A later one is in the queue that this has just measured, whatever it was promised.
      other.deadline = std::min(other.deadline, arrived + wait + wait / 4 + allowance(source) +
                                                    source.time_for(feed.bytes_due));
    }
  }
}

bool Download::on_data(const wire::DataHeader& header, Reader chunks, Instant arrived) {
  const auto flight = std::ranges::find(flights_, header.token, &Flight::token);
  if (flight == flights_.end()) {
    Feed* feed = on_late_answer(header.token, arrived);
    if (feed == nullptr) return false;
    measure_late_data(*feed, header, arrived);
    take_chunks(*feed, header.part, chunks, arrived);
    unasked_is_stale_ = true;
    return true;
  }
  Feed& feed = feeds_[flight->feed];
  const Source& source = *feed.source;
  if (flight->train.received == 0 && !flight->pushed) {
    on_first_data(*flight, std::chrono::milliseconds(header.wait_ms), arrived);
  }
  source.link->on_datagram(flight->train, arrived);
  expect_at_most(*flight, header.left * wire::kPieceBytes);
  take_chunks(feed, header.part, chunks, arrived);
  unasked_is_stale_ |= flight->ranges.empty();
  if (header.left == 0) {
    end_flight(static_cast<size_t>(flight - flights_.begin()), arrived);
  } else {
    // A reply too large for the link's queue loses its end, and the link would idle while it waits.
    const uint32_t rest = std::min(header.left * wire::kPieceBytes, source.link->oversize_bytes());
    const Duration margin = nearly_done(*flight) ? kShortMargin : source.path.margin();
    flight->deadline = std::min(
        arrived + source.link->time_for(rest) + source.time_for(rest) + margin, flight->limit);
  }
  return true;
}

bool Download::has_token(const Feed& feed, uint64_t token) {
  return is_push_token(token) ? token == feed.push_token
                              : feed.token != 0 && (token & ~kRequestNumberMask) == feed.token;
}

bool Download::is_neighbours(uint64_t token) const {
  return std::ranges::any_of(
      feeds_, [&](const Feed& feed) { return feed.source->neighbour && has_token(feed, token); });
}

// Returns the feed whose request or push had this token.
Download::Feed* Download::on_late_answer(uint64_t token, Instant arrived) {
  const auto feed =
      std::ranges::find_if(feeds_, [&](const Feed& each) { return has_token(each, token); });
  if (feed == feeds_.end()) return nullptr;
  // A repeated or overtaken datagram says nothing about how long to wait.
  if (token == feed->expired_token) {
    feed->expired_token = 0;
    PathEstimator& path = feed->source->path;
    note_lateness(*feed->source, arrived - feed->expired_due);
    // A host that was late may pass in what arrived long before the flight was ended.
    path.on_answer(path.rtt() + std::max(arrived - feed->expired_due, Duration{}));
  }
  return &*feed;
}

// Replies may be late because the link is far slower than assumed, so a late one measures too.
void Download::measure_late_data(const Feed& feed, const wire::DataHeader& header,
                                 Instant arrived) {
  Link& link = *feed.source->link;
  if (link.measured_rate() > 0) return;
  if (std::exchange(late_token_, header.token) != header.token ||
      arrived > late_train_.last + kLongestTrainGap) {
    late_train_ = {};
  }
  link.on_datagram(late_train_, arrived);
  if (header.left == 0) link.on_train_ended(late_train_, 0, arrived);
}

void Download::note_wait(Feed& feed, Duration wait, Instant arrived) {
  if (!feed.source->neighbour) last_wait_ = wait;
  feed.reported = arrived;
  feed.source->note_wait(wait, arrived);
}

bool Download::on_status(const wire::RequestStatus& status, Instant arrived) {
  const Duration wait = std::chrono::milliseconds(status.wait_ms);
  const bool queued = status.state == Answer::queued;
  const auto flight = std::ranges::find(flights_, status.token, &Flight::token);
  if (flight == flights_.end()) {
    Feed* feed = std::ranges::count(feeds_, status.token, &Feed::expired_token) > 0
                     ? on_late_answer(status.token, arrived)
                     : nullptr;
    if (feed != nullptr && !queued) on_refusal(*feed, status.state, wait, arrived);
    return feed != nullptr;
  }
  Feed& feed = feeds_[flight->feed];
  // A source refuses what it cannot serve in time. A promise far beyond that is a refusal too.
  if (!queued || (wait > 2 * flight->patience && !flight->pushed)) {
    flight->acknowledged = true;
    on_refusal(feed, queued ? Answer::busy : status.state, wait, arrived);
    end_flight(static_cast<size_t>(flight - flights_.begin()), arrived);
  } else if (flight->train.received == 0 && !flight->pushed) {
    flight->acknowledged = true;
    note_wait(feed, wait, arrived);
    const Source& source = *feed.source;
    // No promise counts for more than the patience that the request stated.
    const Instant promised = std::min(arrived + wait + wait / 4,
                                      flight->sent + source.path.rtt() + flight->patience * 9 / 8);
    flight->deadline = promised + allowance(source);
  }
  return true;
}

void Download::on_refusal(Feed& feed, Answer answer, Duration wait, Instant arrived) {
  ++counters_.refusals;
  Source& source = *feed.source;
  if (answer == Answer::busy) {
    note_wait(feed, wait, arrived);
    feed.not_before = arrived + std::clamp<Duration>(source.neighbour ? wait : wait / 3, 10ms, 1s);
    if (!source.neighbour && (yields(arrived) || overdue(arrived))) {
      // The other relays' queues are as long.
      const Duration pause = std::min<Duration>(wait / 3, overdue(arrived) ? 1s : 100ms);
      for (Feed& other : feeds_) {
        if (!other.source->neighbour)
          other.not_before = std::max(other.not_before, arrived + pause);
      }
    }
    // A neighbour could refuse for ever, and call its queue short.
    if (source.neighbour && wait < kShortQueue) source.path.on_delivery(0);
    return;
  }
  if (answer == Answer::absent && !source.neighbour) {
    ++futile_requests_;
    contradicted_ = true;
  }
  if (answer == Answer::uncached && !source.neighbour && (feed.claimed || feed.doubts >= 2)) {
    feed.archive = true;
  } else if (arrived >= feed.not_before) {
    // A relay that has not claimed a new block is probably still validating it.
    feed.archive = false;
    feed.doubts = static_cast<uint8_t>(std::min(feed.doubts + 1, 5));
    feed.not_before = arrived + (20ms * (1 << feed.doubts));
  }
}

void Download::end_flight(size_t index, Instant now) {
  expect_at_most(flights_[index], 0);
  const Flight flight = std::move(flights_[index]);
  flights_.erase(flights_.begin() + static_cast<ptrdiff_t>(index));
  Source& source = *feeds_[flight.feed].source;
  if (source.neighbour) {
    source.link->on_slowed_train(flight.train, flight.datagrams, now);
    if (const double rate = flight.train.rate(); rate > 0) source.path.on_rate(rate);
  } else {
    source.link->on_train_ended(flight.train, flight.datagrams, now);
  }
  if (flight.part == Part::body_repair) return;

  const PartialPart* partial = partial_of(flight.part);
  uint32_t undelivered = 0;
  if (partial != nullptr) {
    for (const Range& range : flight.ranges) {
      partial->missing().for_each_within(range, [&](Range gap) { undelivered += gap.size(); });
    }
  }
  unasked_is_stale_ |= undelivered > 0 || flight.ranges.empty();
  lost_some_ |= undelivered > 0 && (flight.train.received > 0 || !flight.acknowledged);
  if (flight.train.received == 0 || flight.pushed) return;
  source.path.on_delivery(1 - static_cast<double>(undelivered) / flight.bytes);
}

void Download::end_all_flights(Instant now) {
  while (!flights_.empty()) end_flight(flights_.size() - 1, now);
  unasked_is_stale_ = true;
}

void Download::on_timeout(const Flight& flight, Instant now) {
  Feed& feed = feeds_[flight.feed];
  PathEstimator& path = feed.source->path;
  counters_.timeouts += flight.train.received == 0 ? 1 : 0;
  if (flight.overtaken) return;  // The path works, and lost one datagram.
  if (feed.expired_token == 0 || flight.sent > feed.expired_due) {
    feed.expired_token = flight.token;
    feed.expired_due = flight.deadline - path.margin();
  }
  if (flight.train.received > 0) return;
  ++futile_requests_;
  // Or two near sources that bring nothing would take turns, and a far one never be asked.
  if (unanswered()) feed.doubts = static_cast<uint8_t>(std::min(feed.doubts + 1, 5));
  path.on_timeout(flight.sent, now);
  // Its requests are not given longer, since what they ask for could then be asked of no one else.
  feed.not_before = std::max(feed.not_before, now + path.backoff());
}

Instant Download::expiry_of(const Flight& flight) const {
  const bool may_be_late = feeds_[flight.feed].source->neighbour && !flight.overtaken;
  return flight.deadline + (may_be_late && !flight.pushed && !nearly_done(flight) ? leeway_ : 0s);
}

void Download::expire_flights(Instant now) {
  for (size_t i = flights_.size(); i-- > 0;) {
    Flight& flight = flights_[i];
    // It may have been asked for before the link was known to be this slow.
    expect_at_most(flight, feeds_[flight.feed].source->link->oversize_bytes());
    if (now < expiry_of(flight)) continue;
    if (!flight.pushed) on_timeout(flight, now);
    end_flight(i, now);
  }
}

}  // namespace tessera::transfer
