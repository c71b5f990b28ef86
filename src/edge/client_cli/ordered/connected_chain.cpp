#include "client_cli/ordered/connected_chain.h"

#include <ranges>

#include "base/error.h"

namespace tessera::client_cli {

std::vector<ConnectedChain::Step> ConnectedChain::follow(const ledger::Entry& top,
                                                         const transfer::RangeSet& gaps) {
  // Where no relay has the headers any more, there is nothing to say against a block.
  const auto is_replaced = [&](ledger::Height height, const ledger::Hash& hash) {
    const ledger::Entry* entry = ledger::HeaderTree::ancestor(&top, height);
    return entry != nullptr && entry->hash != hash;
  };
  // A shorter chain may have more work.
  auto kept = std::ranges::upper_bound(links, top.height, {}, &Link::height);
  const auto above = kept;
  while (kept != links.begin() && is_replaced(kept[-1].height, kept[-1].hash)) --kept;
  const bool outweighs = above != links.end() && top.work >= work;
  if (kept == above && !outweighs) kept = links.end();
  if (kept == links.begin() && forgotten > 0 && !links.empty() &&
      (kept == above || is_replaced(kept->height - 1, kept->parent))) {
    throw InputError(
        "a reorganisation goes deeper than height {}, below which the stream is not remembered; "
        "start it anew with a --from that is surely lower",
        kept->height);
  }

  std::vector<Step> steps;
  for (const size_t size = kept - links.begin(); links.size() > size; links.pop_back())
    steps.push_back({Step::Kind::disconnect, links.back()});
  std::vector<const ledger::Entry*> fresh;
  for (const ledger::Entry* at = &top; at->parent != nullptr && at->height >= next();
       at = at->parent) {
    if (!gaps.contains(at->height)) fresh.push_back(at);
  }
  for (const ledger::Entry* entry : std::views::reverse(fresh)) {
    if (entry->height > next())
      steps.push_back({Step::Kind::gap, {.height = entry->height - 1}, next()});
    links.push_back({entry->hash, entry->header.parent, entry->height});
    work = entry->work;
    steps.push_back({Step::Kind::connect, links.back()});
  }
  for (; links.size() > kDepth; links.pop_front()) forgotten = links.front().height;
  return steps;
}

}  // namespace tessera::client_cli
