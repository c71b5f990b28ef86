#include "slowpath/mesh/detours.h"

namespace tessera::slowpath {
namespace {

// Relays that restart together ask together. On a roster of eight this lets four through at once.
constexpr Duration kBurst = 500ms;

}  // namespace

bool Detours::is_new(const wire::Detour& detour) {
  const uint64_t mark = wire::siphash({}, detour.datagram);
  if (std::ranges::find(seen_, mark) != seen_.end()) return false;
  seen_.push_back(mark);
  return true;
}

Detours::Ways Detours::take_ways(const Peer& to, const Peer& from, Lane lane, Instant now) {
  transfer::Pacer& pacer = pacers_.try_emplace({to.id, lane}, kRate).first->second;
  if (pacer.free_at() > now + kBurst) {
    context_.count("detours_over_rate");
    return {};
  }
  Ways ways;
  for (auto& [id, peer] : mesh_.peers()) {
    if (peer.heard() && id != to.id && id != from.id) ways.push_back(&peer);
  }
  while (ways.size() > kMostWays)
    ways.erase(ways.begin() + static_cast<ptrdiff_t>(context_.random() % ways.size()));
  pacer.charge(ways.size() * mesh_.peers().size(), now);  // A target has its share of the rate.
  return ways;
}

void Detours::pass_on(wire::LongDetour passed, const Peer& from, Instant now) {
  const auto found = mesh_.peers().find(passed.detour.to);
  if (found == mesh_.peers().end() || !is_new(passed.detour)) return;
  Peer& to = found->second;
  if (!to.paths.empty()) to.channel().send(passed.detour);
  if (!to.falters(now) || passed.hops >= kMostHops - 1) return;
  ++passed.hops;
  const bool asks = wire::type_of(passed.detour.datagram) == wire::Type::inquiry;
  for (Peer* way : take_ways(to, from, asks ? Lane::passing_questions : Lane::passing_answers, now))
    way->channel().send(passed);
}

}  // namespace tessera::slowpath
