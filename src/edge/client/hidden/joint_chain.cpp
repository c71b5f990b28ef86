#include "client/hidden/joint_chain.h"

#include <algorithm>
#include <ranges>

namespace tessera::client {
namespace {

using ledger::Entry;
using ledger::HeaderTree;

// Adds those of `from` that descend from an entry of `to`.
void graft(HeaderTree& to, const HeaderTree& from) {
  for (const Entry* entry : from.entries_from(std::max(from.root()->height, to.root()->height))) {
    if (to.find(entry->hash) == nullptr) to.add_checked(entry->header, entry->hash);
  }
}

HeaderTree copy_of(const HeaderTree& tree) {
  HeaderTree copy(tree.params(), tree.anchor_at(tree.root()));
  graft(copy, tree);
  return copy;
}

}  // namespace

JointChain::JointChain(const Client& own, const Options& options, Listener& listener)
    : own_(own),
      listener_(listener),
      forgets_(options.kept_heights > 0),
      tree_(options.headers && options.headers->root() == own.headers().root()
                ? HeaderTree(options.headers)
                : copy_of(own.headers())),
      progress_(tree_, options, listener) {}

// With its ancestors. Null if none of them is in the tree.
const Entry* JointChain::add(const Entry& entry) {
  std::vector<const Entry*> lacking;
  for (const Entry* at = &entry; tree_.find(at->hash) == nullptr; at = at->parent) {
    if (at->height <= tree_.root()->height) return nullptr;
    lacking.push_back(at);
    if (tree_.find(at->header.parent) != nullptr) break;
    if (at->parent == nullptr) return nullptr;
  }
  for (const Entry* at : std::views::reverse(lacking))
    listener_.on_header(*tree_.add_checked(at->header, at->hash));
  return tree_.find(entry.hash);
}

const Entry& JointChain::joined(const Client& from, const Entry& entry) {
  const Entry* found = add(entry);
  if (found != nullptr && found != tree_.root()) return *found;
  take_root_of(from.headers());
  return *tree_.find(entry.hash);
}

void JointChain::take_root_of(const HeaderTree& tree) {
  HeaderTree old = std::exchange(tree_, copy_of(tree));
  graft(tree_, old);
  progress_.on_tree_replaced(old);
  if (!forgets_) return old_trees_.push_back(std::move(old));
  listener_.on_forgotten(std::make_shared<const HeaderTree>(std::move(old)));
}

// A hidden client's newer root would only take from the user headers that it may still need.
void JointChain::on_root(const Client& from) {
  if (&from == &own_ || from.headers().root()->height < tree_.root()->height)
    take_root_of(from.headers());
}

void JointChain::on_header(const Entry& entry) {
  if (tree_.find(entry.header.parent) != nullptr) add(entry);
}

void JointChain::on_tip_announced(const Client& from, const Entry& entry) {
  if (entry.work <= std::max(announced_work_, progress_.record().values().floor)) return;
  announced_work_ = entry.work;
  const Entry& tip = joined(from, entry);
  listener_.on_tip_announced(tip);
  progress_.on_tip_heard(tip);
}

void JointChain::on_block(const Client& from, const ledger::BlockPtr& block, const Entry& entry,
                          Instant now) {
  const Entry* known = tree_.find(entry.hash);
  const bool is_new = !progress_.record().was_delivered(tree_, known != nullptr ? *known : entry);
  if (requested_.erase(entry.hash) == 0 && !is_new) return;
  const Entry& ours = joined(from, entry);
  listener_.on_block(block, ours);
  progress_.on_held(ours, now);
}

// It was not announced as news if it has the work of an earlier run's tip, or less than another's.
void JointChain::on_tip(const Client& from, const Entry& entry) {
  if (entry.work >= progress_.record().values().floor) progress_.on_tip_heard(joined(from, entry));
}

// They were told while the client had no way. Only a relay that has passed them can end its search,
// and only by a path that carries headers and blocks.
transfer::RangeSet JointChain::gaps_still_lacked(const Client& client, Instant now) const {
  transfer::RangeSet lacked;
  const std::optional<Diagnosis> diagnosis = client.diagnosis();
  if (diagnosis && (diagnosis->reason == Reason::small_datagrams_only ||
                    diagnosis->reason == Reason::claimed_by_one_relay))
    return lacked;
  for (const wire::Range& run : progress_.record().values().gaps.ranges()) {
    const Entry* last =
        HeaderTree::ancestor(&progress_.tip(), std::max(run.end - 1, tree_.root()->height));
    if (last != nullptr && client.complete_work() < last->work && client.hops(now) == 0 &&
        client.relays_work() >= last->work) {
      lacked.add(run);
    }
  }
  lacked.remove(client.verdicts().given_up);
  return lacked;
}

Instant JointChain::advance(std::span<const Client* const> judges, Instant now) {
  // An earlier run's tip is no news to any client.
  if (progress_.has_tip()) progress_.on_tip_heard(progress_.tip());
  std::optional<Verdicts> common;
  for (const Client* client : judges) {
    const HeaderTree& its_tree = client->headers();
    if (progress_.wanted_root() && its_tree.root()->height < tree_.root()->height &&
        its_tree.find(tree_.root()->hash) != nullptr) {
      take_root_of(its_tree);
    }
    // The client's own search has ended, and has brought no header that shows the fork.
    if (progress_.seeks_fork() && progress_.has_tip() &&
        client->complete_work() >= progress_.tip().work)
      progress_.end_search_for_fork();
    const Verdicts& its = client->verdicts();
    if (!common) common = its;
    transfer::RangeSet disputed = common->given_up;
    disputed.remove(its.given_up);
    common->given_up.remove(disputed);
    for (const wire::Range& run : its.sought.ranges()) common->sought.add(run);
    const transfer::RangeSet lacked = gaps_still_lacked(*client, now);
    for (const wire::Range& run : lacked.ranges()) common->sought.add(run);
  }
  if (common) progress_.set_verdicts(*common);
  return progress_.advance(now);
}

void JointChain::on_unavailable(const Entry& entry) {
  const Entry* found = tree_.find(entry.hash);
  if (requested_.erase(entry.hash) > 0 && found != nullptr) listener_.on_unavailable(*found);
}

}  // namespace tessera::client
