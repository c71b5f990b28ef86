#include "scenario/server_links.h"

#include <algorithm>
#include <ranges>

namespace tessera::scenario {

void ServerLinks::add(uint32_t server, Link link) {
  is_server_[server] = true;
  links_[link.client].emplace_back(server, std::move(link));
}

// Only servers pass anything on. They settle first, and then each other client is visited once.
void ServerLinks::relax(const std::function<bool(uint32_t, const Link&)>& improves) const {
  std::vector<uint32_t> improved_in(links_.size());  // By server: the last such round.
  for (uint32_t round = 1, last_with_news = 0; round == last_with_news + 1; ++round) {
    for (uint32_t client = 0; client < links_.size(); ++client) {
      if (!is_server_[client]) continue;
      for (const auto& [server, link] : links_[client]) {
        if (improved_in[server] + 1 >= round && improves(server, link))
          last_with_news = improved_in[client] = round;
      }
    }
  }
  for (uint32_t client = 0; client < links_.size(); ++client) {
    if (is_server_[client]) continue;
    for (const auto& [server, link] : links_[client]) improves(server, link);
  }
}

std::vector<Spans> ServerLinks::extend(std::vector<Spans> own, Through through) const {
  return extend(std::move(own), {through}, std::nullopt);
}

std::vector<Spans> ServerLinks::extend(const Own& own, uint32_t relays, Use use) const {
  const auto has_one_way = [](const auto& entry) { return !entry.second.one_way.empty(); };
  // Otherwise every relay's way is along the same links, and one pass serves them all.
  const bool by_relay = use.one_way && std::ranges::any_of(std::views::join(links_), has_one_way);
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
    if ((link.hidden && !use.hidden) || has.covers({-kForever / 2, kForever}) ||
        has.includes(own[server]))
      return false;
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
  std::vector<Spans> by_server(links_.size());
  for (uint32_t server = 0; server < links_.size(); ++server) {
    if (is_server_[server]) by_server[server] = counts(server);
  }
  for (auto& [server, link] : std::views::join(fewer.links_)) {
    const Spans& moments = by_server[server];
    for (Spans& open : link.open) open = open & moments;
    for (std::array<Spans, 2>& pair : link.one_way) pair = {pair[0] & moments, pair[1] & moments};
  }
  return fewer;
}

}  // namespace tessera::scenario
