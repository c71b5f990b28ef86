#include "neighbours/enlister.h"

namespace tessera::neighbours {

// Two renewals in a row may fail.
constexpr Duration kRenewal = wire::kListingLife * 3 / 10;

// A relay may challenge at each new tip, and anyone on the path may repeat that.
constexpr Duration kLeastAnswerGap = 20ms;

// A port on [::] takes both families.
std::vector<RelayPath> Enlister::paths(Instant now) const {
  std::vector<RelayPath> paths = setup_.host.relay_paths(now);
  std::erase_if(paths, [&](const RelayPath& each) {
    const wire::Path& path = each.source->channel.path;
    const bool takes =
        is_ipv4(port_) == is_ipv4(path.remote) || (!is_ipv4(port_) && is_wildcard(port_));
    return !takes || setup_.local_for(path.remote) != path.local;
  });
  return paths;
}

void Enlister::on_challenge(wire::RelayId relay, const wire::Endpoint& from,
                            const wire::Challenge& challenge, Instant now) {
  const auto standing = standings_.find({relay, is_ipv4(from)});
  if (standing == standings_.end() || now < standing->second.challenged + kLeastAnswerGap) return;
  standing->second = {.ask_at = now + kRenewal, .challenged = now};
  for (const auto& [id, source] : paths(now)) {
    if (id != relay || is_ipv4(source->channel.path.remote) != is_ipv4(from)) continue;
    source->channel.send_twice(wire::Enlist{port_, mbit_, challenge.answer});
  }
}

void Enlister::advance(Instant now) {
  if (now < look_at_) return;
  look_at_ = now + 500ms;
  for (const auto& [relay, source] : paths(now)) {
    Standing& standing = standings_[{relay, is_ipv4(source->channel.path.remote)}];
    if (now < standing.ask_at) continue;
    source->channel.send(wire::Enlist{port_, mbit_});
    const Duration retry = source->path.timeout() * (1 << std::min(standing.unanswered++, 10U));
    standing.ask_at = now + std::min(retry, kRenewal);
  }
}

size_t Enlister::listed_at(Instant now) const {
  uint64_t relays = 0;
  for (const auto& [key, standing] : standings_) {
    if (now < standing.challenged + wire::kListingLife) relays |= uint64_t{1} << key.first;
  }
  return std::popcount(relays);
}

}  // namespace tessera::neighbours
