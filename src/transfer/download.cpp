// Receiving and checking. download_requests.cpp decides what to ask for, and of whom.
#include "transfer/download.h"

#include "transfer/packer.h"
#include "transfer/parcel.h"

namespace tessera::transfer {
namespace {

using wire::Part;

// Requests wait for pushed data no longer than this, however steadily it trickles.
constexpr Duration kLongestPush = 300ms;
// A dropped source is tried again when no other has brought anything for this long.
constexpr Duration kForgiveAfter = 1s;

}  // namespace

Download::Download(const wire::BlockInfo& info, const ledger::Hash& hash, Workshop& workshop,
                   FetchCounters& counters, bool eager, Instant now)
    : info_(info),
      hash_(hash),
      workshop_(workshop),
      counters_(counters),
      eager_(eager),
      started_(now),
      last_progress_(now),
      body_(workshop, info, Part::body),
      novel_({0, info.body_bytes}) {
  if (info.sketch_bytes > 0 && workshop.knows_transactions()) {
    sketch_.emplace(workshop, info, Part::sketch);
  }
}

Download::~Download() {
  for (const Flight& flight : flights_) {
    feeds_[flight.feed].source->link->on_settled(flight.bytes_due);
  }
}

Download::Feed& Download::feed_of(const SourcePtr& source) {
  const auto found = std::ranges::find(feeds_, source, &Feed::source);
  return found != feeds_.end() ? *found : feeds_.emplace_back(Feed{.source = source});
}

void Download::add_source(const SourcePtr& source) { feed_of(source); }

void Download::add_claim(const SourcePtr& source, Claim claim, Instant now) {
  Feed& feed = feed_of(source);
  if (!std::exchange(feed.claimed, true)) feed.not_before = kLongAgo;
  if (claim.push_token == 0 || feed.push_token != 0 || feed.dropped) return;
  feed.push_token = claim.push_token;
  Flight& flight =
      flights_.emplace_back(Flight{.feed = static_cast<uint32_t>(&feed - feeds_.data()),
                                   .token = feed.push_token,
                                   .pushed = true,
                                   .sent = now,
                                   .deadline = now + std::min(source->link->slack(), kLongestPush),
                                   .limit = now + kLongestPush});
  if (claim.tail_bytes == 0 || claim.tail_bytes > info_.body_bytes) return;
  flight.ranges = {{info_.body_bytes - claim.tail_bytes, info_.body_bytes}};
  flight.datagrams = count_datagrams(flight.ranges);
  unasked_is_stale_ = true;
}

void Download::take_chunks(Feed& feed, Part part, Reader chunks, Instant arrived) {
  if (feed.dropped || (careful_ && sole_feed_ != &feed - feeds_.data())) return;
  const bool for_sketch = part == Part::sketch || part == Part::sketch_repair;
  const bool repair = part == Part::body_repair || part == Part::sketch_repair;
  Gather* gather = !for_sketch ? &body_ : sketch_ ? &*sketch_ : nullptr;
  uint32_t fresh = 0;
  uint32_t all = 0;
  for_each_chunk(chunks, [&](uint32_t offset, ByteView bytes) {
    all += static_cast<uint32_t>(bytes.size());
    if (gather == nullptr) return;
    fresh += repair ? gather->write_repair(offset, bytes) : gather->write(offset, bytes);
  });
  counters_.data_bytes += all;
  counters_.duplicate_bytes += all - fresh;
  if (fresh == 0) return;
  feed.contributed = true;
  futile_requests_ = 0;
  feed.silences = 0;
  bytes_received_ += fresh;
  last_progress_ = std::max(last_progress_, arrived);
}

void Download::on_first_data(Flight& flight, Duration wait, Instant arrived) {
  Feed& feed = feeds_[flight.feed];
  Source& source = *feed.source;
  last_wait_ = wait;
  feed.reported = arrived;
  source.note_wait(wait, arrived);
  source.rtt = std::clamp<Duration>(arrived - flight.sent, source.rtt / 2, source.rtt);
  flight.limit = arrived + 3 * (source.link->drain_time(source.rtt) + source.link->slack());
  on_answer(flight, arrived);
}

// A source answers in order, so an earlier request of which nothing has been heard was lost. It
// gets a moment, in case it was only overtaken.
void Download::on_answer(const Flight& flight, Instant arrived) {
  const Duration moment = feeds_[flight.feed].source->link->slack() / 4;
  for (Flight& earlier : flights_) {
    if (&earlier == &flight) break;
    if (earlier.feed == flight.feed && earlier.train.received == 0 && !earlier.acknowledged &&
        !earlier.pushed) {
      earlier.deadline = std::min(earlier.deadline, arrived + moment);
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
    if (header.token == feed.expired_token) {
      feed.expired_token = 0;
      feed.source->link->on_late_data();
    }
    // Replies may be late because the link is far slower than assumed, so a late one measures too.
    if (Link& link = *feed.source->link; link.measured_rate() == 0) {
      if (std::exchange(feed.late_token, header.token) != header.token) feed.late_train = {};
      link.on_datagram(feed.late_train, arrived);
      if (header.left == 0) link.on_train_ended(feed.late_train, 0, arrived);
    }
    take_chunks(feed, header.part, chunks, arrived);
    unasked_is_stale_ = true;
    return true;
  }
  return false;
}

bool Download::on_status(const wire::RequestStatus& status, Instant arrived) {
  using Answer = wire::RequestStatus::State;
  const auto flight = std::ranges::find(flights_, status.token, &Flight::token);
  if (flight == flights_.end()) return false;
  Feed& feed = feeds_[flight->feed];
  Source& source = *feed.source;
  const Duration wait = std::chrono::milliseconds(status.wait_ms);
  // A relay refuses what it cannot serve in time. A promise far beyond that is a refusal too.
  const bool busy =
      status.state == Answer::busy ||
      (status.state == Answer::queued && wait > 2 * flight->patience && !flight->pushed);
  if (status.state == Answer::queued && !busy) {
    if (flight->train.received > 0 || flight->pushed) return true;
    flight->acknowledged = true;
    last_wait_ = wait;
    feed.reported = arrived;
    source.note_wait(wait, arrived);
    const Link& link = *source.link;
    // No promise counts for more than the patience that the request stated.
    const Instant promised =
        std::min(arrived + wait + wait / 4, flight->sent + source.rtt + flight->patience * 9 / 8);
    flight->deadline = promised + link.drain_time(source.rtt) + link.slack();
    return true;
  }
  ++counters_.refusals;
  flight->acknowledged = true;
  if (status.state == Answer::absent) {
    ++futile_requests_;
    contradicted_ = true;
  }
  if (busy) {
    last_wait_ = wait;
    feed.reported = arrived;
    source.note_wait(wait, arrived);
    feed.not_before = arrived + std::clamp<Duration>(wait / 3, 10ms, 1s);
  } else if (status.state == Answer::uncached && (feed.claimed || feed.absences >= 2)) {
    feed.archive = true;
  } else if (arrived >= feed.not_before) {
    // A relay that has not claimed a new block is probably still validating it.
    feed.archive = false;
    feed.absences = static_cast<uint8_t>(std::min(feed.absences + 1, 5));
    feed.not_before = arrived + (20ms * (1 << feed.absences));
  }
  end_flight(static_cast<size_t>(flight - flights_.begin()), arrived);
  return true;
}

void Download::end_flight(size_t index, Instant now) {
  const Flight flight = std::move(flights_[index]);
  flights_.erase(flights_.begin() + static_cast<ptrdiff_t>(index));
  Source& source = *feeds_[flight.feed].source;
  source.link->on_settled(flight.bytes_due);
  source.link->on_train_ended(flight.train, flight.datagrams, now);

  if (flight.part == Part::body_repair) return;
  const Gather* gather = flight.part == Part::body ? &body_ : sketch_ ? &*sketch_ : nullptr;
  uint32_t undelivered = 0;
  if (gather != nullptr) {
    for (const Range& range : flight.ranges) {
      gather->missing().for_each_within(range, [&](Range gap) { undelivered += gap.size(); });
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

void Download::expire_flights(Instant now) {
  for (size_t i = flights_.size(); i-- > 0;) {
    Flight& flight = flights_[i];
    Feed& feed = feeds_[flight.feed];
    // It may have been asked for before the link was known to be this slow.
    flight.expect_at_most(feed.source->link->oversize_bytes(), *feed.source->link);
    if (now < flight.deadline) continue;
    if (!flight.pushed) feed.expired_token = flight.token;
    if (flight.train.received == 0 && !flight.pushed) {
      ++counters_.timeouts;
      ++futile_requests_;
      ++feed.source->misses;
      ++feed.silences;
    }
    end_flight(i, now);
  }
}

void Download::assemble(Instant now) {
  if (sketch_ && !body_.complete()) {
    unasked_is_stale_ |= sketch_->restore();
    if (!sketch_->complete()) return;
    novel_ = workshop_.fill(info_, sketch_->canvas(), body_.canvas());
    body_.keep_missing_only(novel_);
    sketch_.reset();
    // A request for it may wait in some relay's queue, and must not hold up those for the rest.
    for (size_t i = flights_.size(); i-- > 0;) {
      if (flights_[i].part == Part::sketch && flights_[i].train.received == 0) end_flight(i, now);
    }
    filled_ = true;
    unasked_is_stale_ = true;
  }
  unasked_is_stale_ |= body_.restore();
  if (body_.complete()) check_body(now);
}

void Download::check_body(Instant now) {
  ledger::ParsedBlock parsed = workshop_.finish(info_, body_.canvas());
  if (parsed.block && parsed.block->hash() == hash_) {
    block_ = std::move(parsed.block);
    state_ = State::done;
    return;
  }
  ++counters_.failed_checks;
  fault_ = parsed.block ? ledger::BodyFault::malformed : parsed.fault;
  recover_from_bad_body(now);
}

void Download::recover_from_bad_body(Instant now) {
  const bool one_culprit = !filled_ && std::ranges::count(feeds_, true, &Feed::contributed) == 1;
  for (Feed& feed : feeds_) {
    if (!std::exchange(feed.contributed, false)) continue;
    feed.strikes = static_cast<uint8_t>(std::min(feed.strikes + 1, 100));
    feed.dropped = one_culprit;
    if (one_culprit) feed.source->misses += 4;
  }
  for (size_t i = 0; i < wire::kSegments; ++i) {
    if (segment_digest(body_.canvas().bytes(), i) != info_.digests[i]) {
      body_.reopen(segment_range(info_.body_bytes, i));
    }
  }
  // If every digest matches, the description itself is of a bad body.
  const auto stands_by_it = [](const Feed& feed) { return feed.claimed && !feed.dropped; };
  const auto remains = [](const Feed& feed) { return !feed.dropped; };
  if (body_.complete() || std::ranges::none_of(feeds_, remains) ||
      (careful_ && std::ranges::none_of(feeds_, stands_by_it))) {
    state_ = State::failed;
  }
  sketch_.reset();
  filled_ = false;
  careful_ = true;
  sole_feed_.reset();
  end_all_flights(now);
}

// The path may have been at fault and not the source, and it may be the only one in reach.
Instant Download::forgive(Instant now) {
  if (!careful_ || std::ranges::none_of(feeds_, &Feed::dropped)) return kNever;
  if (now < last_progress_ + kForgiveAfter) return last_progress_ + kForgiveAfter;
  for (Feed& feed : feeds_) feed.dropped = false;
  return kNever;
}

Instant Download::advance(Instant now) {
  if (state_ != State::running) return kNever;
  assemble(now);
  if (state_ != State::running) return kNever;
  expire_flights(now);
  Instant next = forgive(now);
  next = std::min(next, request_more(now));
  for (const Flight& flight : flights_) next = std::min(next, flight.deadline);
  return next;
}

}  // namespace tessera::transfer
