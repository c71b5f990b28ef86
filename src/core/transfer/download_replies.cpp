// What becomes of a download's requests: data, word of a queue, a refusal, or nothing.
#include "transfer/download.h"
#include "transfer/packer.h"

namespace tessera::transfer {

using wire::Part;

// One stall at a source can raise the link's slack to 0.8 s. Its rest must still leave time to ask
// again within a relay's deadline of 2 s, or a node's of 5 s.
constexpr Duration kLongestEagerRest = 200ms;
constexpr Duration kLongestRest = 2s;
// Even a whole block has crossed a sound mesh by then. A relay that still lacks it may do so for
// long, and several such would keep a farther one that has it from ever being asked.
constexpr Duration kLongestSpread = 500ms;
// The slowest link spaces datagrams 40 ms apart. Separate pushes share a token, but not a train.
constexpr Duration kLongestTrainGap = 100ms;

static Instant deadline_for(const Source& source, Instant served) {
  return served + source.link->drain_time(source.rtt) + source.link->slack();
}

void Download::take_chunks(Feed& feed, Part part, Reader chunks, Instant arrived) {
  if (feed.dropped || (careful_ && sole_feed_ != &feed - feeds_.data())) return;
  const bool for_sketch = part == Part::sketch || part == Part::sketch_repair;
  const bool repair = part == Part::body_repair || part == Part::sketch_repair;
  PartialPart* partial = !for_sketch ? &body_ : sketch_ ? &*sketch_ : nullptr;
  uint32_t fresh = 0;
  uint32_t all = 0;
  for_each_chunk(chunks, [&](uint32_t offset, ByteView bytes) {
    all += static_cast<uint32_t>(bytes.size());
    if (partial == nullptr) return;
    fresh += repair ? partial->write_repair(offset, bytes) : partial->write(offset, bytes);
  });
  counters_.data_bytes += all;
  counters_.duplicate_bytes += all - fresh;
  if (fresh == 0) return;
  feed.contributed = true;
  futile_requests_ = 0;
  feed.silences = feed.denials = 0;
  bytes_received_ += fresh;
  last_progress_ = std::max(last_progress_, arrived);
}

void Download::on_first_data(Flight& flight, Duration wait, Instant arrived) {
  Feed& feed = feeds_[flight.feed];
  Source& source = *feed.source;
  note_wait(feed, wait, arrived);
  source.rtt = std::clamp<Duration>(arrived - flight.sent, source.rtt / 2, source.rtt);
  flight.limit = arrived + 3 * (source.link->drain_time(source.rtt) + source.link->slack());
  // A source answers in order, so an earlier request of which nothing has been heard was lost. It
  // gets a moment, in case it was only overtaken.
  const Duration moment = source.link->slack() / 4;
  for (Flight& other : flights_) {
    if (other.feed != flight.feed || other.train.received > 0 || other.pushed) continue;
    if (&other < &flight && !other.acknowledged) {
      other.deadline = std::min(other.deadline, arrived + moment);
      other.overtaken = true;
    } else if (&other > &flight && other.acknowledged) {
      // A later one is in the queue that this has just measured, whatever it was promised.
      other.deadline = std::min(other.deadline, deadline_for(source, arrived + wait + wait / 4));
    }
  }
}

bool Download::on_data(const wire::DataHeader& header, Reader chunks, Instant arrived) {
  const auto flight = std::ranges::find(flights_, header.token, &Flight::token);
  if (flight == flights_.end()) return on_late_data(header, chunks, arrived);
  Feed& feed = feeds_[flight->feed];
  Link& link = *feed.source->link;
  if (flight->train.received == 0 && !flight->pushed) {
    on_first_data(*flight, std::chrono::milliseconds(header.wait_ms), arrived);
  }
  link.on_datagram(flight->train, arrived);
  flight->expect_at_most(header.left * wire::kPieceBytes, link);
  take_chunks(feed, header.part, chunks, arrived);
  unasked_is_stale_ |= flight->ranges.empty();
  if (header.left == 0) {
    end_flight(static_cast<size_t>(flight - flights_.begin()), arrived);
  } else {
    // A reply too large for the link's queue loses its end, and the link would idle while it waits.
    const Duration rest =
        link.time_for(std::min(header.left * wire::kPieceBytes, link.oversize_bytes()));
    flight->deadline = std::min(arrived + rest + link.slack(), flight->limit);
  }
  return true;
}

bool Download::on_late_data(const wire::DataHeader& header, Reader chunks, Instant arrived) {
  for (Feed& feed : feeds_) {
    const bool pushed = feed.push_token != 0 && header.token == feed.push_token;
    if (!pushed && (feed.token == 0 || (header.token & ~kRequestNumberMask) != feed.token))
      continue;
    // A repeated or overtaken datagram says nothing about how long to wait.
    if (header.token == feed.expired_token) feed.on_late_answer();
    // Replies may be late because the link is far slower than assumed, so a late one measures too.
    if (Link& link = *feed.source->link; link.measured_rate() == 0) {
      if (std::exchange(feed.late_token, header.token) != header.token ||
          arrived > feed.late_train.last + kLongestTrainGap) {
        feed.late_train = {};
      }
      link.on_datagram(feed.late_train, arrived);
      if (header.left == 0) link.on_train_ended(feed.late_train, 0, arrived);
    }
    take_chunks(feed, header.part, chunks, arrived);
    unasked_is_stale_ = true;
    return true;
  }
  return false;
}

void Download::note_wait(Feed& feed, Duration wait, Instant arrived) {
  last_wait_ = wait;
  feed.reported = arrived;
  feed.source->note_wait(wait, arrived);
}

bool Download::on_status(const wire::RequestStatus& status, Instant arrived) {
  const Duration wait = std::chrono::milliseconds(status.wait_ms);
  const auto flight = std::ranges::find(flights_, status.token, &Flight::token);
  if (flight == flights_.end()) {
    const auto feed = std::ranges::find(feeds_, status.token, &Feed::expired_token);
    if (feed == feeds_.end()) return false;
    feed->on_late_answer();
    if (status.state != Answer::queued) on_refusal(*feed, status.state, wait, arrived);
    return true;
  }
  Feed& feed = feeds_[flight->feed];
  const bool queued = status.state == Answer::queued;
  // A relay refuses what it cannot serve in time. A promise far beyond that is a refusal too.
  if (!queued || (wait > 2 * flight->patience && !flight->pushed)) {
    flight->acknowledged = true;
    on_refusal(feed, queued ? Answer::busy : status.state, wait, arrived);
    end_flight(static_cast<size_t>(flight - flights_.begin()), arrived);
  } else if (flight->train.received == 0 && !flight->pushed) {
    flight->acknowledged = true;
    note_wait(feed, wait, arrived);
    const Source& source = *feed.source;
    // No promise counts for more than the patience that the request stated.
    const Instant promised =
        std::min(arrived + wait + wait / 4, flight->sent + source.rtt + flight->patience * 9 / 8);
    flight->deadline = deadline_for(source, promised);
  }
  return true;
}

void Download::on_refusal(Feed& feed, Answer answer, Duration wait, Instant arrived) {
  ++counters_.refusals;
  if (answer == Answer::absent) {
    ++futile_requests_;
    contradicted_ = true;
  }
  if (answer == Answer::busy) {
    note_wait(feed, wait, arrived);
    feed.not_before = arrived + std::clamp<Duration>(wait / 3, 10ms, 1s);
  } else if (answer == Answer::uncached && (feed.claimed || feed.absences >= 2)) {
    feed.archive = true;
  } else if (arrived >= feed.not_before) {
    // A relay that has not claimed a new block is probably still validating it.
    feed.archive = false;
    feed.absences = static_cast<uint8_t>(std::min(feed.absences + 1, 5));
    feed.not_before = arrived + (20ms * (1 << feed.absences));
    if (arrived > started_ + kLongestSpread) ++feed.denials;
  }
}

void Download::end_flight(size_t index, Instant now) {
  const Flight flight = std::move(flights_[index]);
  flights_.erase(flights_.begin() + static_cast<ptrdiff_t>(index));
  Source& source = *feeds_[flight.feed].source;
  source.link->on_settled(flight.bytes_due);
  source.link->on_train_ended(flight.train, flight.datagrams, now);

  if (flight.part == Part::body_repair) return;
  const PartialPart* partial = flight.part == Part::body ? &body_ : sketch_ ? &*sketch_ : nullptr;
  uint32_t undelivered = 0;
  if (partial != nullptr) {
    for (const Range& range : flight.ranges) {
      partial->missing().for_each_within(range, [&](Range gap) { undelivered += gap.size(); });
    }
  }
  unasked_is_stale_ |= undelivered > 0 || flight.ranges.empty();
  lost_some_ |= undelivered > 0 && (flight.train.received > 0 || !flight.acknowledged);
  if (flight.train.received == 0 || flight.pushed) return;
  // Datagrams that bring little of what was asked for are no better than silence.
  source.misses = 4 * undelivered > 3 * flight.bytes ? source.misses + 1 : 0;
}

void Download::end_all_flights(Instant now) {
  while (!flights_.empty()) end_flight(flights_.size() - 1, now);
  unasked_is_stale_ = true;
}

void Download::on_timeout(const Flight& flight, Instant now) {
  Feed& feed = feeds_[flight.feed];
  Source& source = *feed.source;
  // One stall ends all that is in flight, and is one piece of news.
  const bool news = flight.sent >= feed.timed_out;
  if (news) {
    feed.timed_out = now;
    feed.expired_token = flight.token;
  }
  if (flight.train.received > 0) return;
  ++counters_.timeouts;
  // The source is alive, and any other would be further away.
  if (flight.overtaken && feed.excuses > 0) {
    --feed.excuses;
    return;
  }
  ++futile_requests_;
  ++feed.silences;
  if (news) ++source.misses;
  // A source that seems dead is asked ever more rarely. Its requests are not given longer, since
  // what they ask for could then be asked of no one else.
  const int doublings = std::clamp(static_cast<int>(source.misses) - 2, 0, 3);
  const Duration rest = std::min(source.link->slack() * ((1 << doublings) - 1),
                                 eager_ ? kLongestEagerRest : kLongestRest);
  feed.not_before = std::max(feed.not_before, now + rest);
}

void Download::expire_flights(Instant now) {
  for (size_t i = flights_.size(); i-- > 0;) {
    Flight& flight = flights_[i];
    Feed& feed = feeds_[flight.feed];
    // It may have been asked for before the link was known to be this slow.
    flight.expect_at_most(feed.source->link->oversize_bytes(), *feed.source->link);
    if (now < flight.deadline) continue;
    if (!flight.pushed) on_timeout(flight, now);
    end_flight(i, now);
  }
}

}  // namespace tessera::transfer
