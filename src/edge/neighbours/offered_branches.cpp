#include "neighbours/offered_branches.h"

namespace tessera::neighbours {
namespace {

// A branch is shown again after this, if none of it has been taken.
constexpr Duration kShowingGap = 1s;

}  // namespace

OfferedBranches::Offered* OfferedBranches::find(const ledger::Hash& hash) {
  const auto found = std::ranges::find(offered_, hash, &Offered::hash);
  return found != offered_.end() ? &*found : nullptr;
}

bool OfferedBranches::has_turn(const Offered& offered) {
  const ledger::Hash& hash = offered.anchor.header.parent;
  if (!offered.worth_fetching || setup_.tree.find(hash) != nullptr) return offered.worth_fetching;
  const Offered* parent = find(hash);
  return parent != nullptr && parent->placed;
}

OfferedBranches::Offered* OfferedBranches::on_offer(const wire::Channel& channel,
                                                    const wire::Offer& offer, Instant now,
                                                    WallTime wall) {
  const ledger::Header& header = offer.info.header;
  const ledger::Hash hash = header.hash();
  if (!ledger::has_claimed_work(header, hash, setup_.tree.params())) return nullptr;
  const ledger::Entry* known = setup_.tree.find(header.parent);
  const Offered* parent = find(header.parent);
  if (known == nullptr && parent == nullptr) return nullptr;
  const ledger::Entry& tip = setup_.host.tip();
  const bool recent = known != nullptr && known->height + wire::kForkWindow >= tip.height;
  const bool deep = !recent && (known != nullptr || parent->deep);
  const bool follows_worth = parent != nullptr && parent->worth_fetching;

  Offered* offered = find(hash);
  if (offered == nullptr) {
    ledger::HeaderTree branch(setup_.tree.params(),
                              known != nullptr ? setup_.tree.anchor_at(known) : parent->anchor);
    if (branch.add(header, hash, wall) != ledger::HeaderVerdict::ok) return nullptr;
    offered_.add({channel, hash, offer, branch.anchor_at(branch.best()), deep});
    offered = &*std::prev(offered_.end());
  } else if (wire::network_of(offered->channel.path.remote) ==
             wire::network_of(channel.path.remote)) {
    offered->channel = channel;
    offered->offer = offer;
  }
  offered->worth_fetching |= recent || follows_worth;
  if (offered->deep && offered->anchor.work > tip.work) show_branch(*offered, now);
  return offered;
}

void OfferedBranches::show_branch(Offered& end, Instant now) {
  if (!unshown_.empty() || now < shown_.free_at() + kShowingGap) return;
  for (Offered* at = &end; at != nullptr && at->deep; at = find(at->anchor.header.parent)) {
    at->worth_fetching = true;
    unshown_.push_back(at->offer.info);
    if (now < at->handed_on + kShowingGap) unshown_.clear();
    if (unshown_.empty()) break;
  }
  shown_.charge(1, now);
}

Instant OfferedBranches::advance(const PassUp& pass_up, Instant now) {
  for (; !unshown_.empty() && shown_.free_at() <= now + 20ms; unshown_.pop_back()) {
    shown_.charge(1, now);
    pass_up({.info = unshown_.back()}, now);
  }
  return unshown_.empty() ? kNever : shown_.free_at();
}

}  // namespace tessera::neighbours
