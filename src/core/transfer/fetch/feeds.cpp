#include "transfer/fetch/feeds.h"

namespace tessera::transfer {
namespace {

using State = Feed::State;

// Relays get a block within about this of each other.
constexpr Duration kMeshSpread = 150ms;
// The path may have been at fault and not the supplier, which may be the only one in reach.
constexpr Duration kGrudge = 1s;
// A failure counts for as long as a block may take.
constexpr Duration kMemory = 5s;
// In a backlog a queue counts twice, since a request lengthens it for nodes that may have less
// choice. Beyond this, a relay that has failed would seem better than a busy one.
constexpr Duration kLongestWeighed = 333ms;

// To try a far supplier may cost as much.
constexpr Duration kWorthTrying = 250ms;

bool may_have(const Feed& feed) {
  return feed.source->usable &&
         (!feed.source->neighbour || feed.state != State::unknown || feed.denied != kLongAgo);
}

}  // namespace

// The cost has the first failures already.
Duration Feed::disfavour() const { return std::max(in_vain, kGrudge); }

Feed& Feeds::of(const SourcePtr& source) {
  const auto found = std::ranges::find(feeds_, source, &Feed::source);
  if (found != feeds_.end()) return *found;
  const uint64_t lot = wire::siphash(source->channel.session.secret, block_.bytes) >> 56;
  return feeds_.emplace_back(Feed{.source = source,
                                  .id = static_cast<uint32_t>(feeds_.size()),
                                  .state = source->lied ? State::lied : State::unknown,
                                  .lot = static_cast<uint8_t>(lot)});
}

uint64_t Feeds::next_token(Feed& feed) {
  if (const wire::Channel& channel = feed.source->channel; feed.token == 0) {
    const std::array<uint64_t, 3> salt{Reader(block_.bytes).get<uint64_t>(), channel.counter,
                                       feeds_.size() << 32 | feed.id};
    feed.token = wire::siphash(channel.session.secret, bytes_of(salt)) & ~kRequestNumberMask;
  }
  return feed.token | (requests_++ % kRequestNumberMask);
}

void Feeds::on_denial(Feed& feed, bool uncached, Instant now) const {
  // A relay that has not claimed a new block is probably still validating it.
  feed.archive = uncached && !feed.source->neighbour &&
                 (feed.state == State::holds || feed.denied > started_ + kMeshSpread);
  if (feed.archive) return;
  feed.state = State::unknown;
  feed.denied = now;
  feed.rested = now + std::clamp(now - started_, kMeshSpread / 4, kRetryLimit);
}

// No herd is after an old block.
std::optional<Duration> Feeds::last_wait(const Feed* but) const {
  const Source* latest = nullptr;
  for (const Feed& feed : feeds_) {
    const Source& source = *feed.source;
    if (&feed == but || source.neighbour || (source.reported < started_ && !feed.archive)) continue;
    if (latest == nullptr || source.reported > latest->reported) latest = &source;
  }
  return latest != nullptr ? std::optional(latest->wait) : std::nullopt;
}

Duration Feeds::queue_at(const Feed& feed, Instant now) const {
  Duration longest{};
  for (const Feed& each : feeds_)
    longest = std::max(longest, each.source->met.at(now).value_or(0s));
  return feed.source->met.at(now).value_or(longest);
}

bool Feeds::has_other_than(const Feed& feed) const {
  return std::ranges::any_of(feeds_, [&](auto& each) { return &each != &feed && may_have(each); });
}

bool Feeds::a_neighbour_holds() const {
  return std::ranges::any_of(feeds_, [](const Feed& feed) {
    return feed.source->neighbour && feed.state == State::holds;
  });
}

bool Feeds::is_proven(const Feed& feed) const {
  return feed.source->answered >= started_ && !feed.source->seems_cut() && !has_failed(feed);
}

bool Feeds::has_a_proven() const {
  return std::ranges::any_of(feeds_, [&](auto& each) { return may_have(each) && is_proven(each); });
}

bool Feeds::has_one_in_reach() const {
  return std::ranges::any_of(
      feeds_, [](const Feed& each) { return may_have(each) && !each.source->seems_cut(); });
}

// One slow path looks like a slow line. So the others are taken to be fast, and each is tried in
// turn with one request.
double Feeds::best_rate(Instant now, bool tries) const {
  double known = 0;
  bool untried = false;
  bool trying = false;
  for (const Feed& feed : feeds_) {
    if (!may_have(feed)) continue;
    const Source& source = *feed.source;
    if (source.is_rated(now)) {
      known = std::max(known, source.shown_rate);
    } else {
      (source.bytes_due > 0 ? trying : untried) = true;
    }
  }
  return tries && untried && !trying ? std::max(known, Line::kAssumedRate) : known;
}

Duration Feeds::cost_of(const Feed& feed, const Terms& terms) const {
  const Source& source = *feed.source;
  const Instant now = terms.now;
  const bool guessed = !source.neighbour && source.reported < terms.since;
  const Duration guess = terms.by_lot ? terms.guess * feed.lot / 256 : terms.guess;
  Duration queue = std::max(source.expected_wait(now), guessed ? guess : 0s);
  if (terms.backlog && !source.neighbour)
    queue = std::max(queue, 2 * std::min(source.met.at(now).value_or(queue), kLongestWeighed));
  Duration cost = std::min(source.path.expected_time(), kMemory / 2) + queue +
                  source.time_for(source.bytes_due);
  // The rest of the block would follow this way.
  if (!source.neighbour && source.is_rated(now)) {
    const double rest = terms.bytes / source.shown_rate;
    const double best = terms.bytes / best_rate(now, from_seconds(rest) > kWorthTrying);
    cost += from_seconds(std::max(rest - kRoughness * best, 0.0));
  }
  const auto one_has_failed = [&](bool neighbour) {
    return std::ranges::any_of(feeds_, [&](const Feed& each) {
      return each.source->neighbour == neighbour && has_failed(each);
    });
  };
  const bool spares_relays = in_herd || (terms.futile > 0 && !one_has_failed(true));
  if (source.neighbour ? !in_herd && terms.futile == 0 : terms.futile == 0) cost += source.handicap;
  if (source.seems_cut() || (!source.neighbour && spares_relays && a_neighbour_holds()))
    cost += kGrudge / 2;
  // Even a neighbour that may have lied is better.
  if (source.doubted && source.path.seems_dead()) cost += kGrudge;
  // A hijack leaves many that are heard and not reached, and each would cost a timeout.
  if (source.answered < started_ && a_neighbour_holds() &&
      (one_has_failed(true) || one_has_failed(false)))
    cost += kWorthTrying;
  // Blocks are minutes apart, and there are other neighbours to try.
  if (source.neighbour) cost += std::min(source.backoff.wasted, kGrudge);
  // One of its stripes may have shown that since the download began.
  if (source.lied && feed.state != State::lied) cost += kGrudge;
  const Instant denied = feed.state == State::unknown ? feed.denied : kLongAgo;
  // A try that comes to nothing costs a round trip, and a moment before the next.
  if (feed.state == State::unknown && (denied != kLongAgo || now < started_ + kMeshSpread))
    cost += source.path.rtt() + source.path.margin();
  const Duration most = terms.futile > 1 ? kMemory
                        : source.backoff.failing
                            ? kGrudge
                            : std::max(denied - started_, source.path.margin());
  return cost + std::clamp(std::max(denied, source.backoff.failed) + kMemory - now, {}, most);
}

Feeds::Choice Feeds::choose(const Terms& terms) {
  Choice best;
  Duration least = Duration::max();
  for (Feed& feed : feeds_) {
    if (&feed == terms.but || !may_have(feed) || (terms.neighbours_only && !feed.source->neighbour))
      continue;
    const Instant ready = feed.state == State::lied ? terms.progress + kGrudge : feed.rested;
    if (terms.now < ready) {
      best.next_ready = std::min(best.next_ready, ready);
      continue;
    }
    const Duration cost = cost_of(feed, terms);
    const Duration rank = cost + feed.disfavour();
    if (rank < least) std::tie(best.feed, best.cost, least) = std::tuple(&feed, cost, rank);
  }
  return best;
}

}  // namespace tessera::transfer
