#include "check/coverage.h"

#include <numeric>

namespace tessera::check {

size_t Coverage::reached() const {
  return std::reduce(by_hops.begin(), by_hops.end(), without_chain);
}

double Coverage::percent() const {
  if (unreached == 0) return 100;
  return 100.0 * static_cast<double>(reached()) / static_cast<double>(reached() + unreached);
}

Coverage coverage_of(const PlannedDuties& duties, const BlockFacts& block) {
  const Span window{block.submit->at, block.submit->at + scenario::kClientDeadline};
  // By client, from the block's first byte and from each event in the window on.
  std::map<Duration, std::vector<uint32_t>> hops{{window.begin, {}}};
  for (const scenario::Event& event : duties.plan.scenario.events) {
    for (const Duration at : {event.when.begin, event.when.end}) {
      if (window.contains(at)) hops.try_emplace(at);
    }
  }
  for (auto& [at, by_client] : hops) by_client = duties.chains.hops({at, at + 1ns});

  Coverage coverage;
  for (uint32_t client = 0; client < block.have.size(); ++client) {
    const Spans excluded = duties.chains.rogue(client) | duties.reach.inside_attacker(client);
    if (!(excluded & window).empty() || duties.predates(block, client)) continue;
    if (block.have[client] > window.end) {
      ++coverage.unreached;
      continue;
    }
    const uint32_t count =
        std::prev(hops.upper_bound(std::max(block.have[client], window.begin)))->second[client];
    if (count == scenario::Chains::kNoChain) {
      ++coverage.without_chain;
      continue;
    }
    coverage.by_hops.resize(std::max<size_t>(coverage.by_hops.size(), count + 1));
    ++coverage.by_hops[count];
  }
  return coverage;
}

}  // namespace tessera::check
