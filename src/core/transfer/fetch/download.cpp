// Putting a block together and checking it. download_requests.cpp decides what to ask for, and of
// whom; download_replies.cpp takes the answers.
#include "transfer/fetch/download.h"

#include "transfer/coding/packer.h"

namespace tessera::transfer {
namespace {

using wire::Part;

// Requests wait for pushed data no longer than this, however steadily it trickles.
constexpr Duration kLongestPush = 300ms;
// A source that lied is tried again when no other has brought anything for this long.
constexpr Duration kForgiveAfter = 1s;
// A wrong byte among those that a sketch leaves spoils every segment. If a neighbour may have sent
// it, the sketch is tried with so many others before the whole body is fetched.
constexpr uint8_t kMostSketchRetries = 3;

}  // namespace

Download::Download(const wire::BlockInfo& info, const ledger::Hash& hash, Assembler& assembler,
                   FetchCounters& counters, const FetchStyle& style, Instant now)
    : info_(info),
      hash_(hash),
      assembler_(assembler),
      counters_(counters),
      style_(style),
      started_(now),
      last_progress_(now),
      body_(assembler, info, Part::body),
      novel_({0, info.body_bytes}),
      neighbour_bytes_before_(counters.neighbour_bytes) {
  reconsider_sketch();
}

void Download::reconsider_sketch() {
  if (sketch_ || filled_ || careful_ || !assembler_.wants_sketch(info_)) return;
  if (body_.missing().bytes() < info_.body_bytes / 2) return;
  sketch_.emplace(assembler_, info_, Part::sketch);
  unasked_is_stale_ = true;
}

Download::~Download() {
  for (Flight& flight : flights_) expect_at_most(flight, 0);
}

Download::Feed& Download::feed_of(const SourcePtr& source) {
  const auto found = std::ranges::find(feeds_, source, &Feed::source);
  if (found != feeds_.end()) return *found;
  const uint64_t lot = wire::siphash(source->channel.session.secret, hash_.bytes) >> 56;
  return feeds_.emplace_back(Feed{.source = source,
                                  .lot = static_cast<uint8_t>(lot),
                                  .lied = source->neighbour && source->lied});
}

void Download::add_source(const SourcePtr& source) { feed_of(source); }

void Download::add_claim(const SourcePtr& source, Claim claim, Instant now) {
  Feed& feed = feed_of(source);
  if (!std::exchange(feed.claimed, true)) {
    feed.not_before = kLongAgo;
    feed.holds = 0;
    if (!careful_) feed.doubts = 0;
  }
  feed.holds |= claim.segments;
  feed.archive |= claim.archive;
  if (claim.push_token != 0) push_due_ = kLongAgo;
  // No crowd is after an old block, so the queue is as the downloads before this one found it.
  if (claim.archive && !last_wait_) last_wait_ = source->expected_wait(now);
  if (claim.push_token == 0 || feed.push_token != 0 || feed.lied || (careful_ && source->neighbour))
    return;

  feed.push_token = claim.push_token;
  Flight& flight =
      flights_.emplace_back(Flight{.feed = index_of(feed),
                                   .token = feed.push_token,
                                   .pushed = true,
                                   .sent = now,
                                   .deadline = now + std::min(source->path.margin(), kLongestPush),
                                   .limit = now + kLongestPush});
  if (claim.recipe_bytes > 0 && claim.recipe_bytes / 2 <= info_.body_bytes && !careful_) {
    recipe_.emplace(claim.recipe_bytes);
  }
  if (claim.tail_bytes == 0 || claim.tail_bytes > info_.body_bytes) return;
  flight.ranges = {{info_.body_bytes - claim.tail_bytes, info_.body_bytes}};
  flight.datagrams = count_datagrams(flight.ranges);
  unasked_is_stale_ = true;
}

void Download::move_source(const SourcePtr& source, Instant now) {
  assert(feeds_.size() == 1);
  end_all_flights(now);
  feeds_.front().source = source;
  feeds_.front().not_before = kLongAgo;
  futile_requests_ = 0;
}

// The part that these bytes belong to or repair; null if it is not needed.
PartialPart* Download::partial_of(Part part) {
  if (part == Part::body || part == Part::body_repair) return &body_;
  auto& partial = part == Part::sketch || part == Part::sketch_repair ? sketch_ : recipe_;
  return partial ? &*partial : nullptr;
}

void Download::on_filled(RangeSet unknown, Instant now) {
  novel_ = std::move(unknown);
  body_.keep_missing_only(novel_);
  body_.restore();
  sketch_.reset();
  examined_ = checked_ = 0;  // What it gave was written over whatever was there.
  // A request for it may wait in some queue, and must not hold up those for the rest.
  for (size_t i = flights_.size(); i-- > 0;) {
    const Flight& flight = flights_[i];
    if (flight.part == Part::sketch && flight.train.received == 0) end_flight(i, now);
  }
  filled_ = true;
  unasked_is_stale_ = true;
}

void Download::follow_recipe(Instant now) {
  recipe_->restore();
  if (!recipe_->complete()) return;
  auto unknown = assembler_.follow(info_, recipe_->buffer().bytes(), body_.buffer());
  recipe_.reset();
  if (!unknown) return;
  on_filled(std::move(*unknown), now);
  // The rest of the push is repair data, which need not be waited for.
  for (Flight& flight : flights_) {
    if (flight.pushed && flight.ranges.empty()) flight.deadline = now;
  }
}

void Download::assemble(Instant now) {
  unasked_is_stale_ |= body_.restore();  // A push may bring the whole body.
  if (recipe_ && !body_.complete()) follow_recipe(now);
  if (sketch_ && !body_.complete()) {
    unasked_is_stale_ |= sketch_->restore();
    if (!sketch_->complete()) return;
    on_filled(assembler_.fill(info_, sketch_->buffer(), body_.buffer()), now);
    // A true sketch gives the header at least.
    if (novel_.bytes() == info_.body_bytes && written_by_neighbours() != 0)
      return recover_from_bad_body(kAllSegments, now);
  }
  if (body_.complete()) return check_body(now);
  // A neighbour that lies is found out after one segment, and not after the whole body.
  const Segments doubtful = written_by_neighbours();
  if (!style_.passes_on && doubtful == 0) return;
  if (const Segments bad = check_segments(); (bad & doubtful) != 0) recover_from_bad_body(bad, now);
}

Segments Download::written_by_neighbours() const {
  Segments segments = 0;
  for (const Feed& feed : feeds_) segments |= feed.source->neighbour ? feed.wrote : 0;
  return segments;
}

// Returns the whole segments that do not match their digests.
Segments Download::check_segments() {
  const Segments whole = ~segments_of(info_.body_bytes, body_.missing());
  const Segments fresh = whole & ~std::exchange(examined_, whole);
  for (size_t i = 0; i < wire::kSegments; ++i) {
    if ((fresh & segment_bit(i)) != 0 && assembler_.segment_matches(info_, body_.buffer(), i)) {
      checked_ |= segment_bit(i);
    }
  }
  return whole & ~checked_;
}

void Download::check_body(Instant now) {
  ledger::ParsedBlock parsed = assembler_.finish(info_, body_.buffer());
  if (parsed.block && parsed.block->hash() == hash_) {
    block_ = std::move(parsed.block);
    state_ = State::done;
    for (const Feed& feed : feeds_) feed.source->lied &= feed.wrote == 0;
    return;
  }
  fault_ = parsed.block ? ledger::BodyFault::malformed : parsed.fault;
  recover_from_bad_body(check_segments(), now);
}

// Marks the sources that alone wrote a bad segment. Between a relay and a neighbour, the neighbour
// is taken for the liar. A sketch may also fill a body wrongly by chance, which must not cost a
// client its relay.
void Download::blame(Segments bad) {
  for (Feed& feed : feeds_) {
    if ((feed.wrote & bad) == 0) continue;
    Segments shared = filled_ && !feed.source->neighbour ? kAllSegments : 0;
    for (const Feed& other : feeds_) {
      const bool as_suspect = other.source->neighbour || !feed.source->neighbour;
      if (&other != &feed && as_suspect) shared |= other.wrote;
    }
    feed.doubts += 2;
    feed.lied = (feed.wrote & bad & ~shared) != 0;
    feed.source->lied |= feed.lied;
  }
  for (Feed& feed : feeds_) feed.wrote = 0;
}

void Download::recover_from_bad_body(Segments bad, Instant now) {
  ++counters_.failed_checks;
  for (size_t i = 0; i < wire::kSegments; ++i) {
    if ((checked_ & segment_bit(i)) == 0) body_.reopen(segment_range(info_.body_bytes, i));
  }
  examined_ = checked_;
  const bool by_neighbour = (written_by_neighbours() & bad) != 0;
  blame(bad);
  // A relay's path that spoils bytes by itself may have spoilt those that a neighbour was blamed
  // for.
  if (careful_ && !by_neighbour) {
    for (Feed& feed : feeds_) feed.lied &= !feed.source->neighbour;
  }
  // If every digest matches, the description itself is of a bad body.
  const auto stands_by_it = [](const Feed& feed) { return feed.claimed && !feed.lied; };
  if (bad == 0 || std::ranges::all_of(feeds_, &Feed::lied) ||
      (careful_ && !by_neighbour && std::ranges::none_of(feeds_, stands_by_it))) {
    state_ = State::failed;
  }
  sketch_.reset();
  if (filled_ && by_neighbour && info_.sketch_bytes > 0 && sketch_retries_++ < kMostSketchRetries) {
    sketch_.emplace(assembler_, info_, Part::sketch);
  }
  recipe_.reset();
  filled_ = false;
  careful_ = true;
  sole_feed_.reset();
  end_all_flights(now);
}

// The path may have been at fault and not the source, and it may be the only one in reach.
Instant Download::forgive(Instant now) {
  if (std::ranges::none_of(feeds_, &Feed::lied)) return kNever;
  if (now < last_progress_ + kForgiveAfter) return last_progress_ + kForgiveAfter;
  for (Feed& feed : feeds_) feed.lied = false;
  return kNever;
}

Instant Download::advance(Instant now, Instant hold_until) {
  if (state_ != State::running) return kNever;
  assemble(now);
  if (state_ != State::running) return kNever;
  expire_flights(now);
  Instant next = forgive(now);
  hold_until = std::max(hold_until, push_due_);
  next = std::min(next, now < hold_until ? hold_until : request_more(now));
  for (const Flight& flight : flights_) next = std::min(next, expiry_of(flight));
  return next;
}

}  // namespace tessera::transfer
