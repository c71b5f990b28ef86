#include "overview/owners.h"

namespace tessera::overview {

const Claim* Owners::find(const ledger::Hash& block) const {
  const auto found = claims_.find(block);
  return found != claims_.end() ? &found->second : nullptr;
}

bool Owners::is_news(const Claim& claim, bool in_time) const {
  const Claim* held = find(claim.block);
  // The relay never validates a block below its snapshot, and so cannot tell that it is old.
  if (held == nullptr || (held->height == 0 && claim.height > 0)) return in_time;
  return claim.proof > held->proof && (held->pool == claim.pool || (in_time && !held->counts()));
}

void Owners::take(const Claim& claim) {
  const auto [place, is_new] = claims_.insert_or_assign(claim.block, claim);
  changes_ += claim.height > 0 ? 1 : 0;
  if (!is_new || claim.height > 0) return;
  auto& awaited = awaited_.try_emplace(claim.pool, kMostAwaited).first->second;
  if (const Claim* oldest = awaited.full() ? find(awaited.front()) : nullptr;
      oldest != nullptr && oldest->height == 0)
    claims_.erase(awaited.front());
  awaited.push_back(claim.block);
}

void Owners::on_validated(const ledger::Entry& entry) {
  const auto found = claims_.find(entry.hash);
  if (found == claims_.end()) return;
  found->second.height = entry.height;
  ++changes_;
}

void Owners::forget_below(ledger::Height height) {
  erase_if(claims_,
           [&](const auto& each) { return each.second.height > 0 && each.second.height < height; });
}

void Owners::rename(wire::PoolMark from, wire::PoolMark to) {
  for (auto& [block, claim] : claims_) {
    if (claim.pool == from) claim.pool = to;
  }
  ++changes_;
}

void Owners::forget_sites_of(wire::PoolMark pool) {
  for (auto& [block, claim] : claims_) {
    if (claim.pool == pool && claim.counts())
      claim = {block, claim.height, pool, 0, Claim::Proof::offer};
  }
  ++changes_;
}

std::vector<Claim> Owners::all() const {
  std::vector<Claim> all;
  for (const auto& [block, claim] : claims_) {
    if (claim.height > 0 && claim.counts()) all.push_back(claim);
  }
  return all;
}

}  // namespace tessera::overview
