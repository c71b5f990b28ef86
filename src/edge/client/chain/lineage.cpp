#include "client/chain/lineage.h"

#include <ranges>

namespace tessera::client {
namespace {

using ledger::Height;

// The height that is to be named next.
Height step_down(Height top, Height from) {
  const Height depth = top - from;
  return from - std::min<Height>(from, depth < wire::kForkWindow ? 1 : depth / 4);
}

}  // namespace

Memory::Lineage lineage_of(const ledger::Entry& top) {
  Memory::Lineage lineage;
  for (const ledger::Entry* at = &top;;) {
    lineage.emplace_back(at->height, at->hash);
    if (at->parent == nullptr) break;
    const Height next = step_down(top.height, at->height);
    while (at->parent != nullptr && at->height > next)
      at = at->skip != nullptr && at->skip->height >= next ? at->skip : at->parent;
  }
  std::ranges::reverse(lineage);
  return lineage;
}

Memory::Lineage thinned(const Memory::Lineage& chain) {
  Memory::Lineage lineage;
  for (const auto& place : std::views::reverse(chain)) {
    if (lineage.empty() || &place == &chain.front() ||
        place.first <= step_down(chain.back().first, lineage.back().first)) {
      lineage.push_back(place);
    }
  }
  std::ranges::reverse(lineage);
  return lineage;
}

}  // namespace tessera::client
