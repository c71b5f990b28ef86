#include "slowpath/intake/loose_headers.h"

namespace tessera::slowpath {

size_t LooseHeaders::count_of(uint64_t party) const {
  const auto share = shares_.find(party);
  return share != shares_.end() ? share->second.size() : 0;
}

const ledger::Anchor* LooseHeaders::find(const ledger::Hash& hash) const {
  const auto found = held_.find(hash);
  return found != held_.end() ? &found->second.anchor : nullptr;
}

void LooseHeaders::add(const ledger::Hash& hash, const ledger::Anchor& anchor, uint64_t party) {
  if (const auto found = held_.find(hash); found != held_.end()) {
    if (count_of(party) > count_of(found->second.party)) return;
    erase(hash);
  }
  if (held_.size() == capacity_) erase(*shares_.at(by_count_.rbegin()->second).front());
  auto& [key, held] = *held_.emplace(hash, Held{anchor, party}).first;
  Share& share = shares_[party];
  by_count_.erase({share.size(), party});
  held.place = share.insert(share.end(), &key);
  by_count_.emplace(share.size(), party);
}

void LooseHeaders::erase(const ledger::Hash& hash) {
  const auto found = held_.find(hash);
  if (found == held_.end()) return;
  const uint64_t party = found->second.party;
  Share& share = shares_.at(party);
  by_count_.erase({share.size(), party});
  share.erase(found->second.place);
  if (share.empty()) {
    shares_.erase(party);
  } else {
    by_count_.emplace(share.size(), party);
  }
  held_.erase(found);
}

}  // namespace tessera::slowpath
