#include "overview/views/watchlist.h"

#include <fmt/ranges.h>

#include <map>
#include <set>

namespace tessera::overview {

std::string watchlist_of(const Record& record, size_t most_of_nodes) {
  std::string text;
  std::map<uint64_t, std::set<uint32_t>> unlisted;
  for (const Group& group : record.groups) unlisted[group.prefix.key()].insert(group.prefix.as);
  for (const Group& group : record.groups) {
    const bool only_nodes = group.nodes > 0 && group.pools == 0;
    const auto origins = unlisted.extract(group.prefix.key());
    if ((only_nodes && most_of_nodes == 0) || origins.empty()) continue;
    if (only_nodes) --most_of_nodes;
    const std::string holds =
        group.nodes + group.pools == 0
            ? "Tessera relay"
            : fmt::format("Tessera clients (pools {}, nodes {})", group.pools, group.nodes);
    if (group.prefix.as == 0) {
      text += fmt::format("# {} is not in prefix_to_as: {}\n", to_string(group.prefix), holds);
      continue;
    }
    text += fmt::format(
        "'{}':\n  description: {}\n  asn:\n    - {}\n  ignoreMorespecifics: false\n"
        "  ignore: false\n",
        to_string(group.prefix), holds, fmt::join(origins.mapped(), "\n    - "));
  }
  return text;
}

}  // namespace tessera::overview
