#include "client/hidden/errands.h"

#include <algorithm>

namespace tessera::client {

void Errands::fetch(const ledger::Entry& block) {
  if (open_.emplace(block.hash, block.height).second) ungiven_.push_back(block.hash);
}

void Errands::reach_back(ledger::Height root) {
  wants_below_ = root;
  asked_for_headers_ = false;
}

void Errands::on_ended(size_t client, const ledger::Hash& block, Instant now) {
  moved_[client] = now;
  open_.erase(block);
}

bool Errands::works(size_t index, const Client& client, Instant now) {
  const std::optional<Diagnosis> diagnosis = client.diagnosis();
  const std::optional<uint32_t> hops = client.hops(now);
  const bool overdue = diagnosis && diagnosis->reason == Reason::block_overdue;
  // One that has failed gets no new turn for a pause between two errands.
  const bool untried = index > runner_ || (index == runner_ && open_.empty() && !wants_below_);
  if (!hops || (!overdue && (hops == 0 || untried))) moved_[index] = now;
  return hops && now - kPatience < moved_[index];
}

void Errands::change_runner(size_t runner, Instant now) {
  runner_ = runner;
  begins_at_ = runner == 0 ? now : now + secret_delay_;
  give_all_again();
}

void Errands::give_all_again() {
  asked_for_headers_ = false;
  ungiven_.clear();
  for (const auto& [block, height] : open_) ungiven_.push_back(block);
  std::ranges::sort(ungiven_, {}, [&](const ledger::Hash& block) { return open_.at(block); });
}

Errands::Orders Errands::advance(std::span<const Client* const> clients, Instant now) {
  std::vector<size_t> working;
  for (size_t index = 0; index < clients.size(); ++index) {
    if (works(index, *clients[index], now)) working.push_back(index);
  }
  if (working.empty()) std::ranges::fill(moved_, now);  // Each has another turn.
  if (!working.empty() && working.front() != runner_) change_runner(working.front(), now);
  if (now >= begins_at_) begins_at_ = kNever;
  if (working.empty() || begins_at_ != kNever) return {};

  Orders orders;
  const ledger::Height root = clients[runner_]->headers().root()->height;
  if (root == 0 || wants_below_ > root) wants_below_.reset();
  bool lacks_headers = wants_below_.has_value();
  std::erase_if(ungiven_, [&](const ledger::Hash& block) {
    if (!open_.contains(block)) return true;
    for (const size_t index : working) {
      const ledger::Entry* entry = clients[index]->headers().find(block);
      if (entry == nullptr || entry->parent == nullptr) continue;
      orders.blocks.emplace_back(index, block);
      return true;
    }
    lacks_headers |= open_.at(block) <= root;
    return false;
  });
  orders.reach_back = !std::exchange(asked_for_headers_, lacks_headers) && lacks_headers;
  return orders;
}

}  // namespace tessera::client
