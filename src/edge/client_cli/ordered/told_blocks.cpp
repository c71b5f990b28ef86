#include "client_cli/ordered/told_blocks.h"

#include "client/chain/deliveries.h"

namespace tessera::client_cli {
namespace {

using Link = ConnectedChain::Link;

auto shortened(const ledger::Hash& hash) {
  return Reader(hash.bytes).get<decltype(ToldBlocks::Mark::hash)>();
}

}  // namespace

void ToldBlocks::note(const ConnectedChain::Step& step) {
  using enum ConnectedChain::Step::Kind;
  const ledger::Height height = step.kind == gap ? step.first : step.block.height;
  while (!connected.empty() && connected.back().height >= height) connected.pop_back();
  if (step.kind == connect) connected.push_back({height, shortened(step.block.hash)});
  if (!replaced.empty() && replaced.back().hash == step.block.hash) replaced.pop_back();
  if (step.kind == disconnect) replaced.push_back(step.block);
  if (connected.size() > client::kWeekOfHeights) connected.pop_front();
  while (replaced.size() > client::kWeekOfHeights ||
         (!replaced.empty() && replaced.front().height + client::kWeekOfHeights < height))
    replaced.pop_front();
}

std::optional<ConnectedChain> ToldBlocks::chain_up_to(const ledger::Hash& top,
                                                      const ConnectedChain& present) const {
  ConnectedChain chain{.from = present.from, .work = present.work};
  for (ledger::Hash at = top; chain.links.empty() || chain.links.front().height > chain.from;) {
    const auto mark = std::ranges::find(connected, shortened(at), &Mark::hash);
    if (mark != connected.end()) {
      chain.links.push_front({.hash = at, .height = mark->height});
      break;
    }
    const auto link = std::ranges::find(replaced, at, &Link::hash);
    if (link == replaced.end()) return std::nullopt;
    chain.links.push_front(*link);
    at = link->parent;
  }
  // A block whose parent is not known cannot be disconnected.
  const Link& lowest = chain.links.front();
  if (lowest.height < chain.from) return std::nullopt;
  if (lowest.parent == ledger::Hash{}) chain.forgotten = lowest.height - 1;
  if (const auto shared = std::ranges::find(present.links, lowest.hash, &Link::hash);
      shared != present.links.end()) {
    chain.links.pop_front();
    chain.links.insert(chain.links.begin(), present.links.begin(), std::next(shared));
    chain.forgotten = present.forgotten;
  }
  return chain;
}

}  // namespace tessera::client_cli
