#include "client/relays/carriers.h"

namespace tessera::client {

std::vector<wire::Path> likely_carriers(const neighbours::Neighbours& neighbours, Instant now) {
  auto members = neighbours.neighbourhood().members();
  std::ranges::stable_sort(members, {}, [&](const auto& member) {
    return std::tuple(member->source->lied, member.get() != neighbours.chain().guide(),
                      now >= member->attested + wire::kWordLife, member->source->path.rtt());
  });
  std::vector<wire::Path> paths(members.size());
  std::ranges::transform(members, paths.begin(),
                         [](const auto& member) { return member->source->channel.path; });
  return paths;
}

}  // namespace tessera::client
