#include "routing/coverage.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "routing/reach.h"

namespace tessera::routing {

Coverage::Coverage(const AsGraph& graph, const Demand& demand, std::span<const AsId> candidates,
                   SampleSize size, std::mt19937_64& random, const Progress& progress) {
  std::vector<AsId> attackers = every_as(graph);
  std::ranges::shuffle(attackers, random);
  attackers.resize(std::min(attackers.size(), size.attackers));
  const size_t batches = batch_count(attackers.size());

  // Clients take the batches in turn.
  std::vector<std::vector<uint32_t>> clients_of(batches);
  std::vector<double> pair_weight_of;
  size_t turn = 0;
  for (uint32_t client = 0; client < demand.ases.size(); ++client) {
    const double share = demand.shares[client];
    const auto wanted = static_cast<size_t>(std::ceil(share * static_cast<double>(size.words)));
    size_t pairs = 0;
    for (size_t word = 0; word < std::min(wanted, batches); ++word) {
      const size_t batch = turn++ % batches;
      clients_of[batch].push_back(client);
      pairs += std::min(kLanes, attackers.size() - batch * kLanes);
    }
    pair_weight_of.push_back(share / static_cast<double>(pairs));
  }
  std::vector<size_t> first_word_of;
  for (const auto& clients : clients_of) {
    first_word_of.push_back(pair_weights_.size());
    for (const uint32_t client : clients) pair_weights_.push_back(pair_weight_of[client]);
  }

  kept_.assign(candidates.size(), Bits(pair_weights_.size()));
  const Reach reach(graph, candidates, demand.ases, Ties::kToAttacker);
  for_each_batch(attackers, "Trying each possible host", progress,
                 [&](size_t batch, std::span<const AsId> these) {
                   const Reach::Batch paths(reach, these, clients_of[batch]);
                   for (size_t host = 0; host < candidates.size(); ++host) {
                     // A host does not attack, so in its own lane it keeps everyone.
                     const Lanes own = lanes_except(these, {}) &
                                       ~lanes_except(these, candidates.subspan(host, 1));
                     for (size_t i = 0; i < clients_of[batch].size(); ++i) {
                       const Lanes out = paths.to_relay(i, host);
                       kept_[host][first_word_of[batch] + i] = {
                           own | out, own | (out & paths.to_client(i, host))};
                     }
                   }
                 });
}

Coverage::Bits Coverage::together(std::span<const uint32_t> members) const {
  Bits bits(pair_weights_.size());
  for (const uint32_t member : members) {
    for (size_t word = 0; word < bits.size(); ++word) {
      bits[word].one_way |= kept_[member][word].one_way;
      bits[word].two_way |= kept_[member][word].two_way;
    }
  }
  return bits;
}

double Coverage::merit_with(const Bits& base, uint32_t candidate) const {
  const Bits& added = kept_[candidate];
  double one_way = 0;
  double two_way = 0;
  for (size_t word = 0; word < base.size(); ++word) {
    one_way += pair_weights_[word] * std::popcount(base[word].one_way | added[word].one_way);
    two_way += pair_weights_[word] * std::popcount(base[word].two_way | added[word].two_way);
  }
  return merit(one_way, two_way);
}

}  // namespace tessera::routing
