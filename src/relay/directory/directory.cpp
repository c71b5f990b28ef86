#include "directory/directory.h"

#include <boost/container/small_vector.hpp>

namespace tessera::directory {
namespace {

using wire::Network;

// No one server counts for more in the total.
constexpr uint32_t kMostMbit = 1000;
// Each of so many candidates is weighed for a place in a sample.
constexpr size_t kCandidatesPerPlace = 4;

// 1 at first, and one more after each of ten minutes, four hours and four days.
double weight_of(Duration listed_for) {
  return 1 + (listed_for >= 10min) + (listed_for >= 4h) + (listed_for >= 96h);
}

// An IPv6 host is a /64.
uint64_t host_word(const wire::Endpoint& port) { return address_word(port, is_ipv4(port) ? 1 : 0); }

size_t count_at_host(const auto& servers, const wire::Endpoint& port) {
  return std::ranges::count(servers, host_word(port),
                            [](const auto& each) { return host_word(each.port); });
}

// The place of a server, drawn by host and then among that host's.
size_t draw_from(const auto& servers, uint64_t lot) {
  wire::List<std::pair<uint64_t, size_t>, Directory::kMostInNetwork> by_host;
  for (const auto& server : servers) by_host.emplace_back(host_word(server.port), by_host.size());
  std::ranges::sort(by_host);
  wire::List<size_t, Directory::kMostInNetwork + 1> starts;
  for (size_t i = 0; i < by_host.size(); ++i) {
    if (i == 0 || by_host[i].first != by_host[i - 1].first) starts.push_back(i);
  }
  const size_t hosts = starts.size();
  starts.push_back(by_host.size());
  const size_t host = lot % hosts;
  return by_host[starts[host] + lot / hosts % (starts[host + 1] - starts[host])].second;
}

// Visits up to `count` entries from `place` on, round the end.
template <class Ring, class Visit>
void walk(const Ring& ring, uint64_t place, size_t count, Visit visit) {
  auto at = ring.lower_bound(place);
  for (size_t step = 0; step < std::min(count, ring.size()); ++step, ++at) {
    if (at == ring.end()) at = ring.begin();
    visit(*at);
  }
}

}  // namespace

// One list of a sample: candidates in order, each with the networks that it may be drawn from.
class Directory::Draw {
 public:
  Draw(const Directory& directory, Network asker, uint64_t id, Instant now)
      : directory_(directory), asker_(asker), id_(id), now_(now) {}

  void add(const Listed& listed) {
    const auto& [network, servers] = listed;
    const double rank = static_cast<double>(candidates_.size() + 1);
    candidates_.push_back(
        {{rank / weight_of(now_ - servers.front().listed), rank}, network, &servers});
  }

  // One server of each network, and then further ones while there is room.
  template <class List>
  void fill(List& list, const wire::NeighbourList& taken) {
    std::ranges::sort(candidates_, {}, &Candidate::turn);
    for (size_t round = 0; round < kMostInNetwork; ++round) {
      for (const auto& [turn, network, servers] : candidates_) {
        if (list.size() == list.capacity()) return;
        if (round >= servers->size()) continue;
        const size_t first = draw_from(*servers, directory_.hash(asker_, network));
        const Server& server = (*servers)[(first + round) % servers->size()];
        if (server.owner != id_ && std::ranges::count(taken.near, server.port) == 0 &&
            std::ranges::count(taken.far, server.port) == 0) {
          list.push_back(server.port);
        }
      }
    }
  }

 private:
  struct Candidate {
    std::pair<double, double> turn;
    Network network;
    const std::vector<Server>* servers;
  };

  const Directory& directory_;
  Network asker_;
  uint64_t id_;
  Instant now_;
  boost::container::small_vector<Candidate, 32> candidates_;
};

uint64_t Directory::hash(uint64_t a, uint64_t b) const {
  return wire::SipHash(secret_).add(a).add(b).finish(2 * sizeof a);
}

uint64_t Directory::place_of_as(Network network) const {
  if (const auto as = map_ ? map_->find(network) : std::nullopt) return hash(*as, 1);
  return hash(network >> ((network & wire::kIpv4Network) != 0 ? 32 : 16), 2);
}

void Directory::enter(const Listed& listed) {
  const Network network = listed.first;
  ring_for(network)[place_of_as(network)][hash(network, 3)] = &listed;
}

void Directory::set_map(std::shared_ptr<const AsMap> map) {
  map_ = std::move(map);
  rings_ = {};
  for (const Listed& listed : networks_) enter(listed);
}

bool Directory::add(const wire::Endpoint& port, uint64_t owner, uint32_t mbit, Instant now,
                    uint8_t turned_away_percent) {
  const Network network = network_of(port);
  if (size_ == most_servers_ && !networks_.contains(network)) return false;
  std::vector<Server>& servers = networks_[network];
  auto server = std::ranges::find(servers, port, &Server::port);
  if (server == servers.end()) {
    if (size_ == most_servers_ || servers.size() == kMostInNetwork) {
      // The host with most gives up its newest.
      const auto held = [&](const Server& each) { return count_at_host(servers, each.port); };
      const auto newest = std::ranges::max_element(servers.rbegin(), servers.rend(), {}, held);
      if (held(*newest) < count_at_host(servers, port) + 2) return false;
      total_mbit_ -= newest->mbit;
      servers.erase(std::prev(newest.base()));
      --size_;
    }
    if (servers.empty()) enter(*networks_.find(network));
    server = servers.insert(servers.end(), {.port = port, .listed = now});
    ++size_;
  }
  mbit = std::min(mbit, kMostMbit);
  total_mbit_ = total_mbit_ - std::exchange(server->mbit, mbit) + mbit;
  server->owner = owner;
  server->turned_away_percent = std::min<uint8_t>(turned_away_percent, 100);
  server->expires = now + wire::kListingLife;
  return true;
}

double Directory::turned_away_percent() const {
  double mean = 0;
  for (const auto& [network, servers] : networks_) {
    for (const Server& server : servers)
      mean += server.turned_away_percent / static_cast<double>(servers.size() * networks_.size());
  }
  return mean;
}

template <class Predicate>
void Directory::remove_if(Predicate predicate) {
  std::erase_if(networks_, [&](const auto& entry) {
    const Network network = entry.first;
    std::vector<Server>& servers = networks_.at(network);
    size_ -= std::erase_if(servers, [&](const Server& server) {
      if (!predicate(server)) return false;
      total_mbit_ -= server.mbit;
      return true;
    });
    if (!servers.empty()) return false;
    const auto as = ring_for(network).find(place_of_as(network));
    as->second.erase(hash(network, 3));
    if (as->second.empty()) ring_for(network).erase(as);
    return true;
  });
}

// Lets those expire that are furthest down their AS's list, until a quarter of the table is free.
void Directory::trim() {
  std::vector<std::pair<size_t, Server*>> ranked;
  for (const AsRing& ring : rings_) {
    for (const auto& [place, networks] : ring) {
      std::vector<Server*> of_as;
      for (const auto& [key, listed] : networks) {
        for (Server& server : networks_.at(listed->first)) of_as.push_back(&server);
      }
      std::ranges::stable_sort(of_as, {}, &Server::listed);
      for (size_t rank = 0; rank < of_as.size(); ++rank) ranked.emplace_back(rank, of_as[rank]);
    }
  }
  const auto kept = ranked.begin() + static_cast<ptrdiff_t>(most_servers_ * 3 / 4);
  std::ranges::nth_element(ranked, kept, {}, [](const auto& entry) {
    return std::pair(entry.first, entry.second->listed);
  });
  for (auto entry = kept; entry != ranked.end(); ++entry) entry->second->expires = kLongAgo;
}

void Directory::sweep(Instant now) {
  if (size_ > trimmed_from(most_servers_)) trim();
  remove_if([&](const Server& server) { return server.expires <= now; });
}

// Of the same family, in order of the prefix that they share with it.
std::vector<const Directory::Listed*> Directory::closest_to(Network network, size_t count) const {
  std::vector<const Listed*> closest;
  auto above = networks_.lower_bound(network);
  auto below = std::make_reverse_iterator(above);
  while (closest.size() < count) {
    const Network up = above != networks_.end() ? above->first ^ network : UINT64_MAX;
    const Network down = below != networks_.rend() ? below->first ^ network : UINT64_MAX;
    if (std::min(up, down) >= wire::kIpv4Network) break;
    closest.push_back(up < down ? &*above++ : &*below++);
  }
  return closest;
}

void Directory::sample(const wire::Endpoint& asker, uint64_t id, wire::NeighbourList& list,
                       Instant now) const {
  const Network own = network_of(asker);
  const AsRing& ring = rings_[own >> wire::kNetworkBits];
  const auto own_as = ring.find(place_of_as(own));
  const uint64_t place = hash(own, 4);

  Draw near(*this, own, id, now);
  const size_t near_candidates = kCandidatesPerPlace * list.near.capacity();
  if (!map_ || !map_->find(own)) {
    for (const Listed* listed : closest_to(own, near_candidates)) near.add(*listed);
  } else if (own_as != ring.end()) {
    walk(own_as->second, place, near_candidates, [&](const auto& at) { near.add(*at.second); });
  }
  near.fill(list.near, list);

  // Where there are few ASes, each gives several networks.
  Draw far(*this, own, id, now);
  const size_t far_candidates = kCandidatesPerPlace * list.far.capacity();
  for (size_t round = 0; round * ring.size() < list.far.capacity() && !ring.empty(); ++round) {
    walk(ring, hash(own, 5), far_candidates, [&](const auto& as) {
      if (ring.size() > list.far.capacity() && own_as != ring.end() && &as == &*own_as) return;
      // Most ASes have one.
      const uint64_t lot = as.second.size() > 1 ? hash(place, as.first + round) : 0;
      walk(as.second, lot, 1, [&](const auto& at) { far.add(*at.second); });
    });
  }
  far.fill(list.far, list);
}

}  // namespace tessera::directory
