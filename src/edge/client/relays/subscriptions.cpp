#include "client/relays/subscriptions.h"

#include "wire/page_push.h"

namespace tessera::client {
namespace {

// A node hears from its nearest relays, so that no one relay's delay or loss matters. Pools are
// few, and hear from all.
constexpr size_t kNodeNotices = 2;
constexpr size_t kNodePushes = 1;
constexpr size_t kPoolPushes = 2;

// Data sent unasked comes as one burst, which must fit the link's queue.
constexpr Duration kLongestBurst = 60ms;
constexpr size_t kTypicalSketchBytes = 40'000;
constexpr size_t kTypicalBlockBytes = 1'500'000;
constexpr int64_t kTrainDatagrams = wire::kTrainPieces;
constexpr int64_t kPoolDatagrams = 4 * kTrainDatagrams;
// More than any difference of distance.
constexpr Duration kHandicap = 300ms;
// Restoring more than this takes longer than asking for it.
constexpr double kMostDamagedPieces = 250;
// A relay whose subscribers take longer than this to push to has more than its share.
constexpr Duration kEvenWave = 100ms;
constexpr Duration kWidestSpan = 60ms;
// Relays of one region differ by less, so a node need not visit each to learn their wave.
constexpr Duration kAsClose = 15ms;
// A node finds its place within the first. After that, a round trip that a burst of pages has
// stretched recovers within the second.
constexpr Duration kSettling = 3s;
constexpr Duration kLoyalty = 10s;
constexpr Duration kLongestWaitForPush = 250ms;
// More than the jitter between like paths.
constexpr Duration kIncumbency = 5ms;

// A carrier's detour does not lengthen the way down.
Duration rtt_down(const Contact& contact, const transfer::Source& source) {
  return contact.carrier_of(source) ? source.path.best_rtt() : source.path.rtt();
}

}  // namespace

void Subscriptions::on_gaps(const transfer::RangeSet& unknown) {
  const double damaged = static_cast<double>(unknown.ranges().size()) +
                         static_cast<double>(unknown.bytes()) / wire::kPieceBytes;
  // What a forecast has filled says nothing of the mempool, on which the next block may depend.
  if (damaged == 0 || damaged > kMostDamagedPieces) return;
  damaged_pieces_ = damaged_pieces_ == 0 ? damaged : (damaged_pieces_ + damaged) / 2;
}

wire::Subscribe Subscriptions::pushed_terms(Duration rtt, bool pool, bool nearest) const {
  const transfer::Line& link = *context_.downlink;
  const auto datagrams_in = [&](Duration time) {
    const int64_t count = time / std::max(link.time_for(wire::kPieceBytes), Duration(1));
    return count < kTrainDatagrams ? count / 8 * 8 : count / kTrainDatagrams * kTrainDatagrams;
  };
  wire::Subscribe terms{.sketch = context_.assembler.knows_transactions()};
  const bool far = rtt >= wire::kFarFollower && !waves_.empty() && terms.sketch;
  int64_t wanted = pool || far ? kPoolDatagrams : kTrainDatagrams;
  // A slow link that needs the whole block should not stand idle for the first round trip.
  if (!terms.sketch && link.time_for(kTypicalBlockBytes) > 100ms)
    wanted = std::max(wanted, datagrams_in(rtt));
  // A whole block will come down lanes, so only a tiny one is worth the relay's port.
  if (!terms.sketch && suppliers_.is_pushed(kTypicalBlockBytes))
    wanted = transfer::Line::kLeastTrain;
  // A pool waits for no lanes, so its nearest relay sends all that it lacks.
  if (pool && nearest) wanted = UINT16_MAX;
  terms.body_datagrams = static_cast<uint16_t>(std::min(wanted, datagrams_in(kLongestBurst)));
  if (terms.sketch && link.time_for(kTypicalSketchBytes) > kLongestBurst) return {};
  // Repair data is several times the size of what it restores: worth it for a pool, if it comes
  // sooner than the answer to a request would.
  const auto repair_bytes = static_cast<size_t>(2 * damaged_pieces_ * wire::kPieceBytes);
  if (pool && terms.sketch && link.time_for(repair_bytes) + 2ms < std::min(rtt, kLongestBurst)) {
    terms.damaged_pieces = static_cast<uint16_t>((static_cast<int>(damaged_pieces_) + 7) / 8 * 8);
  }
  return terms;
}

// A node counts each relay as one of its own with a chance in proportion to that relay's port, and
// turns to the others only when its own are busy. Load then follows port size with no feedback that
// could oscillate. Pools are served first everywhere, and take the nearest.
void Subscriptions::spare_small_ports(std::deque<Contact>& contacts, Instant now) const {
  const auto port_of = [&](const Contact& contact) {
    return contact.advertises(now) ? contact.announcement()->port_mbit : 0.0;
  };
  double largest = 0;
  for (const Contact& contact : contacts) largest = std::max(largest, port_of(contact));
  for (const Contact& contact : contacts) {
    const auto draw = static_cast<double>(wire::siphash({lot_, 0}, bytes_of(contact.id())) % 1000);
    const bool own = draw * largest <= 1000 * port_of(contact);
    for (const transfer::SourcePtr& source : contact.sources())
      source->handicap = own ? 0ms : kHandicap;
  }
}

// Where many nodes are near the same relays, a few milliseconds of distance matter less than the
// queue for the push. So all relays within a span count as equally near, and a lot of the node's
// own decides. The span is the wider the longer the wave of the closest relays. A wave includes the
// backups, so it does not change when nodes swap their first and second relay, and nothing
// oscillates.
Subscriptions::Span Subscriptions::span_of(const std::deque<Contact>& contacts, Instant now) const {
  const auto rtt_of = [&](const Contact& contact) -> Duration {
    const transfer::Source* source = contact.best_source(now);
    return source != nullptr ? rtt_down(contact, *source) : 1h;
  };
  Duration least_rtt = 1h;
  for (const Contact& contact : contacts) least_rtt = std::min(least_rtt, rtt_of(contact));
  Duration longest{};
  for (const Contact& contact : contacts) {
    const auto wave = waves_.find(contact.id());
    if (wave != waves_.end() && rtt_of(contact) <= least_rtt + kAsClose)
      longest = std::max(longest, wave->second);
  }
  return {least_rtt, std::clamp<Duration>((longest - kEvenWave) / 2, 0s, kWidestSpan)};
}

Duration Subscriptions::distance_to(const Contact& contact, Duration rtt, const Span& span) const {
  if (context_.options.pool_key) return rtt;
  const auto draw = static_cast<int64_t>(wire::siphash({lot_, 1}, bytes_of(contact.id())) % 1000);
  return rtt > span.least_rtt + span.width ? rtt : span.least_rtt + span.width * draw / 1000;
}

// A block that comes just after a change of relay finds the node without that relay's pages, and
// is fetched as if it had none. So a follower changes only for a gain that lasts.
bool Subscriptions::stays(const Contact& best, Instant now) {
  const bool challenged = nearest_ != nullptr && !adrift(now) && &best != nearest_ &&
                          waves_.contains(nearest_->id()) && !context_.options.pool_key &&
                          now >= changed_ + kSettling;
  challenged_ = challenged ? std::min(challenged_, now) : kNever;
  return challenged && now < challenged_ + kLoyalty;
}

Duration Subscriptions::wait_for_push(Instant now) const {
  if (context_.options.pool_key || nearest_ == nullptr || adrift(now)) return 0s;
  const auto wave = waves_.find(nearest_->id());
  return wave != waves_.end() ? std::min(wave->second, kLongestWaitForPush) : 0s;
}

void Subscriptions::renew(std::deque<Contact>& contacts, Instant now, bool all) {
  if (!context_.options.pool_key) spare_small_ports(contacts, now);
  wire::List<std::pair<Duration, Contact*>, wire::kMaxRelays> ranked;
  const bool replacing = adrift(now);
  const Span span = span_of(contacts, now);
  for (Contact& contact : contacts) {
    const transfer::Source* source = contact.best_source(now);
    if (source == nullptr || !source->usable) {
      contact.subscribe(std::nullopt, all, now);
      continue;
    }
    // What cut off the first relay, as a hijack does, may have cut off others.
    const bool doubtful = contact.failing(now) || (replacing && !contact.outlived(*nearest_));
    Duration distance = distance_to(contact, rtt_down(contact, *source), span) + source->handicap +
                        (doubtful ? 1s : 0s);
    // A relay keeps its part until another is clearly better.
    if (&contact == nearest_) distance = distance * 7 / 8 - 2ms;
    if (contact.is_pool() ? contact.pushes() : contact.subscribed()) distance -= kIncumbency;
    ranked.emplace_back(distance, &contact);
  }
  if (ranked.empty()) return;
  std::ranges::sort(ranked, {},
                    [](const auto& entry) { return std::pair(entry.first, entry.second->id()); });
  if (stays(*ranked.front().second, now)) {
    const auto first =
        std::ranges::find(ranked, nearest_, [](const auto& entry) { return entry.second; });
    if (first != ranked.end()) std::rotate(ranked.begin(), first, first + 1);
  }
  if (std::exchange(nearest_, ranked.front().second) != ranked.front().second) changed_ = now;
  for (size_t rank = 0; rank < ranked.size(); ++rank) {
    const bool pool = ranked[rank].second->is_pool();
    std::optional<wire::Subscribe> terms;
    if (pool || rank < kNodeNotices) terms = {.backup = !pool};
    if (rank < (pool ? kPoolPushes : kNodePushes))
      terms = pushed_terms(ranked[rank].first + kIncumbency, pool, rank == 0);
    ranked[rank].second->subscribe(terms, all, now);
  }
}

}  // namespace tessera::client
