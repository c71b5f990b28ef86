#include "transfer/tracking/reprieves.h"

namespace tessera::transfer {

void Reprieves::grant(const ledger::Entry& entry, Instant now) {
  blocks_.try_emplace(entry.hash, Block{entry.height, now}).first->second.rests = true;
  resting_.add({entry.height, entry.height + 1});
}

bool Reprieves::has_run_out(const ledger::Entry& entry, Instant now) const {
  const auto found = blocks_.find(entry.hash);
  return found != blocks_.end() && now >= end_of(found->second);
}

std::vector<ledger::Hash> Reprieves::wake_all() {
  resting_ = {};
  std::vector<ledger::Hash> woken;
  for (auto& [hash, block] : blocks_) {
    if (std::exchange(block.rests, false)) woken.push_back(hash);
  }
  return woken;
}

std::vector<ledger::Hash> Reprieves::advance(
    const std::function<Fate(const ledger::Hash&)>& fate_of, Instant now) {
  if (now < due()) return {};
  reviewed_ = now;
  if (std::erase_if(blocks_, [&](const auto& each) { return fate_of(each.first) == Fate::come; }) >
      0)
    supplied_ = now;
  std::vector<ledger::Hash> woken;
  std::vector<ledger::Height> heights;
  for (auto& [hash, block] : blocks_) {
    if (!block.rests) continue;
    block.rests = now < end_of(block) && fate_of(hash) == Fate::open;
    block.rests ? heights.push_back(block.height) : woken.push_back(hash);
  }
  std::ranges::sort(heights);
  resting_ = {};
  for (const ledger::Height height : heights) resting_.add({height, height + 1});
  return woken;
}

}  // namespace tessera::transfer
