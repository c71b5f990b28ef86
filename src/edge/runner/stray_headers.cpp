#include "runner/stray_headers.h"

namespace tessera::runner {

using ledger::Entry;
using ledger::HeaderTree;

StrayHeaders::StrayHeaders(std::span<const ledger::Header> stored) {
  for (const ledger::Header& header : stored) add(header.hash(), header);
}

void StrayHeaders::add(const ledger::Hash& hash, const ledger::Header& header) {
  if (headers_.emplace(hash, header).second) order_.push_back(hash);
  for (; order_.size() > kMost; order_.pop_front()) headers_.erase(order_.front());
}

void StrayHeaders::on_tree_replaced(const HeaderTree& old, const HeaderTree& present) {
  std::erase_if(order_, [&](const ledger::Hash& hash) {
    return present.find(hash) != nullptr && headers_.erase(hash) > 0;
  });
  const Entry* best = old.best();
  for (const Entry* entry : old.entries_from(0)) {
    // A root need not obey the rules by which a stored header is read.
    if (entry == old.root() || present.find(entry->hash) != nullptr) continue;
    if (entry->height + client::Deliveries::kDeepestFork > best->height ||
        HeaderTree::ancestor(best, entry->height) != entry)
      add(entry->hash, entry->header);
  }
}

Whereabouts StrayHeaders::locate(const ledger::Hash& block, const HeaderTree& tree,
                                 bool has_oldest) const {
  using enum Whereabouts::Answer;
  Whereabouts found{here};
  for (ledger::Hash at = block; (found.base = tree.find(at)) == nullptr;) {
    const auto stray = headers_.find(at);
    if (stray == headers_.end()) return {has_oldest ? nobody_knows : reading};
    at = found.above.emplace_back(stray->second).parent;
  }
  return found;
}

std::vector<ledger::Header> StrayHeaders::all() const {
  std::vector<ledger::Header> headers;
  headers.reserve(order_.size());
  for (const ledger::Hash& hash : order_) headers.push_back(headers_.at(hash));
  return headers;
}

}  // namespace tessera::runner
