#include "client/forecast/page_parents.h"

namespace tessera::client {
namespace {

// What a serving client that hears no relay adds to the way of a page or a block.
constexpr Duration kHop = 75ms;
// Two that hear none and follow each other would take seconds to find that out.
constexpr Duration kServersHop = 400ms;
// A hijack's onset fails many that have found a way soon after. It doubles with each failure.
constexpr Duration kFirstRest = 1s;
constexpr uint32_t kMostDoublings = 3;

// By its own word, and 3 if it knows of no way.
uint32_t hops_of(const neighbours::Neighbour& neighbour) {
  uint32_t nearest = 0;
  for (wire::RelayId relay = 0; relay < wire::Ways::kPlaces; ++relay)
    nearest = std::max(nearest, neighbour.ways.nearness(relay));
  return wire::Ways::kDirect - nearest;
}

}  // namespace

PageParents::Failure PageParents::failure_of(const neighbours::Neighbour& neighbour) const {
  const auto found = failures_.find(neighbour.holder());
  const bool is_its = found != failures_.end() && found->second.address == neighbour.address();
  return is_its ? found->second : Failure{};
}

PageParents::NeighbourPtr PageParents::best(Instant now) const {
  NeighbourPtr best;
  Duration least = Duration::max();
  for (const NeighbourPtr& each : neighbourhood_.members()) {
    const transfer::PathEstimator& path = each->source->path;
    const Failure failure = failure_of(*each);
    if (!each->answers() || each->discredited() || now < failure.rested) continue;
    const Duration cost =
        path.expected_time() +
        (hops_of(*each) + failure.times + 2 * path.misses()) * (serves_ ? kServersHop : kHop);
    if (cost < least) std::tie(best, least) = std::pair(each, cost);
  }
  return best;
}

void PageParents::on_failure(const neighbours::Neighbour& parent, Instant now) {
  const uint32_t times = failure_of(parent).times;
  failures_[parent.holder()] = {
      parent.address(), now + kFirstRest * (1 << std::min(times, kMostDoublings)), times + 1};
}

}  // namespace tessera::client
