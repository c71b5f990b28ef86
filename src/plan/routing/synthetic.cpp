#include "routing/synthetic.h"

#include <algorithm>
#include <cassert>
#include <cmath>
#include <numeric>
#include <random>
#include <unordered_set>

#include "routing/sweep.h"

namespace tessera::routing {
namespace {

// The constants are fitted to CAIDA's graph of September 2025: `tessera-plan topology` compares.
constexpr Asn kFirstAsn = 4'200'000'001;
constexpr uint32_t kTierOne = 16;        // No providers; all peer with each other.
constexpr double kTransitShare = 0.185;  // May have customers. The smallest end up with none.
constexpr double kTransitSkew = 0.85;    // The r-th transit AS attracts customers as (r + 3)^-skew.
// Chances of 1, 2, 3... providers.
constexpr std::array kEdgeProviders{47.0, 34.0, 11.0, 4.0, 2.0, 1.0, 0.5, 0.5};
constexpr std::array kTransitProviders{20.0, 27.0, 20.0, 12.0, 8.0, 6.0, 4.0, 3.0};
// Chances that an AS peers at all.
constexpr double kEdgePeers = 0.17;
constexpr double kTransitPeers = 0.62;
constexpr double kPeeringsPerAs = 5.0;  // Drawn; repeats are dropped and exchanges add more.
constexpr double kPeeringSkew = 0.85;   // The r-th keenest AS peers as (r + 3)^-skew.
// Beside the smallest transit AS. The few keen edge networks stand for content networks.
constexpr double kEdgeKeenness = 0.2;
constexpr uint32_t kAsesPerExchange = 1000;

// Draws 0 to count-1, the low ones most often.
std::discrete_distribution<uint32_t> skewed(size_t count, double skew) {
  std::vector<double> weights(count);
  for (size_t rank = 0; rank < count; ++rank) {
    weights[rank] = std::pow(static_cast<double>(rank) + 3, -skew);
  }
  return {weights.begin(), weights.end()};
}

// ASes are numbered from 0, largest first, and buy transit only from larger ones.
class Generator {
 public:
  Generator(uint64_t seed, uint32_t ases)
      : random_(seed), ases_(ases), transit_(static_cast<uint32_t>(ases * kTransitShare)) {}

  std::vector<Link> run() {
    std::vector<uint32_t> tier_one(kTierOne);
    std::iota(tier_one.begin(), tier_one.end(), 0);
    peer_all(tier_one);
    buy_transit();
    const std::vector<uint32_t> keen = keenest_first();
    peer_in_pairs(keen);
    open_exchanges(keen);
    return std::move(links_);
  }

 private:
  void link(uint32_t first, uint32_t second, Relation relation) {
    const uint64_t pair = uint64_t{std::min(first, second)} << 32 | std::max(first, second);
    if (first != second && linked_.insert(pair).second) {
      links_.push_back({kFirstAsn + first, kFirstAsn + second, relation});
    }
  }

  void peer_all(std::span<const uint32_t> members) {
    for (size_t a = 0; a < members.size(); ++a) {
      for (const uint32_t b : members.first(a)) link(members[a], b, Relation::kPeer);
    }
  }

  void buy_transit() {
    auto seller = skewed(transit_, kTransitSkew);
    std::discrete_distribution<int> edge(kEdgeProviders.begin(), kEdgeProviders.end());
    std::discrete_distribution<int> transit(kTransitProviders.begin(), kTransitProviders.end());
    for (uint32_t as = kTierOne; as < ases_; ++as) {
      for (int wanted = 1 + (as < transit_ ? transit : edge)(random_); wanted > 0;) {
        const uint32_t provider = seller(random_);
        if (provider >= as) continue;
        link(provider, as, Relation::kProviderOf);
        --wanted;
      }
    }
  }

  std::vector<uint32_t> keenest_first() {
    std::vector<std::pair<double, uint32_t>> drawn;
    for (uint32_t as = kTierOne; as < ases_; ++as) {
      const bool transit = as < transit_;
      if (!std::bernoulli_distribution(transit ? kTransitPeers : kEdgePeers)(random_)) continue;
      const double keenness =
          transit ? std::sqrt(static_cast<double>(transit_) / as) : kEdgeKeenness;
      drawn.emplace_back(std::exponential_distribution(keenness)(random_), as);
    }
    std::ranges::sort(drawn);
    std::vector<uint32_t> keen;
    keen.reserve(drawn.size());
    for (const auto& [order, as] : drawn) keen.push_back(as);
    return keen;
  }

  void peer_in_pairs(std::span<const uint32_t> keen) {
    auto rank = skewed(keen.size(), kPeeringSkew);
    for (auto left = static_cast<size_t>(ases_ * kPeeringsPerAs); left > 0; --left) {
      const uint32_t first = keen[rank(random_)];
      link(first, keen[rank(random_)], Relation::kPeer);
    }
  }

  // At an exchange's route server, every member peers with every other.
  void open_exchanges(std::span<const uint32_t> keen) {
    auto rank = skewed(keen.size(), kPeeringSkew / 2);
    for (uint32_t exchange = 0; exchange * kAsesPerExchange < ases_; ++exchange) {
      std::vector<uint32_t> members;
      for (uint32_t edge = 0; edge < kSyntheticMesh / (1 + exchange) + 1;) {
        const uint32_t member = keen[rank(random_)];
        if (std::ranges::count(members, member) > 0) continue;
        members.push_back(member);
        if (member >= transit_) ++edge;
      }
      peer_all(members);
    }
  }

  std::mt19937_64 random_;
  uint32_t ases_;
  uint32_t transit_;
  std::vector<Link> links_;
  std::unordered_set<uint64_t> linked_;
};

}  // namespace

AsGraph synthetic_internet(uint64_t seed, uint32_t ases) {
  assert(ases >= kFewestSyntheticAses);
  return AsGraph(Generator(seed, ases).run());
}

std::vector<Statistic> statistics(const AsGraph& graph) {
  const auto mean = [&](auto value_of) {
    double sum = 0;
    for (AsId as = 0; as < graph.size(); ++as) sum += static_cast<double>(value_of(as));
    return sum / graph.size();
  };
  const auto stub = [&](AsId as) { return graph.customers(as).empty(); };
  std::vector<size_t> degrees;
  for (const AsId as : every_as(graph)) degrees.push_back(graph.degree(as));
  std::ranges::sort(degrees);
  const auto degree_at = [&](size_t percent) {
    const size_t rank = (degrees.size() - 1) * percent / 100;
    return static_cast<double>(degrees[rank]);
  };
  return {
      {"ases", "ASes", static_cast<double>(graph.size())},
      {"providers_per_as", "Providers per AS",
       mean([&](AsId as) { return graph.providers(as).size(); })},
      {"peers_per_as", "Peers per AS", mean([&](AsId as) { return graph.peers(as).size(); })},
      {"stub_percent", "No customers (stubs), %", 100 * mean(stub)},
      {"single_homed_percent", "One provider, %",
       100 * mean([&](AsId as) { return graph.providers(as).size() == 1; })},
      {"peering_percent", "Any peer, %",
       100 * mean([&](AsId as) { return !graph.peers(as).empty(); })},
      {"stub_peering_percent", "Stubs that peer with a stub, %",
       100 * mean([&](AsId as) { return stub(as) && std::ranges::any_of(graph.peers(as), stub); })},
      {"degree_median", "Degree, median", degree_at(50)},
      {"degree_p90", "Degree, 90th percentile", degree_at(90)},
      {"degree_p99", "Degree, 99th percentile", degree_at(99)},
      {"degree_max_percent", "Largest degree, % of ASes", 100 * degree_at(100) / graph.size()},
  };
}

}  // namespace tessera::routing
