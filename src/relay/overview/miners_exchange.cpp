#include "overview/miners_exchange.h"

#include <ranges>

namespace tessera::overview {
namespace {

using ledger::Height;

// Longer than any round trip between relays.
constexpr Duration kAskAgain = 500ms;
// For one answer or question, which then takes 0.4 ms.
constexpr Height kMostHeights = Mining::kWindow;

const Claim* claim_at(Height height, const Chain& chain, const Owners& owners) {
  const ledger::Entry* entry = chain.at(height);
  const Claim* claim = entry != nullptr ? owners.find(entry->hash) : nullptr;
  return claim != nullptr && claim->counts() && claim->height > 0 ? claim : nullptr;
}

}  // namespace

Miners MinersExchange::answer(const AskMiners& ask, const Chain& chain) const {
  if (!mining_.has_window()) return {ask.from, ask.from, true, UINT32_MAX};
  const Height first = std::min(std::max(ask.from, mining_.bottom()), chain.tip.height + 1);
  Miners page{.from = ask.from, .next = first, .top = mining_.top(), .forks = mining_.forks()};
  for (; page.next <= chain.tip.height && page.next < first + kMostHeights &&
         page.claims.size() < page.claims.capacity();
       ++page.next) {
    if (const Claim* claim = claim_at(page.next, chain, mining_.owners()))
      page.claims.push_back(*claim);
  }
  page.is_last = page.next > chain.tip.height;
  return page;
}

void MinersExchange::vote(wire::RelayId peer, Claim claim) {
  claim = {claim.block, claim.height, claim.pool, claim.site, Claim::Proof::offer};
  if (!mining_.owners().is_news(claim, true)) return;
  const Vote its{claim.pool, claim.site};
  auto& votes = votes_[{claim.height, claim.block}];
  votes[peer] = its;
  if (std::ranges::count(std::views::values(votes), its) < 2) return;
  votes_.erase({claim.height, claim.block});
  mining_.owners().take(claim);
}

void MinersExchange::on_answer(wire::RelayId peer, const Miners& page, const Chain& chain,
                               const Verify& verify) {
  const auto found = readings_.find(peer);
  if (found == readings_.end() || page.from != found->second.next) return;
  Reading& reading = found->second;
  if (!reading.forks) {
    mining_.on_peers_top(page.top, chain);
    for (const Reading& other : std::views::values(readings_)) {
      if (other.forks) wire::add_shared(*other.forks, page.forks, mining_.earlier_forks());
    }
    reading.forks = page.forks;
  }
  for (Claim claim : page.claims) {
    const ledger::Entry* entry = chain.at(claim.height);
    if (claim.height < mining_.bottom() || entry == nullptr || entry->hash != claim.block) continue;
    const bool is_signed = claim.proof == Claim::Proof::signature;
    // A pool that this relay does not list yet would be taken for one that has closed.
    if (!mining_.lists(claim.pool) || !mining_.owners().is_news(claim, true)) continue;
    const std::optional<bool> is_proven = is_signed ? verify(claim) : false;
    if (!is_proven) return;
    *is_proven ? mining_.owners().take(claim) : vote(peer, claim);
  }
  const Height next = std::clamp(page.next, page.from, std::max(page.from, chain.tip.height + 1));
  if (std::exchange(reading.next, next) < next && !page.is_last) reading.ask_at = kLongAgo;
  reading.was_whole |= page.is_last || next > chain.tip.height;
}

// What was read of another branch, or without the headers, says nothing of these blocks.
void MinersExchange::follow(const Chain& chain) {
  const ledger::Entry* former = chain.tree.find(std::exchange(tip_, chain.tip.hash));
  const bool has_older = chain.older != nullptr;
  const Height same = std::exchange(had_older_, has_older) == has_older && former != nullptr
                          ? ledger::HeaderTree::fork_point(former, &chain.tip)->height + 1
                          : 0;
  for (Reading& reading : std::views::values(readings_))
    reading.next = std::min(reading.next, same);
  votes_.erase(votes_.begin(), votes_.lower_bound({mining_.bottom(), {}}));
}

std::optional<AskMiners> MinersExchange::take_question(wire::RelayId peer, const Chain& chain,
                                                       Instant now) {
  follow(chain);
  Reading& reading = readings_.try_emplace(peer, Reading{now}).first->second;
  if (now < reading.ask_at) return std::nullopt;
  if (reading.forks) reading.next = std::max(reading.next, mining_.bottom());
  for (Height left = kMostHeights; left > 0 && reading.next <= chain.tip.height; --left) {
    const Claim* claim = claim_at(reading.next, chain, mining_.owners());
    if (claim == nullptr || claim->proof != Claim::Proof::signature) break;
    ++reading.next;
  }
  if (reading.next > chain.tip.height) {
    reading.was_whole = true;
    return std::nullopt;
  }
  reading.ask_at = now + kAskAgain;
  return AskMiners{reading.next};
}

bool MinersExchange::awaits(wire::RelayId peer, Instant now) const {
  const auto found = readings_.find(peer);
  return found != readings_.end() && !found->second.was_whole &&
         now < found->second.began + kPatience;
}

}  // namespace tessera::overview
