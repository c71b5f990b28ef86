// What becomes of a download's requests: data, word of a queue, a refusal, or nothing.
#include "transfer/coding/packer.h"
#include "transfer/coding/page.h"
#include "transfer/fetch/download.h"
#include "transfer/serve/request_table.h"

namespace tessera::transfer {
namespace {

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
// A useful reply pays the send budget for the requests that its line must have lost meanwhile. Each
// of those may have had a spare and a withdrawal, and one more went for a reply that was lost
// whole.
constexpr double kSendsPerLostRequest = 4;

// How long after its source starts to send a reply may take to begin arriving.
Duration allowance(const Source& source) {
  return source.link->drain_time(source.path.rtt()) + source.path.margin() +
         source.link->reordering();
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

}  // namespace

void Download::expect_at_most(Flight& flight, uint32_t bytes) {
  if (flight.bytes_due <= bytes) return;
  const uint32_t settled = std::exchange(flight.bytes_due, bytes) - bytes;
  Source& source = *feeds_[flight.feed].source;
  source.bytes_due -= settled;
  source.link->on_settled(settled);
}

void Download::settle(Flight& flight) {
  expect_at_most(flight, 0);
  feeds_[flight.feed].source->requests -= flight.pushed() ? 0 : 1;
}

// The first word since it was sent. That of a repeat may be for the first try, so it times nothing.
void Download::on_answer(Flight& flight, Duration wait, Instant arrived) {
  Source& source = *feeds_[flight.feed].source;
  source.note_wait(wait, arrived);
  source.answered = arrived;
  if (!source.neighbour && (flight.lost == 0 || flight.datagrams >= wire::kTrainPieces))
    source.met = {wait, arrived};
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
  const Source& source = *feeds_[flight.feed].source;
  // What comes a round trip after a repeat is the answer to that.
  const Duration took = arrived - flight.sent;
  const bool of_repeat = flight.retry.times() > 1 && took > source.path.best_rtt() - kShortMargin &&
                         took < source.present_rtt() + kShortMargin;
  if (flight.acknowledged == kNever && wait <= kAtOnce && !of_repeat &&
      flight.began >= source.rerouted)
    source.link->on_answer(flight.train, source.path.best_rtt(), arrived);
  on_answer(flight, wait, arrived);
  flight.limit =
      arrived + 3 * (allowance(source) + source.time_for(flight.bytes)) + pause_of(source);
  // A source answers in order, so an earlier request of which nothing has been heard was lost. It
  // gets a moment, in case it was only overtaken. A later one is in the queue that this has just
  // measured, whatever it was promised.
  for (Flight& other : flights_) {
    if (other.feed != flight.feed || !other.waits()) continue;
    if (!other.answered && other.sent < flight.began) {
      other.deadline =
          std::min(other.deadline, arrived + source.path.margin() / 4 + source.link->reordering());
    } else if (other.answered && &other > &flight) {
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
    feed->source->sent_data = arrived;
    if (header.token == feed->abandoned_token && header.wait_ms * 1ms <= kAtOnce) {
      feed->abandoned_token = 0;
      feed->source->link->on_answer(feed->abandoned, feed->source->path.best_rtt(), arrived);
    }
    feed->source->link->on_late_datagram(header, arrived);
    take_chunks(*feed, header.part, chunks, arrived);
    late_data_ = true;
    unasked_as_of_.reset();
    return true;
  }
  const Feed& feed = feeds_[flight->feed];
  Source& source = *feed.source;
  source.sent_data = arrived;
  if (flight->waits()) on_first_data(*flight, header.wait_ms * 1ms, arrived);
  const bool placed = !flight->pushed() && header.left < flight->datagrams;
  flight->train.note_order(header.left, arrived);
  source.link->on_datagram(
      flight->train, arrived,
      placed ? std::optional(flight->datagrams - 1 - header.left) : std::nullopt);
  if (flight->ranges.empty()) {
    flight->datagrams = std::max(flight->datagrams, flight->train.received + header.left);
    unasked_as_of_.reset();
  }
  expect_at_most(*flight, header.left * wire::kPieceBytes);
  take_chunks(feed, header.part, chunks, arrived);
  const Duration reordering = source.link->reordering();
  if (const Line::Train::Mark& last = flight->train.leader; last.left == 0) {
    flight->deadline = last.came + reordering;
    if (flight->train.received >= flight->datagrams || flight->deadline <= arrived)
      end_flight(static_cast<size_t>(flight - flights_.begin()), arrived);
    return true;
  }
  // A reply too large for the link's queue loses its end, and the link would idle while it waits.
  const uint32_t rest = std::min(header.left * wire::kPieceBytes, source.link->oversize_bytes());
  const Duration margin = header.left > kCheapDatagrams ? pause_of(source)
                          : source.neighbour            ? kShortMargin
                                                        : source.path.margin();
  flight->deadline =
      std::min(arrived + source.link->time_for(rest) + source.time_for(rest) + margin + reordering,
               flight->limit);
  return true;
}

void Download::on_promise(Flight& flight, Duration wait, Instant arrived) {
  flight.acknowledged = arrived;
  on_answer(flight, wait, arrived);
  flight.promised = arrived + wait;
  const Source& source = *feeds_[flight.feed].source;
  // Only a short reply is lost whole, and only a block is in a hurry.
  const bool short_reply = flight.datagrams <= kCheapDatagrams && !is_page(info_.header);
  const Duration least = short_reply ? wait : at_worst(source, wait);
  const Instant due = flight.retry.due(least, std::clamp(least, kLongestBackoff, kLongestPromise)) +
                      (arrived - flight.sent);
  flight.deadline = std::min(due + allowance(source), flight.limit);
  excused_until_ = std::max(excused_until_, flight.deadline);
  if (!contradicted_) futile_requests_ = 0;
}

bool Download::on_status(const wire::RequestStatus& status, Instant arrived) {
  const auto flight = std::ranges::find(flights_, status.token, &Flight::token);
  if (flight == flights_.end() || flight->pushed()) return false;
  const Duration wait = status.wait_ms * 1ms;
  if (status.state != Answer::queued) {
    on_refusal(*flight, status.state, wait, arrived);
    end_flight(static_cast<size_t>(flight - flights_.begin()), arrived);
  } else if (flight->train.received == 0 && flight->promises < flight->retry.times()) {
    // Only a repeat is promised anew, or the first promise would never run out.
    ++flight->promises;
    on_promise(*flight, wait, arrived);
  }
  return true;
}

void Download::on_refusal(const Flight& flight, Answer answer, Duration wait, Instant arrived) {
  ++counters_.refusals;
  Feed& feed = feeds_[flight.feed];
  Source& source = *feed.source;
  source.path.on_heard();
  sole_.reset();
  if (answer == Answer::busy) {
    source.note_wait(wait, arrived);
    feed.rested = arrived + std::clamp(wait / 3, kAtOnce, kLongestBackoff);
    // It could refuse for ever, and call its queue short.
    if (!source.channel.to_client) source.backoff.on_failure(flight.sent, arrived);
    return;
  }
  if (flight.archive) answer = Answer::absent;  // It has no further store to point to.
  counters_.answers += flight.answered ? 0 : 1;
  source.link->on_denied(flight.bytes);
  // A neighbour cannot tell bytes past a block's end from those that it lacks.
  futile_requests_ += source.neighbour || answer == Answer::absent ? 1 : 0;
  contradicted_ |= !source.neighbour && answer == Answer::absent;
  feeds_.on_denial(feed, answer == Answer::uncached, arrived);
}

uint32_t Download::undelivered(const Flight& flight) const {
  uint32_t bytes = 0;
  for (const Range& range : flight.ranges)
    assembly_.missing(flight.part).for_each_within(range, [&](Range gap) { bytes += gap.size(); });
  return bytes;
}

void Download::end_flight(size_t index, Instant now) {
  settle(flights_[index]);
  const Flight flight = std::move(flights_[index]);
  flights_.erase(flights_.begin() + static_cast<ptrdiff_t>(index));
  const uint32_t lacking = undelivered(flight);
  if (lacking > 0 || flight.ranges.empty()) unasked_as_of_.reset();
  Feed& feed = feeds_[flight.feed];
  if (lacking > flight.bytes / 2) {
    // Dozens of small requests stand side by side at a slow neighbour, and count once. At a relay
    // each counts, which keeps a crowd from returning to a full port.
    feed.in_vain += now - std::max(flight.began, std::min(feed.blamed, now));
    if (feed.source->neighbour) feed.blamed = std::max(feed.blamed, now);
  } else if (!met_a_liar() &&
             2 * flight.train.received > std::max(flight.datagrams, kCheapDatagrams)) {
    feed.in_vain = {};
  }
  if (flight.waits() && !flight.answered && feed.abandoned_token == 0) {
    feed.abandoned_token = flight.token;
    feed.abandoned = flight.train;
    feed.abandoned.asked = flight.sent;
  }
  // A page's pushed sketch has waited for its download, and so seems to have come all at once.
  if (flight.train.received == 0 || (flight.pushed() && is_page(info_.header))) return;
  lost_some_ |= flight.train.received < flight.datagrams;

  Source& source = *feed.source;
  Line& link = *source.link;
  // A queue at the supplier makes its own port the likelier place of a loss.
  const uint32_t expected = source.wait > kAtOnce ? flight.train.received : flight.datagrams;
  const double guess = std::max(link.measured_rate(), Line::kAssumedRate);
  const double rate = flight.train.rate(guess);
  if (flight.train.timed >= Line::kLeastTrain / 2) source.note_rate(rate > 0 ? rate : guess, now);
  // A neighbour would take this line's losses for its own, and slow all its askers.
  link.on_reply(flight.train, source.neighbour ? flight.datagrams : expected, now);
  if (source.neighbour) {
    link.on_slowed_train(flight.train, expected);
    // A reply that came all at once has no spacing, but it was no slower than this.
    const Duration took = std::max(now - flight.began - source.path.best_rtt(), kShortMargin);
    const double least = flight.train.received * wire::kPieceBytes / to_seconds(took);
    if (rate > 0) {
      source.path.on_rate(rate);
    } else if (!flight.pushed() && least > source.path.rate()) {
      source.path.on_rate(least);
    }
  } else {
    link.on_train_ended(flight.train, expected);
  }
  if (flight.datagrams * wire::kPieceBytes <= link.oversize_bytes() || source.wait > kAtOnce)
    feed.lost += flight.datagrams - std::min(flight.train.received, flight.datagrams);
  if (flight.pushed()) return;
  if (lacking < flight.bytes && source.wait <= kAtOnce)
    counters_.answers += static_cast<uint32_t>(kSendsPerLostRequest * (1 / link.passing() - 1));
  source.path.on_delivery(1 - static_cast<double>(lacking) / flight.bytes);
  if (flight.datagrams == count_datagrams(flight.ranges))
    source.note_reply(flight.bytes, lacking, now);
  if (lacking <= flight.bytes / 2) {
    source.delivered = now;
    source.backoff.on_delivery();
  } else if (flight.datagrams > kCheapDatagrams) {
    // After a whole train, it is more likely the line that has overflowed.
    if (!source.neighbour || flight.train.received < wire::kTrainPieces)
      source.backoff.on_failure(flight.sent, now);
    feed.lost = 0;
    sole_.reset();
  }
  // The last repeat crossed the reply, and would be charged and served again. Behind a queue its
  // own reply would have followed a promise.
  if (flight.retry.times() > 1 && (flight.acknowledged < flight.sent ||
                                   flight.train.first < flight.sent + source.path.rtt() / 2))
    feed.send({hash_, flight.token});
}

void Download::on_deadline(size_t index, Instant now) {
  Flight& flight = flights_[index];
  if (!flight.waits()) return end_flight(index, now);
  Feed& feed = feeds_[flight.feed];
  Source& source = *feed.source;
  PathEstimator& path = source.path;
  flight.deadline = source.channel.outbox->takes_request_at();
  // A source answers in order, so its reply cannot come while an earlier one does.
  for (const Flight& other : flights_) {
    if (other.feed == flight.feed && other.train.received > 0 && other.began <= flight.began)
      flight.deadline = std::max(flight.deadline, other.deadline);
  }
  const Duration lag = std::min(feeds_.last_wait().value_or(0s), kLongestLag);
  if (lag > kAtOnce && !flight.answered && path.misses() == 0 && !source.neighbour &&
      !suppliers_.first_in_line)
    flight.deadline = std::max(flight.deadline, flight.sent + path.timeout() + lag);
  if (!flight.answered && source.present_rtt() > path.rtt() + kShortMargin)
    flight.deadline = std::max(flight.deadline, flight.sent + source.present_rtt() + path.margin());
  if (flight.deadline > now) return;

  ++counters_.timeouts;
  lost_some_ = true;
  // What a dead or lying source leaves out says nothing of the line.
  if (!flight.answered && flight.retry.times() == 1 && source.delivers(now))
    source.link->on_reply(flight.train, flight.datagrams, now);
  // Otherwise the path works, and has lost one datagram.
  const bool silent = !flight.answered &&
                      (flight.retry.times() > 1 || source.reported < flight.sent + path.rtt() / 2);
  if (silent) {
    ++futile_requests_;
    path.on_timeout(flight.sent, now);
  }
  // At a relay, better requests may have passed.
  if (silent || (flight.answered && source.neighbour)) source.backoff.on_failure(flight.sent, now);
  if (!flight.answered && move_if_better(index, now)) return;
  // An offerer takes a token that it has seen for a replay. Of a silent source one thing is asked.
  // But one that has told of a queue may only be late to read, and would charge a new token again.
  const bool may_stand =
      flight.acknowledged != kNever || source.is_busy(now) || source.holds_back(now);
  if (source.channel.to_client || (unanswered() && !may_stand && flights_.size() > 1)) {
    feed.rested = now + path.backoff();
    return withdraw(index, now);
  }
  send(flight, now);
}

}  // namespace tessera::transfer
