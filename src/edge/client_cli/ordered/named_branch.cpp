#include "client_cli/ordered/named_branch.h"

#include <ranges>

namespace tessera::client_cli {

NamedBranch::NamedBranch(const ledger::Hash& block, ledger::Height height,
                         const ledger::HeaderTree* stored)
    : block_(block), height_(height) {
  if (stored == nullptr) return;
  for (const ledger::Entry* entry : stored->entries_from(0)) on_header(*entry);
  const ledger::Entry* at = stored->find(block);
  if (at != nullptr && at->height == height) deepen_base(at);
}

void NamedBranch::deepen_base(const ledger::Entry* top) {
  for (const ledger::Entry* at = top;
       at != nullptr && at->height > 0 && base_.size() < ConnectedChain::kDepth; at = at->parent)
    base_.push_front({at->hash, at->header.parent, at->height});
}

bool NamedBranch::leads_to(const ledger::Entry& entry) const {
  const ledger::Entry* found = ledger::HeaderTree::ancestor(&entry, height_);
  return found != nullptr && found->hash == block_;
}

void NamedBranch::on_header(const ledger::Entry& entry) {
  seen_.push_back(entry.hash);
  // The stored root may have been replaced too, and comes again as a side block.
  if (!base_.empty() && base_.front().hash == entry.hash) deepen_base(entry.parent);
  if (!leads_to(entry)) return;
  if (entry.height == height_) work_ = entry.work;
  best_work_ = std::max(best_work_, entry.work);
}

void NamedBranch::on_block(const ledger::Entry& entry) {
  if (leads_to(entry) && (delivered_ == nullptr || entry.work > delivered_->work))
    delivered_ = &entry;
}

void NamedBranch::on_announcement(const wire::Announcement& announcement) {
  const wire::Holdings& holdings = announcement.holdings;
  std::vector<ledger::Hash>& ends = ends_[announcement.relay];
  ends.assign(holdings.sides.begin(), holdings.sides.end());
  ends.push_back(holdings.tip.header.hash());
}

bool NamedBranch::has_lost_to(const ledger::Entry& top) {
  if (best_work_ >= top.work) return false;
  const auto is_known = [&](const ledger::Hash& end) {
    return end == top.hash || std::ranges::count(seen_, end) > 0;
  };
  if (!first_doubt_) first_doubt_ = top.work;
  return top.work > *first_doubt_ ||
         std::ranges::all_of(ends_ | std::views::values | std::views::join, is_known);
}

}  // namespace tessera::client_cli
