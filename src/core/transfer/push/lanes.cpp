#include "transfer/push/lanes.h"

#include <boost/container_hash/hash.hpp>

#include "transfer/push/lane_table.h"
#include "wire/neighbour_messages.h"

namespace tessera::transfer {
namespace {

// A parent that has left so many unanswered is dead, out of reach, or knows no lanes.
constexpr uint8_t kMostUnanswered = 2;

// A server has a whole herd up to twice this long after its own stripe.
constexpr Duration kCostOfWaiting = 250ms;
// A move costs four datagrams.
constexpr Duration kLeastGain = 40ms;
constexpr size_t kFirstRanks = 1 + wire::kSpareLanes;

// Lanes seldom all run at once.
constexpr double kLineGain = 1.1;
// The usual block then takes 70 ms. What is measured above this says more of the senders.
constexpr double kMostRate = mbit_to_bytes_per_s(200);
// Only a line that has shown more than this, and has not overflowed, takes it.
constexpr double kWideRate = 2 * kMostRate;
// In each review, so it doubles in two minutes.
constexpr double kCeilingGrowth = 1.006;

bool is_spare(size_t rank) { return rank >= wire::kLanes; }
// A lane must differ from so many first ranks. A spare gives way to any other lane.
size_t rivals_of(size_t rank) { return is_spare(rank) ? wire::kCodedStripes : wire::kLanes; }

// Terms go to every parent, so they follow only large changes.
void follow(uint32_t& stated, double actual) {
  if (actual > 1.5 * stated || actual < stated / 1.25)
    stated = static_cast<uint32_t>(std::min<double>(actual, UINT32_MAX));
}

// A hijack may cut a client off from most of its neighbours, and their polls show that first.
bool answers(const Parent& parent) {
  const uint32_t misses = parent.source->neighbour ? parent.source->path.misses() : 0;
  return parent.unanswered + misses < kMostUnanswered &&
         (misses == 0 || !parent.told.lanes.empty());
}

// Until its first byte of a small object, from when the relays have that.
Duration distance_of(const Parent& parent) {
  return parent.source->path.rtt() / 2 +
         (std::min<int>(parent.said.hops, 1) + parent.strikes) * kCostOfWaiting / 2;
}

}  // namespace

uint8_t owned_stripe(const wire::Endpoint& address) {
  const uint8_t host = address.address[wire::is_ipv4(address) ? 15 : 7];
  return (wire::SipHash({}).add(wire::network_of(address)).finish(8) + host) % wire::kCodedStripes;
}

ParentPtr Lanes::parent_at(const Source& source) const {
  const auto found = std::ranges::find_if(
      parents_, [&](const ParentPtr& parent) { return parent->source.get() == &source; });
  return found != parents_.end() ? *found : nullptr;
}

bool Lanes::bring(const StripeLayout& layout) const {
  size_t lanes = 0;
  for (const ParentPtr& parent : parents_) {
    if (parent->said.granted > 0 && parent->source->path.misses() == 0)
      lanes += lanes_in_use(parent->granted(), layout).size();
  }
  return takes(terms_, layout) && 2 * lanes >= layout.needed;
}

Duration Lanes::load(const StripeLayout& layout) const {
  Duration sum{};
  for (const Choice& lane : std::span(lanes_).first(wire::kLanes))
    sum += lane.parent ? lane.parent->said.load_ms * 1ms : 0ms;
  return std::min<Duration>(sum / wire::kLanes * layout.sent_bytes() / kUsualStripeBytes,
                            LaneTable::kMostLoad);
}

void Lanes::on_held(const Source& from, const wire::LanesHeld& held) {
  const ParentPtr parent = parent_at(from);
  if (!parent || held.serial != parent->told.serial) return;
  parent->said = held;
  parent->answered = true;
  parent->unanswered = 0;
}

void Lanes::on_flood(double bytes_per_s, Instant now) {
  line_->on_flood(bytes_per_s, now);
  ceiling_ = std::min(bytes_per_s, kbit_to_bytes_per_s(terms_.line_kbit) / 2);
}

void Lanes::update_parents(const Needs& needs, Instant now) {
  const auto is_offered = [&](const SourcePtr& source) {
    return source->usable && !source->lied &&
           (source == needs.relay || std::ranges::count(needs.neighbours, source) > 0);
  };
  for (Choice& lane : lanes_) {
    if (lane.parent && !is_offered(lane.parent->source)) lane = {};
  }
  // What is known against a former parent lasts as long as a lane would have. Others wait for a
  // server's lane at its relay, so that is tried again sooner.
  std::erase_if(parents_, [&](const ParentPtr& parent) {
    const Source& source = *parent->source;
    const bool is_back =
        parent->unanswered >= kMostUnanswered && source.delivered > parent->told_at;
    const Duration memory = source.neighbour ? wire::kWatchLife : wire::kSubscriptionLife / 3;
    return (parent->told_at == kLongAgo ? !is_offered(parent->source)
                                        : is_back || now >= parent->told_at + memory) &&
           std::ranges::count(lanes_, parent, &Choice::parent) == 0;
  });
  const auto add = [&](const SourcePtr& source) {
    if (source && is_offered(source) && !parent_at(*source))
      parents_.push_back(
          std::make_shared<Parent>(Parent{source, owned_stripe(source->channel.path.remote)}));
  };
  add(needs.relay);
  std::ranges::for_each(needs.neighbours, add);

  // A neighbour that has not been asked is taken to be as busy as the others.
  uint32_t loads_ms = 0;
  uint32_t known = 0;
  for (const Choice& lane : lanes_) {
    if (!lane.parent || !lane.parent->answered || !lane.parent->source->neighbour) continue;
    loads_ms += std::min(lane.parent->said.load_ms, wire::to_wire_ms(LaneTable::kMostLoad * 3 / 4));
    ++known;
  }
  for (const ParentPtr& parent : parents_) {
    if (parent->told_at != kLongAgo || !parent->source->neighbour) continue;
    parent->said.load_ms = static_cast<uint16_t>(loads_ms / std::max(known, 1U));
    parent->said.lane_us =
        static_cast<uint32_t>(1e6 * kUsualStripeBytes / parent->source->path.rate());
  }
}

// The parent's own if that is free. Otherwise one that the fewest others could bring at once.
uint8_t Lanes::stripe_for(size_t rank, const Parent& parent, const Needs& needs) const {
  if (rank == 0 && needs.owned) return *needs.owned;
  constexpr size_t kTaken = SIZE_MAX;
  std::array<size_t, wire::kCodedStripes> owners{};
  for (const ParentPtr& each : parents_) ++owners.at(each->owned);
  for (size_t other = 0; other < rivals_of(rank); ++other) {
    if (other != rank && lanes_[other].parent) owners.at(lanes_[other].stripe) = kTaken;
  }
  if (needs.owned) owners.at(*needs.owned) = kTaken;
  if (parent.source->neighbour && owners.at(parent.owned) != kTaken) return parent.owned;
  if (const Choice& held = lanes_[rank]; held.parent && owners.at(held.stripe) != kTaken)
    return held.stripe;
  return static_cast<uint8_t>(std::ranges::min_element(owners) - owners.begin());
}

// Nothing if that parent cannot have the lane.
std::optional<Duration> Lanes::cost_of(size_t rank, const Choice& choice,
                                       const Needs& needs) const {
  const Parent& parent = *choice.parent;
  const Source& source = *parent.source;
  const wire::LanesHeld& said = parent.said;
  const auto rivals = std::span(lanes_).first(rivals_of(rank));
  const ptrdiff_t others = std::ranges::count(rivals, choice.parent, &Choice::parent) -
                           (lanes_[rank].parent == choice.parent ? 1 : 0);
  if (is_spare(rank) && (others > 0 || !parent.forwards(choice.stripe))) return std::nullopt;
  const ptrdiff_t more = others + 1 - said.granted;
  const Duration queue =
      (more > 0 ? said.load_ms : said.place_ms) * 1ms + more * said.lane_us * 1us;
  if (!source.usable || source.lied || !answers(parent) ||
      (!source.neighbour && parent.source != needs.relay) ||
      queue > LaneTable::kMostLoad + (more > 0 ? 0s : kCostOfWaiting))
    return std::nullopt;
  if (parent.source == needs.relay && rank == 0) return -kCostOfWaiting;
  const int waits = (parent.forwards(choice.stripe) ? 0 : 2) +
                    (needs.owned && said.hops > 0 ? 1 : 0) + 2 * std::max(parent.strikes - 1, 0);
  // Lanes at one parent fail together.
  return source.path.rtt() / 2 + queue + waits * kCostOfWaiting + others * kLeastGain;
}

void Lanes::choose(size_t rank, const Needs& needs) {
  Choice best;
  Duration least = Duration::max();
  for (const ParentPtr& parent : parents_) {
    const Choice choice{parent, stripe_for(rank, *parent, needs)};
    const std::optional<Duration> cost = cost_of(rank, choice, needs);
    const Duration bonus = parent == lanes_[rank].parent ? kLeastGain : 0s;
    if (cost && *cost - bonus < least) std::tie(best, least) = std::pair(choice, *cost - bonus);
  }
  for (Choice& spare : std::span(lanes_).subspan(wire::kLanes)) {
    if (best.parent && (spare.parent == best.parent || spare.stripe == best.stripe)) spare = {};
  }
  lanes_[rank] = best;
}

size_t Lanes::ranks(const Needs& needs) const {
  if (needs.owned && needs.object == wire::Object::head && !is_narrow(terms_))
    return wire::kCodedStripes;
  return wire::kLanes + (is_wide(terms_) ? 1 : 0);
}

void Lanes::promote_nearest(size_t first_rank) {
  for (size_t rank = first_rank; rank < kFirstRanks; ++rank) {
    const auto distance = [&](const Choice& lane) -> Duration {
      if (!lane.parent) return Duration::max();
      const bool stays = &lane == &lanes_[rank];
      const auto beside = std::count_if(&lanes_[0], &lanes_[kFirstRanks], [&](const Choice& each) {
        return &each != &lanes_[rank] && each.parent == lane.parent;
      });
      return distance_of(*lane.parent) + beside * LaneTable::kMostLoad - (stays ? kLeastGain : 0s);
    };
    std::swap(lanes_[rank],
              *std::ranges::min_element(std::span(lanes_).subspan(rank), {}, distance));
  }
}

void Lanes::update_terms(const Needs& needs) {
  terms_.object = needs.object;
  terms_.passed_on = !needs.owned ? 0 : needs.relay ? 1 : wire::kLanes;
  ceiling_ = std::min(ceiling_ * kCeilingGrowth, kMostRate);
  const double measured = line_->shared_rate();
  const bool wide = ceiling_ == kMostRate && measured > (is_wide(terms_) ? 1 : 1.25) * kWideRate;
  const double line = wide ? kWideRate : std::min(measured, ceiling_);
  follow(terms_.line_kbit, kLineGain * line / 125);
  follow(terms_.least_bytes, needs.least_bytes);
  // Stripes that are too slow to be waited for would only take thin parents from the requests.
  // A power of two seldom changes.
  double supply = 0;
  for (const ParentPtr& parent : parents_) {
    if (std::ranges::count(lanes_, parent, &Choice::parent) == 0) continue;
    supply += std::min(1e6 * kUsualStripeBytes / std::max(parent->said.lane_us, 1U),
                       parent->source->by_stream() ? parent->source->path.rate() : HUGE_VAL);
  }
  const double most = kbit_to_bytes_per_s(terms_.line_kbit) * to_seconds(kLongestObject) / 2;
  terms_.most_bytes = static_cast<uint32_t>(
      std::min(most, std::exp2(std::floor(std::log2(1 + supply * to_seconds(kLongestObject))))));
}

void Lanes::tell(Parent& parent, Instant now) {
  wire::HoldLanes hold{parent.told.serial, terms_};
  for (uint8_t rank = 0; const Choice& lane : lanes_) {
    if (lane.parent.get() == &parent) hold.lanes.push_back({rank, lane.stripe});
    ++rank;
  }
  wire::Channel& channel = parent.source->channel;
  const bool differs = hold.lanes != parent.told.lanes;
  // Two renewals in a row may be lost.
  const Duration life = parent.source->neighbour ? wire::kWatchLife : wire::kSubscriptionLife;
  // Small objects are no matter for the later ranks.
  wire::LaneTerms known = parent.told.terms;
  if (lanes_in_use({hold.lanes.data(), hold.lanes.size()},
                   StripeLayout(std::max({known.least_bytes, terms_.least_bytes, 1U})))
          .empty())
    known.least_bytes = terms_.least_bytes;
  const bool renews =
      !hold.lanes.empty() && (hold.terms != known || now >= parent.told_at + life / 3 ||
                              channel.session.secret.k0 != parent.told_in.secret.k0);
  const bool repeats =
      !hold.lanes.empty() && parent.unanswered > 0 && parent.unanswered < kMostUnanswered;
  if (!differs && !renews && !repeats) return;
  if (differs) ++hold.serial;
  parent.answered &= !differs && parent.unanswered == 0;
  parent.told = hold;
  parent.told_in_before = parent.former_session();
  parent.told_at = now;
  parent.told_in = channel.session;
  if (!hold.lanes.empty()) ++parent.unanswered;
  if (hold.lanes.empty()) parent.said.granted = 0;
  channel.send(hold);
}

// Of all that decides the choice, but for round trips: those count anew with each renewal.
uint64_t Lanes::digest(const Needs& needs) const {
  size_t digest = ranks(needs);
  for (const ParentPtr& parent : parents_) {
    const Source& source = *parent->source;
    const wire::LanesHeld& said = parent->said;
    boost::hash_combine(
        digest, std::tuple(parent->told_at.time_since_epoch().count(), parent->owned,
                           parent->strikes, answers(*parent), said.granted, said.hops, said.load_ms,
                           source.usable, source.lied, parent->source == needs.relay));
  }
  return digest;
}

void Lanes::review(const Needs& needs, bool busy, Instant now) {
  if (!busy) {
    update_parents(needs, now);
    if (const uint64_t facts = digest(needs); std::exchange(chosen_by_, facts) != facts) {
      std::ranges::fill(std::span(lanes_).subspan(ranks(needs)), Choice{});
      for (size_t rank = 0; rank < ranks(needs); ++rank) choose(rank, needs);
      promote_nearest(needs.owned ? 1 : 0);
    }
    update_terms(needs);
  }
  for (const ParentPtr& parent : parents_) {
    if (needs.may_send()) tell(*parent, now);
  }
}

void Lanes::check() const {
  [[maybe_unused]] std::array<bool, wire::kCodedStripes> taken{};
  for ([[maybe_unused]] const Choice& lane : lanes_)
    assert(!lane.parent || !std::exchange(taken.at(lane.stripe), true));
}

}  // namespace tessera::transfer
