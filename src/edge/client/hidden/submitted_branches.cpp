#include "client/hidden/submitted_branches.h"

#include <algorithm>

#include "neighbours/clock_lag.h"

namespace tessera::client {

void SubmittedBranches::add(const ledger::Block& block, const BranchPtr& ahead) {
  const ledger::Header& header = block.header();
  const auto [found, is_new] = places_.try_emplace(block.hash());
  Place& place = found->second;
  if (const auto parent = places_.find(header.parent); parent != places_.end()) {
    place = {parent->second.branch, parent->second.with_it, parent->second.latest_time};
  } else if (is_new) {
    place = {std::make_shared<Branch>(Branch{header.parent})};
  }
  place.with_it = place.below + ledger::work_of(header.bits);
  place.latest_time = std::max(place.latest_time, header.time);
  Branch& branch = *place.branch;
  ledger::Work end = place.below;
  if (ahead && std::exchange(branch.counted, ahead).lock() != ahead) {
    for (auto at = std::ranges::find(*ahead, header); at != ahead->end(); ++at)
      end = end + ledger::work_of(at->bits);
  }
  branch.most = std::max({branch.most, place.with_it, end});

  if (is_new) order_.push_back(block.hash());
  if (order_.size() <= kKept) return;
  places_.erase(order_.front());
  order_.pop_front();
}

bool SubmittedBranches::is_deep_loser(const ledger::Block& block, const Client& client) const {
  const auto found = places_.find(block.hash());
  if (found == places_.end()) return false;
  const Place& place = found->second;
  const ledger::Entry* parent = client.headers().find(block.header().parent);
  const ledger::Entry* base =
      parent != nullptr ? parent : client.headers().find(place.branch->base);
  const ledger::Entry& tip = client.tip();
  return base != nullptr && base->height + wire::kForkWindow < tip.height &&
         base->work + place.branch->most <=
             tip.work + (parent != nullptr ? place.below : ledger::Work{}) &&
         client.relays_work() >= tip.work;
}

bool SubmittedBranches::is_adrift(const ledger::Block& block, const Client& client,
                                  WallTime wall) const {
  const auto found = places_.find(block.hash());
  if (found == places_.end()) return false;
  const Place& place = found->second;
  const ledger::HeaderTree& tree = client.headers();
  const std::chrono::seconds earliest(int64_t{place.latest_time} - tree.params().max_future_s);
  if (earliest - neighbours::kMostClockLag > wall.time_since_epoch()) return true;
  // A deep fork, which comes with its headers, may begin below the client's root.
  return place.branch->counted.expired() && tree.find(block.header().parent) == nullptr &&
         tree.find(place.branch->base) == nullptr;
}

}  // namespace tessera::client
