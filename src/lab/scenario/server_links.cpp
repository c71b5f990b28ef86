#include "scenario/server_links.h"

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
  relax([&](uint32_t server, const Link& link) {
    Spans& has = own[link.client];
    if (has.covers({-kForever / 2, kForever})) return false;
    Spans more = has | (own[server] & link.open[static_cast<size_t>(through)]);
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
    }
  }
  return fewer;
}

}  // namespace tessera::scenario
