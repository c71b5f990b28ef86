// Tells damage that no peer mends from damage that has only just been found.
#pragma once

#include <map>

#include "base/time.h"
#include "ledger/hash.h"

namespace tessera::snapshot {

class LastingDamage {
 public:
  // A peer that has the block gives it within a second or two.
  static constexpr Duration kTimeToMend = 10s;

  // Returns those of them that have been damaged at every call for that long.
  std::vector<ledger::Hash> observe(std::vector<ledger::Hash> damaged, Instant now) {
    std::map<ledger::Hash, Instant> found;
    for (const ledger::Hash& block : damaged) {
      found[block] = found_.try_emplace(block, now).first->second;
    }
    found_ = std::move(found);
    std::erase_if(damaged, [&](const auto& block) { return now < found_[block] + kTimeToMend; });
    return damaged;
  }

 private:
  std::map<ledger::Hash, Instant> found_;
};

}  // namespace tessera::snapshot
