// A download's sources and its end. requests.cpp decides what to ask for, and of whom; replies.cpp
// takes the answers.
#include "transfer/fetch/download.h"

#include "transfer/coding/packer.h"

namespace tessera::transfer {
namespace {

// Requests wait for pushed data no longer than this, however steadily it trickles.
constexpr Duration kLongestPush = 300ms;

}  // namespace

Download::Download(const wire::BlockInfo& info, const ledger::Hash& hash, Assembler& assembler,
                   FetchCounters& counters, const Suppliers& suppliers, Instant now)
    : info_(info),
      hash_(hash),
      counters_(counters),
      suppliers_(suppliers),
      assembly_(info, assembler, suppliers.serves),
      started_(now),
      last_progress_(now),
      pulled_(suppliers.stripe) {
  for (const SourcePtr& relay : suppliers.relays) add_source(relay);
}

Download::~Download() {
  for (Flight& flight : flights_) expect_at_most(flight, 0);
}

Download::Feed& Download::feed_of(const SourcePtr& source) {
  const auto found = std::ranges::find(feeds_, source, &Feed::source);
  if (found != feeds_.end()) return *found;
  const uint64_t lot = wire::siphash(source->channel.session.secret, hash_.bytes) >> 56;
  return feeds_.emplace_back(
      Feed{.source = source, .lot = static_cast<uint8_t>(lot), .lied = source->lied});
}

// Its turn is next, and does not wait for requests that will probably come to nothing too.
void Download::take_hope(Feed& feed, Instant now) {
  feed.last_claim = now;
  went_by_turn_ = false;
  for (size_t i = flights_.size(); next_in_turn(kAllSegments, now) == &feed && i-- > 0;) {
    const Flight& flight = flights_[i];
    if (!flight.answered && !flight.pushed && flight.feed != id_of(feed)) withdraw(i, now);
  }
}

bool Download::in_doubt() const {
  const auto is_sound = [&](const Feed& feed) {
    return feed.claimed && !feed.lied && feed.doubts < 2 && !is_stuck_at(feed);
  };
  return contradicted() || unanswered() || std::ranges::none_of(feeds_, is_sound) ||
         assembly_.block() != block_;
}

bool Download::described_by_relay() const {
  return std::ranges::any_of(
      feeds_, [](const Feed& feed) { return feed.claimed && !feed.source->neighbour; });
}

void Download::add_claim(const SourcePtr& source, Claim claim, Instant now) {
  Feed& feed = feed_of(source);
  if (!std::exchange(feed.claimed, true) || (claim.segments & ~feed.holds) != 0) {
    feed.not_before = kLongAgo;
    if (suspect_ == 0) feed.doubts = 0;
  }
  const bool claims_more = (claim.segments & ~feed.holds) != 0;
  feed.holds |= claim.segments;
  if (claims_more) take_hope(feed, now);
  feed.archive |= claim.archive;
  if (claim.push_token != 0) std::erase_if(flights_, [](auto& each) { return each.token == 0; });
  if (claim.push_token == 0 || feed.push_token != 0 || feed.lied) return;

  feed.push_token = claim.push_token;
  Flight& flight =
      flights_.emplace_back(Flight{.feed = id_of(feed),
                                   .token = feed.push_token,
                                   .pushed = true,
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

// It replaces any earlier wait.
void Download::await_push(Instant until) {
  std::erase_if(flights_, [](const Flight& each) { return each.token == 0; });
  flights_.push_back({.pushed = true, .deadline = until});
}

void Download::move_source(const SourcePtr& source, Instant now) {
  assert(feeds_.size() == 1);
  while (!flights_.empty()) end_flight(flights_.size() - 1, now);
  feeds_.front().source = source;
  feeds_.front().not_before = kLongAgo;
  futile_requests_ = 0;
}

uint32_t Download::parked_bytes() const {
  uint32_t bytes = 0;
  for (const Flight& flight : flights_) {
    const bool stands = flight.acknowledged != kNever && flight.train.received == 0;
    if (stands && feeds_[flight.feed].source->neighbour) bytes += flight.bytes_due;
  }
  return bytes;
}

bool Download::is_neighbours(uint64_t token) const {
  return std::ranges::any_of(
      feeds_, [&](const Feed& feed) { return feed.source->neighbour && feed.has_token(token); });
}

bool Download::pull(Segments segments, Instant now) {
  if ((segments & ~pulled_) == 0) return false;
  pulled_ |= segments;
  for (size_t i = flights_.size(); i-- > 0;) {
    const Flight& flight = flights_[i];
    if (!flight.of_owner || (flight.segments & segments) == 0 || !is_held(flight)) continue;
    leave(flight, 0);
    withdraw(i, now);
  }
  return true;
}

void Download::withdraw_all(Instant now) {
  while (!flights_.empty()) withdraw(flights_.size() - 1, now);
}

void Download::on_failure(const Assembly::Failure& failure, Instant now) {
  ++counters_.failed_checks;
  ++failed_checks_;
  for (const FeedId id : failure.liars) {
    feeds_[id].lied = true;
    // The download may end here, and the next must not begin with the same path.
    if (!feeds_[id].source->neighbour) feeds_[id].source->path.on_false_data();
  }
  for (const FeedId id : failure.suspects) {
    Feed& feed = feeds_[id];
    feed.doubts += 2;
    if (!feed.source->neighbour) continue;
    // A proven lie says nothing of the stripe's other owners, and the relays cannot serve a herd.
    if (feed.lied && owners_have_time(now) && std::exchange(feed.failed, feed.source->stripe) == 0)
      feed.source->strike(Source::kStrikesOfAFailure);
    leave({.feed = id, .segments = failure.bad, .of_owner = true}, Source::kStrikesOfAFailure);
    if (feed.lied) feed.bound = 0;
  }
  const bool sketches_again = assembly_.wanted() == wire::Part::sketch;
  if (!sketches_again) suspect_ |= failure.bad;
  for (Feed& feed : feeds_) feed.bound &= ~failure.bad;
  for (size_t i = flights_.size(); i-- > 0;) {
    const Flight& flight = flights_[i];
    if (sketches_again || feeds_[flight.feed].lied || (flight.segments & failure.bad) != 0)
      withdraw(i, now);
  }
  // A neighbour only passes a relay's word on, so its lies say nothing against that.
  const auto is_neighbour = [&](FeedId id) { return feeds_[id].source->neighbour; };
  const auto stands_by_it = [](const Feed& feed) { return feed.claimed && !feed.lied; };
  const bool abandoned = std::ranges::all_of(feeds_, &Feed::lied) ||
                         (failed_checks_ > 1 && std::ranges::none_of(feeds_, stands_by_it));
  if (failure.bad == 0 || (abandoned && std::ranges::none_of(failure.suspects, is_neighbour)))
    state_ = State::failed;
}

// Only now is it known that the digests, by which a neighbour was found out, were true ones.
void Download::on_done() {
  state_ = State::done;
  block_ = assembly_.block();
  for (const Feed& feed : feeds_) {
    if (feed.source->neighbour && feed.token != 0) feed.source->lied = feed.lied;
  }
}

void Download::assemble(Instant now) {
  const bool expected_recipe = assembly_.expects_recipe();
  if (const auto failure = assembly_.advance()) on_failure(*failure, now);
  if (const ledger::BlockPtr& whole = assembly_.block())
    if (!suppliers_.admits || suppliers_.admits(*this, *whole)) on_done();
  // The rest of a recipe's push is repair data, which need not be waited for.
  for (Flight& flight : flights_) {
    if (expected_recipe && !assembly_.expects_recipe() && flight.ranges.empty())
      flight.deadline = now;
  }
}

Instant Download::advance(Instant now, FullLinks& full, bool waits) {
  review_flights(now);
  Instant next = waits ? kNever : request_more(now, full);
  for (const Flight& flight : flights_) next = std::min(next, flight.deadline);
  return next;
}

}  // namespace tessera::transfer
