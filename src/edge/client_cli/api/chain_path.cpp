#include "client_cli/api/chain_path.h"

namespace tessera::client_cli {

ChainPath find_path(const ledger::HeaderTree& headers, const ledger::Hash& readers,
                    const ledger::Hash& tip) {
  using ledger::HeaderTree;
  using enum ConnectedChain::Step::Kind;
  const ledger::Entry* from = headers.find(readers);
  const ledger::Entry* to = headers.find(tip);
  ChainPath path{.is_known = from != nullptr && to != nullptr,
                 .is_from_genesis = headers.root()->height == 0};
  if (!path.is_known) return path;
  const ledger::Entry* fork = HeaderTree::fork_point(from, to);
  if (fork != from) path.fork = fork->height;
  if (from->work >= to->work) return path;

  const auto has_room = [&] { return path.steps.size() < ChainPath::kMostSteps; };
  for (; from != fork && has_room(); from = from->parent)
    path.steps.push_back({disconnect, {from->hash, from->header.parent, from->height}});
  while (from != to && has_room()) {
    from = HeaderTree::ancestor(to, from->height + 1);
    path.steps.push_back({connect, {from->hash, from->header.parent, from->height}});
  }
  path.is_whole = from == to;
  return path;
}

}  // namespace tessera::client_cli
