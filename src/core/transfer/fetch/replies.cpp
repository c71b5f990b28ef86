// What becomes of a download's requests: data, word of a queue, a refusal, or nothing.
#include "transfer/coding/packer.h"
#include "transfer/fetch/download.h"
#include "transfer/serve/request_table.h"

namespace tessera::transfer {
namespace {

using wire::Part;

// A request is renewed this often at least, in case its supplier has restarted.
constexpr Duration kLongestPromise = wire::kRequestLife / 2;
// After a short promise it waits no longer than this, since the reply may have been lost.
constexpr Duration kLongestBackoff = 1s;
constexpr Duration kOvertaking = 500ms;
// A busy relay may pause this long between two trains, and a neighbour, which runs beside a node,
// longer. To ask again for what is only late would add to the load that made it so.
constexpr Duration kRelaysPause = 100ms;
constexpr Duration kNeighboursPause = 250ms;
// In a herd a relay's reader may be this far behind. To give a request up meanwhile gains little
// beside the queue, and the relay then sends it twice.
constexpr Duration kLongestLag = 300ms;
// The end of a reply costs little to ask for again, so it is not waited for.
constexpr uint32_t kCheapDatagrams = 4;
constexpr Duration kShortMargin = 25ms;
// New data pays for the requests that a lossy line loses, and for spares.
constexpr uint32_t kBytesPerAnswer = wire::kTrainPieces * wire::kPieceBytes;
// Headway is 27 kbit/s: a ninth of the slowest link, and a fifteenth of the chain's growth.
constexpr uint32_t kStrideDatagrams = 4;
constexpr Duration kLongestStride = 2 * kRetryLimit;

// How long after its source starts to send a reply may take to begin arriving.
Duration allowance(const Source& source) {
  return source.link->drain_time(source.path.rtt()) + source.path.margin();
}

// At a relay better requests may pass, which lengthens a short wait most.
Duration at_worst(const Source& source, Duration wait) {
  const bool relay = !source.neighbour && !source.channel.to_client;
  return wait + std::max(wait / 4, relay ? std::min(wait, kOvertaking) : 0s);
}

Duration pause_of(const Source& source) {
  if (source.neighbour) return kNeighboursPause;
  return source.path.margin() + (source.wait > kAtOnce ? kRelaysPause : 0ms);
}

// What a dead or lying source leaves out says nothing of the link.
void note_loss(const Source& source, uint32_t bytes, Instant now) {
  if (source.delivers(now)) source.link->on_loss(bytes);
}

}  // namespace

void Download::expect_at_most(Flight& flight, uint32_t bytes) {
  if (flight.bytes_due <= bytes) return;
  const uint32_t settled = std::exchange(flight.bytes_due, bytes) - bytes;
  feeds_[flight.feed].bytes_due -= settled;
  feeds_[flight.feed].source->link->on_settled(settled);
}

void Download::take_chunks(Feed& feed, Part part, Reader chunks, Instant arrived) {
  Source& source = *feed.source;
  const Segments barred = (feed.lied ? kAllSegments : suspect_) & ~feed.bound;
  uint32_t fresh = 0;
  uint32_t all = 0;
  for_each_chunk(chunks, [&](uint32_t offset, ByteView bytes) {
    const auto size = static_cast<uint32_t>(bytes.size());
    all += size;
    if (barred != 0) {
      const bool within = part == Part::body && uint64_t{offset} + size <= info_.body_bytes;
      if (!within || (segments_of(info_.body_bytes, {offset, offset + size}) & barred) != 0) return;
    }
    fresh += assembly_.write(id_of(feed), source.neighbour, part, offset, bytes);
  });
  source.ignored = 0;
  counters_.data_bytes += all;
  counters_.duplicate_bytes += all - fresh;
  if (fresh == 0) return;
  answered_ = true;
  // The start of a falsely long body can be had, and must not excuse all that was denied.
  futile_requests_ = contradicted_ ? futile_requests_ / 2 : 0;
  counters_.answers += (bytes_received_ % kBytesPerAnswer + fresh) / kBytesPerAnswer;
  bytes_received_ += fresh;
  if (source.neighbour) counters_.neighbour_bytes += fresh;
  last_progress_ = std::max(last_progress_, arrived);
  if (fresh > wire::kPieceBytes / 2) note_headway(arrived);
}

void Download::note_headway(Instant arrived) {
  if (arrived > stride_began_ + kLongestStride)
    std::tie(stride_began_, stride_datagrams_) = std::pair(arrived, 0);
  if (++stride_datagrams_ >= kStrideDatagrams) last_headway_ = arrived;
}

// The first word since it was sent. That of a repeat may be for the first try, so it times nothing.
void Download::on_answer(Flight& flight, Duration wait, Instant arrived) {
  Source& source = *feeds_[flight.feed].source;
  source.note_wait(wait, arrived);
  if (std::exchange(flight.answered, true)) return;
  ++counters_.answers;
  answered_ = true;
  PathEstimator& path = source.path;
  // Data behind a queue comes first only if its acknowledgement was lost.
  if (flight.retry.times() > 1 || (flight.acknowledged == kNever && wait > kAtOnce))
    return path.on_heard();
  const Duration queued = flight.deadline - path.margin() - flight.sent - path.rtt();
  path.on_round_trip(std::max(arrived - flight.sent, path.rtt() / 2), std::max(queued, Duration{}));
}

void Download::on_first_data(Flight& flight, Duration wait, Instant arrived) {
  on_answer(flight, wait, arrived);
  Feed& feed = feeds_[flight.feed];
  const Source& source = *feed.source;
  if (flight.part == Part::body) feed.holds |= flight.segments;
  flight.limit =
      arrived + 3 * (allowance(source) + source.time_for(flight.bytes)) + pause_of(source);
  // A source answers in order, so an earlier request of which nothing has been heard was lost. It
  // gets a moment, in case it was only overtaken. A later one is in the queue that this has just
  // measured, whatever it was promised.
  for (Flight& other : flights_) {
    if (other.feed != flight.feed || other.pushed || other.train.received > 0) continue;
    if (!other.answered && other.sent < flight.began) {
      other.deadline = std::min(other.deadline, arrived + source.path.margin() / 4);
    } else if (other.answered && &other > &flight && !is_held(other)) {
      other.deadline = std::min(other.deadline, arrived + wait + wait / 4 + allowance(source));
    }
  }
}

bool Download::on_data(const wire::DataHeader& header, Reader chunks, Instant arrived) {
  const auto flight = std::ranges::find(flights_, header.token, &Flight::token);
  if (flight == flights_.end()) {
    const auto feed = std::ranges::find_if(
        feeds_, [&](const Feed& each) { return each.has_token(header.token); });
    if (feed == feeds_.end()) return false;
    feed->source->link->on_late_datagram(header, arrived);
    if (feed->source->neighbour) feed->source->path.on_heard();
    take_chunks(*feed, header.part, chunks, arrived);
    unasked_as_of_.reset();
    return true;
  }
  Feed& feed = feeds_[flight->feed];
  const Source& source = *feed.source;
  if (flight->train.received == 0 && !flight->pushed)
    on_first_data(*flight, header.wait_ms * 1ms, arrived);
  const bool placed = !flight->pushed && header.left < flight->datagrams;
  source.link->on_datagram(
      flight->train, arrived,
      placed ? std::optional(flight->datagrams - 1 - header.left) : std::nullopt);
  if (flight->ranges.empty()) {
    flight->datagrams = std::max(flight->datagrams, flight->train.received + header.left);
    unasked_as_of_.reset();
  }
  expect_at_most(*flight, header.left * wire::kPieceBytes);
  take_chunks(feed, header.part, chunks, arrived);
  if (header.left == 0) {
    end_flight(static_cast<size_t>(flight - flights_.begin()), arrived);
    return true;
  }
  // A reply too large for the link's queue loses its end, and the link would idle while it waits.
  const uint32_t rest = std::min(header.left * wire::kPieceBytes, source.link->oversize_bytes());
  const Duration margin = header.left > kCheapDatagrams ? pause_of(source)
                          : source.neighbour            ? kShortMargin
                                                        : source.path.margin();
  flight->deadline = std::min(
      arrived + source.link->time_for(rest) + source.time_for(rest) + margin, flight->limit);
  return true;
}

void Download::on_promise(Flight& flight, Duration wait, Instant arrived) {
  flight.acknowledged = arrived;
  feeds_[flight.feed].source->ignored = 0;
  on_answer(flight, wait, arrived);
  flight.promised = arrived + wait;
  const Source& source = *feeds_[flight.feed].source;
  // A hold and a queue are acknowledged alike, and a short reply can be lost whole.
  const bool held = is_held(flight) && flight.datagrams > kCheapDatagrams;
  const Duration least = held ? hold_time() : at_worst(source, wait);
  const Instant due = flight.retry.due(least, std::clamp(least, kLongestBackoff, kLongestPromise)) +
                      (arrived - flight.sent);
  flight.deadline = std::min(due + allowance(source), flight.limit);
  excused_until_ = std::max(excused_until_, flight.deadline);
  // A neighbour that holds a request may never get the bytes.
  if (!contradicted_ && !is_held(flight)) futile_requests_ = 0;
}

bool Download::on_status(const wire::RequestStatus& status, Instant arrived) {
  const auto flight = std::ranges::find(flights_, status.token, &Flight::token);
  if (flight == flights_.end()) {
    // An owner that was left for its silence was only late.
    for (const Feed& feed : feeds_) {
      if (feed.source->neighbour && feed.has_token(status.token)) feed.source->path.on_heard();
    }
  }
  if (flight == flights_.end() || flight->pushed) return false;
  const Duration wait = status.wait_ms * 1ms;
  if (status.state != Answer::queued) {
    on_refusal(*flight, status.state, wait, arrived);
    end_flight(static_cast<size_t>(flight - flights_.begin()), arrived);
  } else if (flight->train.received == 0) {
    on_promise(*flight, wait, arrived);
  }
  return true;
}

void Download::on_refusal(const Flight& flight, Answer answer, Duration wait, Instant arrived) {
  ++counters_.refusals;
  Feed& feed = feeds_[flight.feed];
  Source& source = *feed.source;
  source.path.on_heard();
  leave(flight, flight.of_owner ? 1 : 0);
  if (answer == Answer::busy) {
    source.note_wait(wait, arrived);
    feed.not_before = arrived + std::clamp<Duration>(wait / 3, 10ms, 1s);
    // It could refuse for ever, and call its queue short.
    if (!source.channel.to_client) source.path.on_delivery(0);
    return;
  }
  counters_.answers += flight.answered ? 0 : 1;
  source.link->on_denied(flight.bytes);
  // A neighbour cannot tell bytes past a block's end from those that it lacks.
  const bool denied =
      source.neighbour ? feed.claimed && !flight.of_owner : answer == Answer::absent;
  futile_requests_ += denied ? 1 : 0;
  contradicted_ |= denied && !source.neighbour;
  if (answer == Answer::uncached && !source.neighbour && (feed.claimed || feed.doubts >= 2)) {
    feed.archive = true;
  } else if (arrived >= feed.not_before) {
    // A relay that has not claimed a new block is probably still validating it.
    feed.archive = false;
    feed.doubt();
    feed.not_before = arrived + (20ms * (1 << feed.doubts));
  }
}

Download::Rest Download::undelivered(const Flight& flight) const {
  Rest rest;
  for (const Range& range : flight.ranges) {
    assembly_.missing(flight.part).for_each_within(range, [&](Range gap) {
      rest.bytes += gap.size();
      rest.segments |= segments_of(info_.body_bytes, gap);
    });
  }
  return rest;
}

// Its segments are free for another supplier. A neighbour's failure is remembered across blocks.
void Download::leave(const Flight& flight, uint8_t strikes) {
  Feed& feed = feeds_[flight.feed];
  feed.bound &= ~flight.segments;
  if (!flight.of_owner) return feed.source->strike(strikes);
  const Segments stripe = feed.source->stripe;
  feed.bound &= ~stripe;
  if (stripe == 0 || std::exchange(feed.failed, stripe) != 0) return;
  failures_[stripe_index(stripe)] += strikes;
  feed.source->strike(strikes);
}

void Download::end_flight(size_t index, Instant now) {
  expect_at_most(flights_[index], 0);
  const Flight flight = std::move(flights_[index]);
  flights_.erase(flights_.begin() + static_cast<ptrdiff_t>(index));
  const auto [lacking, gaps] = undelivered(flight);
  if (lacking > 0 || flight.ranges.empty()) unasked_as_of_.reset();
  lost_some_ |= flight.train.received < flight.datagrams;
  if (flight.train.received == 0) return;

  Feed& feed = feeds_[flight.feed];
  Source& source = *feed.source;
  Link& link = *source.link;
  // A queue at the supplier makes its own port the likelier place of a loss.
  const uint32_t expected = source.wait > kAtOnce ? flight.train.received : flight.datagrams;
  if (source.neighbour) {
    link.on_slowed_train(flight.train, expected, now);
    if (const double rate = flight.train.rate(); rate > 0) source.path.on_rate(rate);
  } else {
    link.on_train_ended(flight.train, expected, now);
  }
  if (flight.datagrams * wire::kPieceBytes <= link.oversize_bytes() || source.wait > kAtOnce)
    feed.lost += flight.datagrams - std::min(flight.train.received, flight.datagrams);
  if (flight.pushed) return;
  if (flight.train.received < expected) note_loss(source, lacking, now);
  source.path.on_delivery(1 - static_cast<double>(lacking) / flight.bytes);
  if (flight.datagrams == count_datagrams(flight.ranges))
    source.note_reply(flight.bytes, lacking, now);
  if (lacking <= flight.bytes / 2) {
    if (suspect_ == 0) feed.doubts = 0;
    source.delivered = now;
    source.strikes /= 2;
    if (lacking > 0 && flight.part == Part::body) feed.bound |= gaps;
    feed.owes_sketch = lacking > 0 && flight.part == Part::sketch;
  } else if (flight.datagrams > kCheapDatagrams) {
    feed.doubt();
    leave(flight, Source::kStrikesOfAFailure);
  }
  // The last repeat crossed the reply, and would be served again.
  if (flight.retry.times() > 1 && flight.train.first < flight.sent + source.path.rtt() / 2)
    source.channel.send(wire::Request{hash_, flight.token});
}

void Download::withdraw(size_t index, Instant now) {
  Flight& flight = flights_[index];
  Feed& feed = feeds_[flight.feed];
  wire::Channel& channel = feed.source->channel;
  // An offerer has one taker at a time, and is told when that has the block.
  const bool stands = !flight.pushed && flight.train.received == 0 && !channel.to_client;
  // One that was never acknowledged is probably lost, and not worth the next request's token.
  const bool may_stand = feed.source->path.misses() <= 1 && !unanswered() &&
                         channel.outbox->takes_request_at() == kLongAgo;
  if (stands && (flight.acknowledged != kNever || may_stand)) {
    channel.send(wire::Request{hash_, flight.token},
                 feed.archive ? wire::Type::archive_request : wire::Type::request);
  }
  flight.datagrams = flight.train.received;  // The rest is not lost.
  end_flight(index, now);
}

void Download::on_deadline(size_t index, Instant now) {
  Flight& flight = flights_[index];
  if (flight.pushed || flight.train.received > 0) return end_flight(index, now);
  Feed& feed = feeds_[flight.feed];
  // A source answers in order, so its reply cannot come while an earlier one does.
  for (const Flight& other : flights_) {
    if (other.feed != flight.feed || other.train.received == 0 || other.began > flight.began)
      continue;
    if (const Instant later = std::min(other.deadline, flight.limit); later > now) {
      flight.deadline = later;
      return;
    }
  }
  PathEstimator& path = feed.source->path;
  Instant ready = feed.source->channel.outbox->takes_request_at();
  if (!flight.answered && path.misses() == 0 && !feed.source->neighbour &&
      !suppliers_.first_in_line) {
    const Duration lag = std::min(last_wait().value_or(0s), kLongestLag);
    if (lag > kAtOnce) ready = std::max(ready, flight.sent + path.timeout() + lag);
  }
  if (ready > now) {
    flight.deadline = ready;
    return;
  }
  ++counters_.timeouts;
  if (!flight.answered) note_loss(*feed.source, flight.bytes, now);
  lost_some_ = true;
  flight.overdue |= flight.answered && is_held(flight);
  if (flight.overdue) expect_at_most(flight, 0);
  // Otherwise the path works, and has lost one datagram.
  if (!flight.answered &&
      (flight.retry.times() > 1 || feed.source->reported < flight.sent + path.rtt() / 2)) {
    ++futile_requests_;
    ++feed.source->ignored;
    feed.source->ignored_at = now;
    // Or two near sources that bring nothing would take turns, and a far one never be asked.
    if (unanswered()) feed.doubt();
    path.on_timeout(flight.sent, now);
  }
  if (flight.answered && !flight.of_owner && !is_held(flight)) feed.source->strike(1);
  const bool owner_failed = now >= flight.limit || (!flight.answered && flight.retry.times() > 1);
  if (flight.of_owner ? owner_failed : !flight.answered && should_move(flight, now)) {
    leave(flight, Source::kStrikesOfAFailure);
    return withdraw(index, now);
  }
  // An offerer takes a token that it has seen for a replay. Of a silent source one thing is asked.
  if (feed.source->channel.to_client ||
      (unanswered() && !striped_ && flight.acknowledged == kNever && flights_.size() > 1)) {
    feed.not_before = now + path.backoff();
    return end_flight(index, now);
  }
  send(flight, now);
}

void Download::review_flights(Instant now) {
  for (size_t i = flights_.size(); i-- > 0;) {
    Flight& flight = flights_[i];
    // It may have been asked for before the link was known to be this slow.
    expect_at_most(flight, feeds_[flight.feed].source->link->oversize_bytes());
    const bool waits = !flight.pushed && flight.train.received == 0;
    const bool due = now >= flight.deadline;
    // Such as a sketch, once a recipe has come.
    const bool needless =
        (due || flight.part != assembly_.wanted()) && undelivered(flight).bytes == 0;
    if (waits && needless) {
      withdraw(i, now);
    } else if (due) {
      on_deadline(i, now);
    } else if (waits && flight.answered &&
               (flight.of_owner ? has_quicker_owner(flight, now) : should_move(flight, now))) {
      leave(flight, 0);
      ++moves_;
      Feed& feed = feeds_[flight.feed];
      if (flight.of_owner) ++failures_[stripe_index(feed.source->stripe)];
      feed.not_before = now + feed.source->path.margin();  // Or it might be chosen again.
      if (flight.promise_broken()) {
        feed.doubt();
        feed.source->note_wait(now - flight.began, now);
      }
      withdraw(i, now);
    }
  }
}

}  // namespace tessera::transfer
