#include "ledger/header.h"

#include "ledger/params.h"

namespace tessera::ledger {

bool has_claimed_work(const Header& header, const Hash& hash, const ChainParams& params) {
  const std::optional<Work> target = target_of(header.bits);
  return target && meets_target(hash, *target) && target <= target_of(params.pow_limit_bits);
}

bool comparable_work(const Header& header, const Header& recent) {
  const Work work = work_of(header.bits);
  return work + work + work + work >= work_of(recent.bits);
}

}  // namespace tessera::ledger
