// A download's claims, its bytes and its end.
#include "transfer/fetch/download.h"

#include "transfer/coding/packer.h"

namespace tessera::transfer {
namespace {

// Requests wait for pushed data no longer than this, however steadily it trickles.
constexpr Duration kLongestPush = 300ms;
// New data pays for the requests that a lossy line loses, and for spares.
constexpr uint32_t kBytesPerAnswer = wire::kTrainPieces * wire::kPieceBytes;
// Headway is 27 kbit/s: a ninth of the slowest link, and a fifteenth of the chain's growth.
constexpr uint32_t kStrideDatagrams = 4;
constexpr Duration kLongestStride = 2 * kRetryLimit;

// A feed writes under the number after its id.
constexpr Assembly::Writer kPushes = 0;

bool is_relay(const Source& source) { return !source.neighbour && !source.channel.to_client; }
bool holds(const Feed& feed) { return feed.state == Feed::State::holds; }
bool lied(const Feed& feed) { return feed.state == Feed::State::lied; }

}  // namespace

Download::Download(const wire::BlockInfo& info, const ledger::Hash& hash, Assembler& assembler,
                   FetchCounters& counters, const Suppliers& suppliers, Instant now, bool urgent)
    : info_(info),
      hash_(hash),
      counters_(counters),
      suppliers_(suppliers),
      urgent_(urgent),
      expects_most_(assembler.knows_transactions() ||
                    assembler.stock().expected_bytes() > info.body_bytes / 4 * 3),
      assembly_(info, assembler),
      started_(now),
      last_progress_(now),
      feeds_(hash, now) {
  for (const SourcePtr& relay : suppliers.relays) add_source(relay);
}

Download::~Download() {
  for (Flight& flight : flights_) settle(flight);
}

bool Download::in_doubt() const {
  const auto is_sound = [](auto& feed) { return holds(feed) && !feed.source->backoff.failing; };
  return contradicted_ || unanswered() || std::ranges::none_of(feeds_, is_sound) ||
         assembly_.block() != block_;
}

void Download::add_claim(const SourcePtr& source, Claim claim, Instant now) {
  Feed& feed = feeds_.of(source);
  described_by_relay_ |= !source->neighbour;
  if (feed.state == Feed::State::unknown && claim.segments == kAllSegments) {
    feed.state = Feed::State::holds;
    feed.rested = kLongAgo;
  }
  feed.archive |= claim.archive;
  if (claim.push_token == 0) return;
  push_due_ = kLongAgo;
  if (feed.push_token != 0 || failed_checks_ > 0) return;

  feed.push_token = claim.push_token;
  Flight& flight =
      flights_.emplace_back(Flight{.feed = feed.id,
                                   .token = feed.push_token,
                                   .began = now,
                                   .sent = now,
                                   .deadline = now + std::min(source->path.margin(), kLongestPush),
                                   .limit = now + kLongestPush});
  if (claim.recipe_bytes > 0) assembly_.expect_recipe(claim.recipe_bytes);
  if (claim.tail_bytes == 0 || claim.tail_bytes > info_.body_bytes) return;
  flight.ranges = {{info_.body_bytes - claim.tail_bytes, info_.body_bytes}};
  flight.datagrams = count_datagrams(flight.ranges);
  unasked_as_of_.reset();
}

void Download::move_source(const SourcePtr& source, Instant now) {
  while (!flights_.empty()) end_flight(flights_.size() - 1, now);
  feeds_[0].source = source;
  feeds_[0].rested = kLongAgo;
  futile_requests_ = 0;
}

bool Download::is_neighbours(uint64_t token) const {
  return std::ranges::any_of(
      feeds_, [&](const Feed& feed) { return feed.source->neighbour && feed.has_token(token); });
}

void Download::withdraw_if(const std::function<bool(const Flight&)>& is_void, Instant now) {
  for (size_t index = flights_.size(); index-- > 0;) {
    if (is_void(flights_[index])) withdraw(index, now);
  }
}

void Download::withdraw_all(Instant now) {
  withdraw_if([](const Flight&) { return true; }, now);
}

Segments Download::segments_in(const Flight& flight) const {
  Segments segments = 0;
  for (const Range& range : flight.ranges) segments |= segments_of(info_.body_bytes, range);
  return segments;
}

bool Download::takes(const Feed& feed, wire::Part part, Range range) const {
  if (failed_checks_ == 0 || sole_ == feed.id) return true;
  return part == wire::Part::body && range.begin < range.end && range.end <= info_.body_bytes &&
         (segments_of(info_.body_bytes, range) & suspect_) == 0 &&
         std::ranges::count(flights_, feed.id, &Flight::feed) > 0;
}

void Download::take_checked(wire::Part part, uint32_t offset, ByteView bytes, Instant now) {
  if (assembly_.write(kPushes, false, part, offset, bytes) == 0) return;
  last_progress_ = last_headway_ = now;
  unasked_as_of_.reset();
}

void Download::take_chunks(const Feed& feed, wire::Part part, Reader chunks, Instant arrived) {
  const bool neighbour = feed.source->neighbour;
  uint32_t fresh = 0;
  uint32_t all = 0;
  for_each_chunk(chunks, [&](uint32_t offset, ByteView bytes) {
    all += static_cast<uint32_t>(bytes.size());
    if (takes(feed, part, {offset, offset + static_cast<uint32_t>(bytes.size())}))
      fresh += assembly_.write(feed.id + 1, neighbour, part, offset, bytes);
  });
  counters_.data_bytes += all;
  counters_.duplicate_bytes += all - fresh;
  if (fresh == 0) return;
  answered_ = true;
  // The start of a falsely long body can be had, and must not excuse all that was denied.
  futile_requests_ = contradicted_ ? futile_requests_ / 2 : 0;
  counters_.answers += (bytes_received_ % kBytesPerAnswer + fresh) / kBytesPerAnswer;
  bytes_received_ += fresh;
  if (neighbour) counters_.neighbour_bytes += fresh;
  last_progress_ = std::max(last_progress_, arrived);
  if (fresh <= wire::kPieceBytes / 2) return;
  if (arrived > stride_began_ + kLongestStride)
    std::tie(stride_began_, stride_datagrams_) = std::pair(arrived, 0);
  if (++stride_datagrams_ >= kStrideDatagrams) last_headway_ = arrived;
}

void Download::on_failure(const Assembly::Failure& failure, Instant now) {
  ++counters_.failed_checks;
  ++failed_checks_;
  feeds_.in_herd = false;
  // Otherwise the description or the sketch is in doubt, and with it all that has been asked for.
  const bool goes_on = failure.by_stranger && !wants_sketch();
  withdraw_if(
      [&](const Flight& flight) {
        return !goes_on || flight.pushed() ||
               std::ranges::count(failure.suspects, flight.feed + 1) > 0;
      },
      now);
  sole_.reset();
  if (!wants_sketch() && !failure.keeps_fill) suspect_ |= failure.bad;
  for (const Assembly::Writer writer : failure.suspects) {
    if (writer == kPushes || !feeds_[writer - 1].source->neighbour || !goes_on) continue;
    assembly_.forget(writer);
    feeds_[writer - 1].source->backoff.wasted += kRetryLimit;
  }
  for (const Assembly::Writer writer : failure.liars) {
    if (writer == kPushes) continue;
    Feed& feed = feeds_[writer - 1];
    feed.state = Feed::State::lied;
    feed.in_vain += kRetryLimit;
    // The download may end here, and the next must not begin with the same path.
    if (!feed.source->neighbour) feed.source->path.on_false_data();
  }
  // A neighbour only passes a relay's word on, so its lies say nothing against that.
  const bool abandoned = std::ranges::all_of(feeds_, lied) ||
                         (failed_checks_ > 1 && std::ranges::none_of(feeds_, holds));
  if (failure.bad == 0 || (abandoned && !failure.by_stranger)) state_ = State::failed;
}

void Download::assemble(Instant now) {
  const bool expected_recipe = assembly_.expects_recipe();
  if (const auto failure = assembly_.advance()) on_failure(*failure, now);
  // The rest of a recipe's push is repair data, which need not be waited for.
  for (Flight& flight : flights_) {
    if (expected_recipe && !assembly_.expects_recipe() && flight.ranges.empty())
      flight.deadline = now;
  }
  const ledger::BlockPtr& whole = assembly_.block();
  if (!whole || (suppliers_.admits && !suppliers_.admits(*this, *whole))) return;
  state_ = State::done;
  block_ = whole;
  // Only now is it known that the digests, by which a neighbour was found out, were true ones.
  for (const Feed& feed : feeds_) {
    if (feed.source->neighbour && feed.token != 0) feed.source->lied = lied(feed);
  }
}

bool Download::is_needless(const Flight& flight, bool due) const {
  // Such as a sketch, once a recipe has come.
  if ((due || flight.part != assembly_.wanted()) && undelivered(flight) == 0) return true;
  // A reply that was given up has come after all. A second copy would be beyond the share.
  return late_data_ && is_relay(*feeds_[flight.feed].source) &&
         undelivered(flight) < flight.bytes / 8;
}

bool Download::is_misplaced(const Flight& flight) const {
  const Feed& feed = feeds_[flight.feed];
  return feed.source->seems_cut() ? feeds_.has_one_in_reach()
                                  : suppliers_.stranded && unanswered() &&
                                        !feeds_.is_proven(feed) && feeds_.has_a_proven();
}

Instant Download::advance(Instant now, FullLinks& full, bool waits) {
  for (size_t i = flights_.size(); i-- > 0;) {
    Flight& flight = flights_[i];
    // It may have been asked for before the link was known to be this slow.
    expect_at_most(flight, feeds_[flight.feed].source->link->oversize_bytes());
    const bool due = now >= flight.deadline;
    const Source& source = *feeds_[flight.feed].source;
    if (flight.waits() && is_needless(flight, due)) {
      withdraw(i, now);
    } else if (flight.waits() && !flight.answered && flight.sent < source.rerouted &&
               source.channel.outbox->takes_request_at() <= now) {
      send(flight, now);
    } else if (due) {
      on_deadline(i, now);
    } else if (flight.waits() &&
               (flight.answered || flight.retry.times() > 1 || is_misplaced(flight))) {
      move_if_better(i, now);
    }
  }
  late_data_ = false;
  Instant next = waits ? kNever : push_due_;
  if (!waits && now >= push_due_) {
    next = request_more(now, full);
    const Instant hedges_at = hedge(now);
    next = hedges_at > now ? std::min(next, hedges_at) : advance(now, full);
  }
  for (const Flight& flight : flights_) next = std::min(next, flight.deadline);
  return next;
}

void Download::check() const {
  RangeSet asked;
  for (const Flight& flight : flights_) {
    assert(flight.bytes_due <= flight.bytes);
    if (flight.pushed() || flight.part != assembly_.wanted()) continue;
    const uint32_t before = asked.bytes();
    for (const Range& range : flight.ranges) asked.add(range);
    assert(asked.bytes() == before + flight.bytes);
    assert(!sole_ || sole_ == flight.feed || !flight.waits() ||
           (segments_in(flight) & suspect_) == 0);
  }
}

}  // namespace tessera::transfer
