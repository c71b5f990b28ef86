#include "client/next_hops.h"

#include "client/timers.h"

namespace tessera::client {
namespace {

using neighbours::Hop;
using neighbours::Neighbour;

constexpr uint32_t kDirect = wire::Ways::kDirect;
// A client with no route tries each carrier once in this time.
constexpr Duration kWaysLife = static_cast<int>(kPeriodsPerSweep) * kPollPeriod;

bool works(const transfer::Source& source) { return source.usable && source.path.misses() <= 1; }

}  // namespace

wire::Ways NextHops::ways() const {
  wire::Ways ways;
  for (const Contact& contact : contacts_) {
    const wire::RelayId relay = contact.id();
    for (const transfer::SourcePtr& source : contact.sources()) {
      // Nothing tells how many carriers follow its own.
      if (works(*source)) ways.raise(relay, contact.carrier_of(*source) ? 1 : kDirect);
    }
    for (const auto& member : neighbours_.neighbourhood().members()) {
      if (ways.nearness(relay) >= kDirect - 1) break;
      const uint32_t its = member->ways.nearness(relay);
      if (its > ways.nearness(relay) + 1 && works(*member->source)) ways.raise(relay, its - 1);
    }
  }
  return ways;
}

std::vector<wire::Path> NextHops::leads_to(const Contact& contact, Instant now) const {
  std::vector<wire::Path> leads;
  const auto asked = asked_.find(contact.id());
  const auto is_direct = [&](const transfer::SourcePtr& each) {
    return works(*each) && !contact.carrier_of(*each);
  };
  if (asked == asked_.end() || now >= asked->second + 2 * kWaysLife ||
      std::ranges::any_of(contact.sources(), is_direct))
    return leads;
  for (const auto& member : neighbours_.neighbourhood().members()) {
    if (works(*member->source) && member->ways.nearness(contact.id()) == kDirect) return {};
    if (!works(*member->source) && !is_stand_in(member->address()))
      leads.push_back(member->source->channel.path);
  }
  return leads;
}

Neighbour* NextHops::nearest_to(const wire::Way& way, const wire::Endpoint& sender) const {
  const uint32_t least = std::clamp<uint32_t>(way.carriers, 1, kDirect);
  const auto merit = [&](const Neighbour& each) {
    return std::tuple(each.ways.nearness(way.relay), &each == neighbours_.chain().guide(),
                      -each.source->path.rtt());
  };
  Neighbour* nearest = nullptr;
  for (const auto& member : neighbours_.neighbourhood().members()) {
    if (member->ways.nearness(way.relay) >= least && works(*member->source) &&
        host_of(member->address()) != host_of(sender) &&
        (nearest == nullptr || merit(*member) > merit(*nearest)))
      nearest = member.get();
  }
  return nearest;
}

std::optional<Hop> NextHops::toward(const wire::CarriedHead& head, const wire::Endpoint& sender,
                                    Instant now) {
  const auto contact = std::ranges::find(contacts_, head.way.relay, &Contact::id);
  if (contact == contacts_.end()) return std::nullopt;
  asked_[contact->id()] = now;
  const auto cost = [&](const transfer::SourcePtr& source) {
    return std::tuple(is_ipv4(source->channel.path.remote) != is_ipv4(head.from), !source->usable,
                      source.get() != contact->best_source(now));
  };
  const auto best = std::ranges::min_element(contact->sources(), {}, cost);
  const transfer::Source* own =
      best != contact->sources().end() && !std::get<0>(cost(*best)) ? best->get() : nullptr;
  const std::optional<wire::Path> carrier =
      own != nullptr && own->usable ? contact->carrier_of(*own) : std::nullopt;
  const bool own_works = own != nullptr && works(*own);

  Neighbour* next = own_works && !carrier ? nullptr : nearest_to(head.way, sender);
  if (next == nullptr && !own_works) next = neighbours_.chain().guide();
  if (next != nullptr && (!own_works || next->ways.nearness(head.way.relay) == kDirect)) {
    if (now >= next->ways_told + kWaysLife)
      neighbours_.neighbourhood().poll_within(*next, kWaysLife);
    return Hop{next->source->channel.path};
  }
  if (own == nullptr) return std::nullopt;
  if (own_works && !carrier && contact->carry_toward(now)) contacts_due_ = kLongAgo;
  return Hop{carrier.value_or(own->channel.path), !carrier};
}

}  // namespace tessera::client
