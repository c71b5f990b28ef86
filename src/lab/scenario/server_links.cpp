#include "scenario/server_links.h"

#include <algorithm>
#include <deque>
#include <numeric>

namespace tessera::scenario {

void ServerLinks::relax(const std::function<bool(uint32_t, const Link&)>& improves) const {
  std::deque<uint32_t> waiting(links_.size());
  std::iota(waiting.begin(), waiting.end(), 0);
  std::vector<bool> waits(links_.size(), true);
  for (; !waiting.empty(); waiting.pop_front()) {
    const uint32_t server = waiting.front();
    waits[server] = false;
    for (const Link& link : links_[server]) {
      if (!improves(server, link) || waits[link.client]) continue;
      waits[link.client] = true;
      waiting.push_back(link.client);
    }
  }
}

std::vector<Spans> ServerLinks::extend(std::vector<Spans> own, Through through) const {
  return extend(std::move(own), {through}, std::nullopt);
}

std::vector<Spans> ServerLinks::extend(const Own& own, uint32_t relays, Use use) const {
  const auto has_one_way = [](const std::vector<Link>& links) {
    return std::ranges::any_of(links, [](const Link& link) { return !link.one_way.empty(); });
  };
  // Otherwise every relay's way is along the same links, and one pass serves them all.
  const bool by_relay = use.one_way && std::ranges::any_of(links_, has_one_way);
  std::vector<Spans> all;
  for (uint32_t relay = 0; relay < relays; ++relay) {
    std::vector<Spans> its = own(relay);
    all.resize(its.size());
    if (std::ranges::all_of(its, &Spans::empty)) continue;
    if (by_relay) its = extend(std::move(its), use, relay);
    for (size_t client = 0; client < its.size(); ++client) all[client] |= its[client];
  }
  return by_relay ? all : extend(std::move(all), use, std::nullopt);
}

std::vector<Spans> ServerLinks::extend(std::vector<Spans> own, Use use,
                                       std::optional<uint32_t> relay) const {
  const auto through = static_cast<size_t>(use.through);
  relax([&](uint32_t server, const Link& link) {
    Spans& has = own[link.client];
    if ((link.hidden && !use.hidden) || has.covers({-kForever / 2, kForever})) return false;
    Spans more = has | (own[server] & link.open[through]);
    if (relay && !link.one_way.empty()) more |= own[server] & link.one_way[*relay][through];
    if (more == has) return false;
    has = std::move(more);
    return true;
  });
  return own;
}

ServerLinks ServerLinks::restricted(const std::function<Spans(uint32_t)>& counts) const {
  ServerLinks fewer = *this;
  for (uint32_t server = 0; server < links_.size(); ++server) {
    if (links_[server].empty()) continue;
    const Spans moments = counts(server);
    for (Link& link : fewer.links_[server]) {
      for (Spans& open : link.open) open = open & moments;
      for (std::array<Spans, 2>& pair : link.one_way) pair = {pair[0] & moments, pair[1] & moments};
    }
  }
  return fewer;
}

}  // namespace tessera::scenario
