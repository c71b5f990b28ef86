#include "slowpath/mesh/rejected_branches.h"

namespace tessera::slowpath {

RejectedBranches::RejectedBranches(Context& context, const Inventory& inventory)
    : context_(context), inventory_(inventory) {
  for (Reader kept(context.host.kept(Host::Memo::rejected));
       kept.rest().size() >= sizeof(ledger::Hash);) {
    first_blocks_.push_back(kept.get<ledger::Hash>());
  }
}

void RejectedBranches::on_invalid(const ledger::Hash& block) {
  const ledger::Entry* entry = inventory_.tree().find(block);
  if (entry == nullptr || contain(*entry)) return;
  first_blocks_.push_back(block);
  writer_.on_changed();
}

void RejectedBranches::advance(Instant now) {
  writer_.advance(now, [&](const Host::OnWritten& done) {
    Bytes all;
    for (const ledger::Hash& block : first_blocks_) append_plain(all, block);
    context_.host.keep(Host::Memo::rejected, all, done);
  });
}

bool RejectedBranches::contain(const ledger::Entry& entry) const {
  return std::ranges::any_of(first_blocks_, [&](const ledger::Hash& block) {
    const ledger::Entry* first = inventory_.tree().find(block);
    return first != nullptr && !inventory_.validated(*first) &&
           ledger::HeaderTree::ancestor(&entry, first->height) == first;
  });
}

}  // namespace tessera::slowpath
