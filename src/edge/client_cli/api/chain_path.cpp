#include "client_cli/api/chain_path.h"

namespace tessera::client_cli {

std::optional<ledger::Height> oldest_of(const ledger::HeaderTree& headers,
                                        const runner::Whereabouts& block) {
  if (block.answer == runner::Whereabouts::Answer::reading) return std::nullopt;
  return headers.root()->height;
}

ChainPath find_path(const ledger::HeaderTree& headers, const runner::Whereabouts& readers,
                    const ledger::Hash& tip) {
  using ledger::HeaderTree;
  using enum ConnectedChain::Step::Kind;
  const ledger::Entry* from = readers.base;
  const ledger::Entry* to = headers.find(tip);
  ChainPath path{.is_known = from != nullptr && to != nullptr,
                 .oldest = from == nullptr ? oldest_of(headers, readers) : std::nullopt};
  if (!path.is_known) return path;
  const ledger::Entry* fork = HeaderTree::fork_point(from, to);
  path.fork = fork->height;
  ledger::Work work = from->work;
  for (const ledger::Header& stray : readers.above) work = work + ledger::work_of(stray.bits);
  if (work >= to->work) return path;

  const auto has_room = [&] { return path.steps.size() < ChainPath::kMostSteps; };
  auto height = static_cast<ledger::Height>(from->height + readers.above.size());
  for (const ledger::Header& stray : readers.above) {
    if (has_room()) path.steps.push_back({disconnect, {stray.hash(), stray.parent, height--}});
  }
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
