#include "ledger/header.h"

#include "ledger/params.h"

namespace tessera::ledger {

bool has_claimed_work(const Header& header, const Hash& hash, const ChainParams& params) {
  const std::optional<Work> target = target_of(header.bits);
  return target && meets_target(hash, *target) && target <= target_of(params.pow_limit_bits);
}

bool comparable_work(const Header& header, const Header& recent) {
  // By targets, rounded as a retargeting rounds them. Amounts of work are rounded otherwise.
  const std::optional<Work> target = target_of(header.bits);
  return target && target <= target_of(scale_target(recent.bits, 4, 1, header.bits));
}

}  // namespace tessera::ledger
