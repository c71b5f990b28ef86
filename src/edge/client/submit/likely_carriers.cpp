#include "client/submit/likely_carriers.h"

namespace tessera::client {

std::vector<BlindPusher::Carrier> likely_carriers(const neighbours::Neighbourhood& neighbourhood) {
  const auto relay_of = [](const auto& member) {
    const bool has_way = member->answers() && member->attested != kLongAgo;
    return has_way ? std::optional(member->attester) : std::nullopt;
  };
  auto members = neighbourhood.members();
  std::ranges::stable_sort(members, {}, [&](const auto& member) {
    return std::tuple(member->source->lied, !relay_of(member), member->source->path.rtt());
  });
  std::vector<BlindPusher::Carrier> carriers;
  carriers.reserve(members.size());
  for (const auto& member : members)
    carriers.push_back({member->source->channel.path, relay_of(member)});
  return carriers;
}

}  // namespace tessera::client
