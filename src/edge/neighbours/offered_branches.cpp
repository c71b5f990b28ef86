#include "neighbours/offered_branches.h"

#include <ranges>

namespace tessera::neighbours {
namespace {

// A branch is shown again after this, if none of it has been taken.
constexpr Duration kShowingGap = 1s;
// A week of 30 s blocks, in 1.6 MB.
constexpr size_t kMostPagedHeaders = 20'160;
// Word of the relays may be this many blocks old, with nothing wrong.
constexpr ledger::Height kUsualLag = 16;
// The relays may have gone since.
constexpr Duration kReceiptLife = 10s;

// It is of a branch that leaves their chain below their fork window.
bool is_deep_for(const RelaysTip& relays, const ledger::Entry& entry) {
  if (relays.entry == nullptr) return false;
  const ledger::Entry* fork = ledger::HeaderTree::fork_point(&entry, relays.entry);
  return fork != &entry && fork->height + wire::kForkWindow <= relays.entry->height;
}

}  // namespace

OfferedBranches::Offered* OfferedBranches::find(const ledger::Hash& hash) {
  const auto found = std::ranges::find(offered_, hash, &Offered::hash);
  return found != offered_.end() ? &*found : nullptr;
}

void OfferedBranches::on_saved(const ledger::Hash& hash, Instant now) {
  if (Offered* offered = find(hash)) {
    offered->placed = true;
    offered->handed_on = now;
  }
  const ledger::Entry* entry = setup_.tree.find(hash);
  if (entry == nullptr || (is_saved(*entry) && hash != saved_)) return;
  saved_ = hash;
  saved_at_ = now;
}

bool OfferedBranches::is_saved(const ledger::Entry& entry) const {
  return ledger::HeaderTree::ancestor(setup_.tree.find(saved_), entry.height) == &entry;
}

bool OfferedBranches::may_be_held(const ledger::Hash& hash) const {
  const ledger::Entry* entry = setup_.tree.find(hash);
  if (entry == nullptr) return false;
  if (is_saved(*entry)) return true;
  const RelaysTip relays = setup_.host.relays_tip();
  return !is_deep_for(relays, *entry) &&
         (entry->work <= relays.work || entry->height + kUsualLag > setup_.host.tip().height);
}

bool OfferedBranches::is_signed(const ledger::Hash& hash) const {
  return may_be_held(hash) && !may_be_deferred(*setup_.tree.find(hash));
}

// A client does not read a branch that ends far below its own, so that may fork anywhere.
bool OfferedBranches::may_be_deferred(const ledger::Entry& entry) const {
  if (is_saved(entry)) return false;
  const RelaysTip relays = setup_.host.relays_tip();
  return relays.entry != nullptr ? is_deep_for(relays, entry)
                                 : relays.work < setup_.host.tip().work;
}

bool OfferedBranches::builds_on(const Offered& offered, const ledger::Entry& entry) const {
  return ledger::HeaderTree::ancestor(setup_.tree.find(offered.base), entry.height) == &entry;
}

// The client's tip or an offered block, that leads from the entry to more work than the relays
// have.
std::optional<ledger::Hash> OfferedBranches::better_end_of(const ledger::Entry& entry) const {
  const ledger::Entry& tip = setup_.host.tip();
  const ledger::Work theirs = setup_.host.relays_tip().work;
  if (tip.work > theirs && ledger::HeaderTree::ancestor(&tip, entry.height) == &entry)
    return tip.hash;
  const auto end = std::ranges::find_if(offered_, [&](const Offered& each) {
    return each.anchor.work > theirs && builds_on(each, entry);
  });
  return end != offered_.end() ? std::optional(end->hash) : std::nullopt;
}

bool OfferedBranches::needs_pages(const ledger::Hash& hash) {
  const ledger::Entry* entry = setup_.tree.find(hash);
  return entry != nullptr && may_be_deferred(*entry) && !better_end_of(*entry) &&
         better_branch_of(entry->header) == nullptr;
}

bool OfferedBranches::follows_a_waiting_refill(const Offered& offered, Instant now) const {
  return std::ranges::any_of(offered_, [&](const Offered& each) {
    if (now >= each.waits_until || each.handed_on != kLongAgo ||
        each.channel.path != offered.channel.path)
      return false;
    const ledger::Entry* entry = setup_.tree.find(each.hash);
    return entry != nullptr && builds_on(offered, *entry) && !is_signed(each.hash);
  });
}

bool OfferedBranches::has_turn(const Offered& offered, Instant now) {
  const ledger::Hash& hash = offered.anchor.header.parent;
  if (!offered.worth_fetching || is_signed(hash)) return offered.worth_fetching;
  if (follows_a_waiting_refill(offered, now)) return false;
  const Offered* parent = find(hash);
  return parent != nullptr ? parent->placed : setup_.tree.find(hash) != nullptr;
}

bool OfferedBranches::one_waits(const wire::Path& offerer, Instant now) {
  const auto first = std::ranges::find_if(offered_, [&](const Offered& each) {
    return !each.came && now < each.waits_until && each.channel.path == offerer;
  });
  return first != offered_.end() && has_turn(*first, now);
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
    offered_.add({channel, hash, offer, branch.anchor_at(branch.best()),
                  known != nullptr ? known->hash : parent->base, deep});
    offered = &*std::prev(offered_.end());
  } else if (wire::network_of(offered->channel.path.remote) ==
             wire::network_of(channel.path.remote)) {
    offered->channel = channel;
    offered->offer = offer;
  }
  offered->worth_fetching = offered->worth_fetching || recent || follows_worth ||
                            setup_.tree.find(hash) != nullptr ||
                            better_branch_of(header) != nullptr;
  if (offered->deep && offered->anchor.work > tip.work) show_branch(*offered, now);
  return offered;
}

OfferedBranches::Paged* OfferedBranches::better_branch_of(const ledger::Header& header) {
  const auto found = std::ranges::find_if(paged_, [&](const Paged& each) {
    return each.end.work > setup_.host.tip().work &&
           std::ranges::find(each.headers, header) != each.headers.end();
  });
  return found != paged_.end() ? &*found : nullptr;
}

// Null if some of it has been forgotten. The last is used again, so that it is shown only once.
BranchPtr OfferedBranches::join(const ledger::Entry& entry, const ledger::Hash& end) {
  BranchPtr branch = joined_.lock();
  if (branch && branch->back().hash() == end && std::ranges::count(*branch, entry.header) > 0)
    return branch;
  std::vector<ledger::Header> headers;
  for (ledger::Hash at = end; at != entry.header.parent; at = headers.back().parent) {
    const ledger::Entry* known = setup_.tree.find(at);
    const Offered* offered = known == nullptr ? find(at) : nullptr;
    if (known == nullptr && offered == nullptr) return nullptr;
    headers.push_back(known != nullptr ? known->header : offered->anchor.header);
  }
  std::ranges::reverse(headers);
  joined_ = branch = std::make_shared<BranchPtr::element_type>(std::move(headers));
  return branch;
}

BranchPtr OfferedBranches::branch_of(const ledger::Header& header) {
  const ledger::Entry* entry = setup_.tree.find(header.hash());
  if (entry != nullptr && may_be_deferred(*entry)) {
    if (const auto end = better_end_of(*entry)) return join(*entry, *end);
  }
  Paged* paged = better_branch_of(header);
  if (paged == nullptr) return nullptr;
  if (!paged->copy || paged->copy->size() != paged->headers.size())
    paged->copy = std::make_shared<BranchPtr::element_type>(paged->headers);
  return paged->copy;
}

// A branch begins with what has been offered of it. Parents lie before their children there.
OfferedBranches::Paged* OfferedBranches::begin_pages(const wire::Channel& channel,
                                                     ledger::Hash parent) {
  const ledger::Entry* known = setup_.tree.find(parent);
  const Offered* offered = find(parent);
  if (known == nullptr && offered == nullptr) return nullptr;
  Paged paged{channel, {}, offered != nullptr ? offered->anchor : setup_.tree.anchor_at(known)};
  for (const Offered& each : std::views::reverse(offered_)) {
    if (each.hash != parent) continue;
    paged.headers.push_back(each.anchor.header);
    parent = each.anchor.header.parent;
  }
  std::ranges::reverse(paged.headers);
  paged_.remove_if([&](const Paged& each) { return each.channel.path == channel.path; });
  paged_.add(std::move(paged));
  return &*std::prev(paged_.end());
}

uint8_t OfferedBranches::on_page(const wire::Channel& channel, const wire::BranchPage& page,
                                 WallTime wall) {
  if (page.headers.empty()) return 0;
  const ledger::Header& first = page.headers.front();
  const auto own = std::ranges::find_if(
      paged_, [&](const Paged& each) { return each.channel.path == channel.path; });
  Paged* paged = own != paged_.end() ? &*own : nullptr;
  auto next = page.headers.begin();
  if (paged != nullptr) {
    const auto known = std::ranges::find(paged->headers, first);
    next = std::mismatch(next, page.headers.end(), known, paged->headers.end()).first;
    if (next == page.headers.end()) return static_cast<uint8_t>(page.headers.size());
  }
  if (paged == nullptr || next->parent != paged->end.header.hash()) {
    next = page.headers.begin();
    paged = begin_pages(channel, first.parent);
    if (paged == nullptr) return 0;
  }
  ledger::HeaderTree branch(setup_.tree.params(), paged->end);
  for (;
       next != page.headers.end() && paged->headers.size() < kMostPagedHeaders &&
       next->parent == branch.best()->hash && branch.add(*next, wall) == ledger::HeaderVerdict::ok;
       ++next) {
    paged->headers.push_back(*next);
  }
  paged->end = branch.anchor_at(branch.best());
  return static_cast<uint8_t>(next - page.headers.begin());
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
  if (now >= saved_at_ + kReceiptLife) saved_ = {};
  for (; !unshown_.empty() && shown_.free_at() <= now + 20ms; unshown_.pop_back()) {
    shown_.charge(1, now);
    pass_up({.info = unshown_.back()}, now);
  }
  return unshown_.empty() ? kNever : shown_.free_at();
}

}  // namespace tessera::neighbours
